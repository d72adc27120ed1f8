package folder_test

import (
	"fmt"
	"os"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/folder"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

// The first release wrote testdata/v1-spooled, which must never be written again. It has
// replica a's first two events, as setNumbers gives them, by Log.Append or as history lines.
func firstRelease(t *testing.T) (dir string) {
	dir = t.TempDir()
	Check(os.CopyFS(dir, os.DirFS("testdata/v1-spooled")))
	return dir
}

func recordIn(t *testing.T, dir, spool string, give func(*recorder.Recorder)) {
	w := Must(folder.OpenWriter(t.Context(), dir))
	rec := Must(hook.Open(uplink.Single("upgrade", w), recorder.Options{Spool: spool}))
	give(rec)
	Check(rec.Close(t.Context()))
}

func setNumbers(log *recorder.Log, numbers string, from, to uint64) {
	value := func(n uint64) []byte {
		if n == 0 {
			return nil
		}
		return fmt.Appendf(nil, `{"id":"u:%d","ts":%[1]d,"value":%s}`, n, numbers)
	}
	for n := from; n <= to; n++ {
		Check(log.Append(&recorder.Event{
			Pos: history.Pos(n), ID: history.ID{Origin: "u", Seq: n}, Payload: fmt.Appendf(nil, `{"op":"set","key":"k","ts":%d,"value":%s}`, n, numbers),
			Changes: []history.Change{{Key: "k", Before: value(n - 1), After: value(n)}},
		}))
	}
}

func verdictOn(t *testing.T, dir, room string) string {
	report := Must(verdict.Bisect(t.Context(), Must(folder.Open(dir)), verdict.Query{Room: room, Reducer: kv.Reducer{}}))
	return string(report.Outcome) + string(report.Reason)
}

// The second event waits in the spool, in the run of the first, or in one that was never opened.
func TestLongNumbersInTheFirstReleasesSpoolAreNoSplit(t *testing.T) {
	const numbers = "[18446744073709551557,1.7987616001234568e+18]"
	rooms := []string{"go", "go, reopened", "lines", "lines, reopened"}
	for _, late := range []bool{false, true} {
		for _, from := range []uint64{2, 3} {
			dir := firstRelease(t)
			spool := map[bool]string{false: dir + "/spool", true: t.TempDir()}[late]
			recordIn(t, dir, spool, func(rec *recorder.Recorder) {
				for _, room := range rooms {
					setNumbers(Must(rec.Log(room, "a")), numbers, from, 3)
					setNumbers(Must(rec.Log(room, "b")), numbers, 1, 3)
				}
			})
			recordIn(t, dir, dir+"/spool", func(*recorder.Recorder) {})
			for _, room := range rooms {
				if got := verdictOn(t, dir, room); got != "agree" {
					t.Errorf("%s, going on from %d, with the spool late %v: %s", room, from, late, got)
				}
			}
		}
	}
}

// The first release stored 1234567890123456789.0 just as it did 1234567890123456768, from which the others are splits.
func TestAWholeNumberThatMayHaveBeenRoundedIsNoVerdict(t *testing.T) {
	for number, want := range map[string]string{"1234567890123456789.0": "refusedearlier", "1234567890123456768": "agree", "1234567890123457789": "split"} {
		dir := firstRelease(t)
		recordIn(t, dir, t.TempDir(), func(rec *recorder.Recorder) {
			setNumbers(Must(rec.Log("fraction", "a")), number, 3, 3)
			setNumbers(Must(rec.Log("fraction", "b")), number, 1, 3)
			setNumbers(Must(rec.Log("fraction beside", "b")), number, 1, 2)
		})
		Equal(t, "in a log that goes on, "+number, verdictOn(t, dir, "fraction"), want)
		Equal(t, "in one that does not, "+number, verdictOn(t, dir, "fraction beside"), want)
	}
}
