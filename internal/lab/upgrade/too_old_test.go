package upgrade

import (
	"io"
	"strings"
	"syscall"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

func TestARecorderThatIsTooOldIsToldSoAndCountsAsSilent(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{levelZero, levelOne} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			const advice = "no longer serve: upgrade it"
			f := &fleet{site: site{t, t.TempDir()}, old: build(t, commit), now: build(t, "")}
			f.up(f.now)
			f.record(f.now, 0, []string{eventLine("r", "a", 1), eventLine("r", "b", 1)})
			Equal(t, "before it starts", f.verdict(f.now, "r"), "agree")

			cmd := f.command(f.old, "splitpoint", "record", "--spool", "old")
			in := Must(cmd.StdinPipe())
			recorder := f.spawn(cmd)
			Must(io.WriteString(in, eventLine("r", "c", 1)))
			f.await(func() string {
				if !strings.Contains(recorder.said(), advice) {
					return "the recorder isn't told"
				}
				return ""
			})
			f.await(func() string {
				out, _ := f.command(f.now, "splitpoint", "bisect", "r").CombinedOutput() // its exit code is asked below
				if !strings.Contains(string(out), "an old recorder at") {
					return "no silence is named:\n" + string(out)
				}
				return ""
			})
			f.run(f.now, 3, "bisect", "r")

			recorder.stop(syscall.SIGKILL)
			f.record(f.now, 0, nil, "--spool", "old")
			Equal(t, "what its spool held", len(f.cat(f.now, "r", "c", "--until", "c:1")), 1)
		})
	}
}
