package cli

import (
	"fmt"
	"testing"

	"example.com/splitpoint/history"
)

// pageOf is the command for a's and b's hashes, each given as its counts of x and y.
func pageOf(ax, ay, bx, by int) string {
	hash := func(x, y int) history.StateHash { return hashOfCounts(map[string]int{"x": x, "y": y}) }
	return fmt.Sprintf("bisect r --hash a=%s --hash b=%s", hash(ax, ay), hash(bx, by))
}

func TestAHashThatADriftBroughtBackIsNotBehind(t *testing.T) {
	room := newCounters("a: y1 x1-3 y2@600 x4 \n b: y1 x1-3")
	room.past["b"].counts["x"]--
	room.play("b", "y2@600")
	room.play("b", "x4")
	page := pageOf(3, 1, 2, 1)
	newShell(t, room).expect(page + " => 1 b's state drifted.*is b at position 4\n" +
		page + " --around T60 => 1 b's state drifted\n" +
		page + " --around T3 => 0 b lacks event x:3")
}

func TestAHashIsNotBehindIfItsNextRecordIsMissing(t *testing.T) {
	page := pageOf(3, 1, 2, 1)
	for room, commands := range map[string]string{
		"a: y1 x1-3 \n b: y1 x1-2 silent":          page + ` => 3 b lacks positions from 4 on \(unflushed\)` + "\n" + page + " --around T3 => 0 b lacks event x:3",
		"a: y1 x1-4 \n b: y1 x1-2 x3~ x4 check":    page + ` => 3 b lacks position.* 4.*\(gap\)`,
		"a: y1 x1-3 \n b: y1 x1-3 silent":          page + " => 3 b lacks positions from 5 on\n" + page + " --around T3 => 0 b lacks event x:3",
		"a: y1 x1-3 silent \n b: y1 x1-2":          page + " => 3 a lacks positions from 5 on",
		"a: y1 x1-5 \n b: y1 x1-3 x4~ x5 check":    page + " --around T5 => 3 b lacks position.* 5\n" + page + " --around T3 => 0 b lacks event x:3",
		"a: y1 x1-3 \n b: y1 x1-2 \n c: y1 silent": page + " => 0 b lacks event x:3",
	} {
		newShell(t, newCounters(room)).expect(commands)
	}
}

func TestAnUnshownDriftNeedsNoLaterRecordOfTheOtherReplica(t *testing.T) {
	for _, a := range []string{"a: x1 y1-4 \n c: from=a:5 y5 x2 y6", "a: x1 y1-4", "a: x1 y1-4 silent", "a: x1 y1-4 y5~ x2 y6"} {
		for _, shows := range []string{"x2", "check x2", "hash x2"} {
			newShell(t, newCounters(a+"\n b: x1 y1-2 drift y3-5 "+shows+" y6")).expect(pageOf(1, 3, 8, 3) + " => 1 split: replica b's state drifted")
		}
	}
}

func TestAPageOverAHoleIsRefusedWhileMissingRecordsMayFillIt(t *testing.T) {
	const suspected = ` => 3 b lacks position.*perhaps replica b skipped event x:2`
	for b, want := range map[string]string{
		"x1 x3 silent":          suspected,
		"x1 x3 x4 silent":       suspected,
		"x1 x3 x4~ x5 check":    suspected,
		"x1 x3 x4":              " => 1 b skipped event x:2",
		"x1 x3 x2 silent":       " => 0 b lacks event x:2",
		"x1 x3 x4~ x2 x5 check": " => 0 b lacks event x:2",
		"x1 x3 x4~ check x2 x5": " => 0 b lacks event x:2",
	} {
		t.Run(b, func(t *testing.T) {
			newShell(t, newCounters("a: y1 x1-5 \n b: y1 "+b)).expect(pageOf(3, 1, 2, 1) + " --around T3" + want)
		})
	}
}

func TestALagIsNotBlamedOnADriftThatCameAfterACheck(t *testing.T) {
	for _, between := range []string{"check check check", "hash hash hash"} {
		room := newCounters("a: y1 x1 x2@7 x3@10 " + between + " \n b: y1 x1 x2@7 x3@10 " + between)
		room.past["b"].counts["x"]--
		room.play("b", "check")
		newShell(t, room).expect(pageOf(3, 1, 2, 1) + " --around T9 => 0 b lacks event x:3")
	}
}
