package verdict_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
)

var seamRooms = flag.Uint64("seam-rooms", 20, "how many rooms of each kind the tests of seams play")

// seamed says that b's log was opened again at some positions, with no restore.
type seamed struct {
	*memory.Source
	seams []history.Pos
}

func (s seamed) Head(ctx context.Context, room string) (source.Head, error) {
	head, err := s.Source.Head(ctx, room)
	head.Logs[1].Seams = s.seams
	return head, err
}

// seamedRoom plays a room in which something befalls b's middle run.
func seamedRoom(seed uint64, mishap, style string) (*play, []history.Pos) {
	random := rand.New(rand.NewPCG(seed, 1))
	p, a, b := newPlay()
	others := []*actor{a}
	if seed%2 == 0 {
		others = append(others, p.cast("c"))
	}
	for _, x := range p.actors {
		x.whole = style == "whole"
	}
	note := func(x *actor) {
		if style == "own hashes" {
			x.own("%s", x.hash())
		} else if style == "checks" && random.IntN(8) == 0 {
			x.log("check", []string{"hash", "state"}[random.IntN(2)])
		}
	}
	keys, deeds := []int{2, 10, 1000}[random.IntN(3)], make([]deed, 60)
	for i := range deeds {
		deeds[i] = a.makeAs(fmt.Sprint("u", random.IntN(3)), "k%d+%d", random.IntN(keys), 1+i)
		for note(a); len(others) > 1 && others[1].cut[deeds[i].id.Origin] < deeds[i].id.Seq; note(others[1]) {
			others[1].apply(deeds[i])
		}
	}
	for i := 2; i+3 < len(deeds) && style == "late parents"; i += 1 + random.IntN(6) {
		j := i + 1 + random.IntN(3)
		deeds[i], deeds[j] = deeds[j], deeds[i]
	}
	apply := func(deeds []deed) {
		for _, d := range deeds {
			b.apply(d)
			note(b)
		}
	}
	from := 5 + random.IntN(15)
	if mishap == "swapped first" {
		from = 0
	}
	to := from + 1 + random.IntN(8)
	at := to + 1 + random.IntN(20)
	apply(deeds[:from])
	first, state, cut := len(b.records), maps.Clone(b.state), maps.Clone(b.cut)
	apply(deeds[from:to])
	second := len(b.records)
	switch mishap {
	case "lost":
		b.records, second = b.records[:first], first
	case "overlap":
		b.state, b.cut, to = state, cut, from
	}
	apply(deeds[to:at])
	seams := []history.Pos{history.Pos(second + 1)}
	switch third := len(b.records); mishap {
	case "swapped", "swapped first":
		b.records = slices.Concat(b.records[:first], b.records[second:], b.records[first:second])
		seams = []history.Pos{history.Pos(first + 1), history.Pos(first + third - second + 1), history.Pos(third + 1)}
		seams = slices.DeleteFunc(seams, func(pos history.Pos) bool { return pos == 1 })
	case "real skip":
		at++
	case "real repeat":
		b.apply(deeds[at-1])
	case "real drift":
		b.secretly(deeds[at].payload)
	case "real misapplied":
		b.botch(deeds[at], deeds[at].payload+"0")
		at++
	}
	apply(deeds[at:])
	return p, seams
}

// seamTally counts rooms by their answers.
type seamTally struct{ rooms, named, listed, agreed int }

// playSeams asks about rooms of every style in which some mishap befalls b, with or without telling of the seams.
func playSeams(t *testing.T, mishap string, told bool) (tally seamTally) {
	synctest.Test(t, func(t *testing.T) {
		for _, style := range []string{"plain", "checks", "own hashes", "whole", "late parents"} {
			for seed := range *seamRooms {
				p, seams := seamedRoom(seed, mishap, style)
				if !told {
					seams = nil
				}
				src := seamed{p.capture(), seams}
				tally.rooms++
				switch r := Must(verdict.Bisect(t.Context(), src, verdict.Query{Room: room, Reducer: p.reducer()})); {
				case r.Culprit != nil || r.Lead != nil:
					tally.named++
				case r.Outcome == report.Agree:
					tally.agreed++
				}
				sweeper := visit.NewSweeper(src, src, p.reducer())
				for range 3 {
					if len(Must(sweeper.Sweep(t.Context(), room)).Splits) > 0 {
						tally.listed++
						break
					}
					time.Sleep(11 * time.Second)
				}
			}
		}
	})
	t.Logf("%s, told of the seams %v: %+v", mishap, told, tally)
	return tally
}

func TestARunThatIsLostOrMisplacedAtASeamBlamesNobody(t *testing.T) {
	t.Parallel()
	for _, mishap := range []string{"lost", "overlap", "swapped", "swapped first"} {
		tally := playSeams(t, mishap, true)
		Equal(t, mishap+": named or listed", tally.named+tally.listed, 0)
		untold := playSeams(t, mishap, false)
		Equal(t, mishap+": most are named where no seam is known", untold.named > untold.rooms/2, true)
	}
}

func TestASeamRefusesNoHealthyRoomAndHidesNoFault(t *testing.T) {
	t.Parallel()
	healthy := playSeams(t, "none", true)
	Equal(t, "healthy rooms", healthy, seamTally{rooms: healthy.rooms, agreed: healthy.rooms})
	for _, mishap := range []string{"real repeat", "real misapplied"} {
		tally := playSeams(t, mishap, true)
		Equal(t, mishap, tally, seamTally{rooms: tally.rooms, named: tally.rooms, listed: tally.rooms})
	}
	for _, mishap := range []string{"real skip", "real drift"} { // a lost run may explain these, so some are refused
		tally := playSeams(t, mishap, true)
		Equal(t, mishap+": agreed", tally.agreed, 0)
		Equal(t, mishap+": most are named", tally.named > tally.rooms/2, true)
	}
}

// With few records after the seam, the pass sees no drift there: the other replica's value is the same, or it lacks the event.
func TestALostRunIsNoSkipThoughTheNextRecordIsTheLast(t *testing.T) {
	for _, peerHasIt := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			p, a, b := newPlay()
			b.apply(a.makeAs("u", "k+1"))
			b.apply(a.makeAs("u", "k+2"))
			b.records = b.records[:1]
			if last := b.makeAs("u", "k+4"); peerHasIt {
				a.apply(last)
			}
			src := seamed{p.capture(), []history.Pos{2}}
			report := Must(verdict.Bisect(t.Context(), src, verdict.Query{Room: room, Reducer: p.reducer()}))
			Equal(t, "the reason", report.Reason, source.Gap)
			sweeper := visit.NewSweeper(src, src, p.reducer())
			for range 3 {
				Equal(t, "listed", len(Must(sweeper.Sweep(t.Context(), room)).Splits), 0)
				time.Sleep(11 * time.Second)
			}
		})
	}
}

func TestATornSeamCallsNoEventDisputedThatTheReducerDecides(t *testing.T) {
	p, a, b := newPlay()
	b.apply(a.makeAs("u", "k+1"))
	b.apply(a.makeAs("u", "lost+1"))
	b.records = b.records[:1]
	b.botch(a.makeAs("u", "k+2"), "k+20")
	r := Must(verdict.Bisect(t.Context(), seamed{p.capture(), []history.Pos{2}}, verdict.Query{Room: room, Reducer: p.reducer()}))
	Equal(t, "the reason", r.Reason, source.Gap)
	Equal(t, "a disputed lead", r.Lead != nil && r.Lead.Kind == report.Disputed, false)
}
