package cli

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/lab/memory"
)

// Each of these plays two pasts that leave equal records, and checks that the report claims only what is true in both.

// saved returns both replicas' records, without the times of their capture.
func (c capture) saved() string {
	return regexp.MustCompile(`"captured":"[^"]+"`).ReplaceAllString(c.run("", 0, "", "cat", "r", "a")+c.run("", 0, "", "cat", "r", "b"), "")
}

func roomOf(text string) *memory.Source {
	room := new(memory.Source)
	for line := range strings.Lines(text) {
		parsed := Must(new(lines.Parser).Parse([]byte(line)))
		Check(room.Append("r", parsed.Replica, parsed.Record))
	}
	return room
}

// Limit: An answer doesn't cover lines that their writer hasn't flushed. `agree` then says "no split in the records read", and
// lists that replica as behind. It is `unflushed` if its writer has never flushed. What to do: flush after each line.
func TestAnAgreementEndsWhereAWritersBufferBegins(t *testing.T) {
	var twins []string
	for _, buffered := range []string{"", strings.Replace(asB.Replace(likes(5, 5)), `"count":5`, `"count":99`, 1)} {
		c := capture{t, t.TempDir()}
		c.run(likes(1, 5), 0, "saved", "record")
		stdin, pipe, err := os.Pipe()
		Check(err)
		acks, stdout := io.Pipe()
		app, done := App{Stdin: stdin, Stdout: stdout, Stderr: io.Discard}, make(chan int)
		go func() { done <- app.Run(t.Context(), []string{"record", "--local", c.dir}) }()
		defer func() { _, _ = pipe.Close(), acks.Close(); <-done }()
		buffer := bufio.NewWriter(pipe)
		Must(buffer.WriteString(asB.Replace(likes(1, 4))))
		Check(buffer.Flush())
		for acked, line := bufio.NewReader(acks), ""; !strings.Contains(line, `"saved":4`); {
			line = Must(acked.ReadString('\n'))
		}
		Must(buffer.WriteString(buffered))

		text := c.run("", 0, "As read, the logs hold positions a 1-5 and b 1-4.", "bisect", "r")
		const firstLines = "room r: agree: no split in the records read of replicas a and b\n\n" +
			"Behind: late, not logged yet, or a message was lost\n  Replica b lacks event a:5."
		Equal(t, "the first lines", text[:min(len(text), len(firstLines))], firstLines)
		twins = append(twins, c.saved())
	}
	Equal(t, "the twins' records", twins[0], twins[1])
}

// Limit: A line too broken to name its room makes `record` exit 2. A closed log that no later line names stays closed. What to do:
// watch `record`'s errors.
func TestABrokenLineThatNamesNoLogFailsRecordAndLeavesClosedLogsAsTheyEnded(t *testing.T) {
	var twins []string
	for _, room := range []string{`"r"`, `"other"`} {
		line := strings.NewReplacer(`"r"`, room, `"count":6`, `"count":99`).Replace(likes(6, 6))
		c := capture{t, t.TempDir()}
		c.run(likes(1, 5)+asB.Replace(likes(1, 5)), 0, "saved", "record")
		var told strings.Builder
		app := App{Stdin: strings.NewReader(line[:len(`{"room":"`)] + "\n" + `{"end":true}`), Stdout: io.Discard, Stderr: &told}
		Equal(t, "record's exit code", app.Run(t.Context(), []string{"record", "--local", c.dir}), 2)
		Equal(t, "it names the line", strings.Contains(told.String(), "line 1"), true)
		c.run("", 0, "As read, the logs hold positions a 1-5 and b 1-5.", "bisect", "r")
		twins = append(twins, c.saved())
	}
	Equal(t, "the twins' records", twins[0], twins[1])
}

// Either b holds a's number, or another decimal that a printer gives for the same double. Only the product's own hash can tell.
//
// Limit: Decimals that printers give for one double, such as `0.1` and `0.10000000000000001`, are one number. So are all of up to
// 17 digits that round to one double, if either was recorded by v0.5 or earlier. A room that holds such a number, and runs of both
// kinds, is compared as if that release had recorded it all. It is refused as `earlier` where that takes a state's `hash`, or a
// replay alone, and sweepers name no split in it. A replay that misses only the last digits of a long decimal convicts no replica
// by itself. What to do: use strings, or `own_hash`.
func TestDecimalsThatArePrintedForOneDoubleAreOneNumber(t *testing.T) {
	const total, other = "0.1", "0.10000000000000001"
	own := func(total string) string { return fmt.Sprintf(`,"own_hash":%q`, total) }
	var twins []string
	for onB, withOwnHashes := range map[string]string{total: "0 agree", other: "1 own hashes differ"} {
		s := newShell(t, roomOf(checkOfTotal("a", total, "")+checkOfTotal("b", onB, "")))
		s.expect("bisect r => 0 agree")
		_, records := s.run("cat r b")
		twins = append(twins, records)
		newShell(t, roomOf(checkOfTotal("a", total, own(total))+checkOfTotal("b", onB, own(onB)))).expect("bisect r => " + withOwnHashes)
	}
	Equal(t, "the twins' records", twins[0], twins[1])
}

func checkOfTotal(replica, total, ownHash string) string {
	return fmt.Sprintf(`{"room":"r","replica":%q,"pos":1,"time":"2026-03-01T02:00:00Z","check":{"cut":{},"state":{"total":%s}}%s}`+"\n", replica, total, ownHash)
}

// The record that b lost is of the parent x:2, or of another event.
func TestAPageIsRefusedOverAParentThatMayHaveComeLater(t *testing.T) {
	page := pageOf(3, 1, 2, 1) + " --around T3"
	var twins []string
	for _, lost := range []string{"x2~", "z1~"} {
		s := newShell(t, newCounters("a: y1 x1-3 z1 \n b: y1 x1 x3 "+lost+" y2"))
		s.expect(page + ` => 3 whether it skipped event x:2 or applied it late`)
		s.expect(page + ` --json => 3 "reason":"gap".*"suspect":\{"id":"x:2","kind":"skipped"`)
		_, text := s.run(page)
		Equal(t, "it denies the gap", strings.Contains(text, "no gap"), false)
		twins = append(twins, string(Must(os.ReadFile(s.file))))
	}
	Equal(t, "the twins' records are equal", twins[0] == twins[1], true)
	newShell(t, newCounters("a: y1 x1-3 z1 \n b: y1 x1 x3 z1 y2")).expect(page + ` => 1 b skipped event x:2; compared only`)
}
