package node_test

import (
	"strings"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
)

// Each scene is played twice. In one past, the server that is cut off holds an earlier split.
//
// Limit: A silent server may hold an earlier split than the one named: on an unlisted replica that has left no trace, or in the
// room's whole first session. The report's first lines say so, and it has `silence`. What to do: list `members`, and load rooms
// with their provenance.
func TestASplitSaysThatASilentServerMayHoldAnEarlierOne(t *testing.T) {
	const proviso = " This covers only what has reached the nodes. A recorder is silent, and an earlier split there would not show."
	for name, scene := range map[string]struct {
		hidden func(away *recorder.Recorder)
		load   func(home *recorder.Recorder) []*recorder.Log
	}{
		"an unlisted newcomer": {
			func(away *recorder.Recorder) { addOne(Must(away.Log("r", "c")), 1, 50) },
			func(home *recorder.Recorder) []*recorder.Log {
				logs := []*recorder.Log{Must(home.Log("r", "a")), Must(home.Log("r", "b"))}
				addOne(logs[0], 1, 1)
				addOne(logs[1], 1, 1)
				return logs
			},
		},
		"a first session": {
			func(away *recorder.Recorder) {
				for i, name := range []string{"a", "c"} {
					log := Must(away.Log("r", name, "a", "c"))
					addOne(log, 1, 1+i)
					Check(log.Close())
				}
			},
			func(home *recorder.Recorder) []*recorder.Log { return loadAt(home, 1, "a", "b") },
		},
	} {
		known := map[bool]string{}
		for hides, truth := range map[bool]string{true: "misapplied on c", false: "misapplied on b"} {
			withCluster(t, 3, func(r *rig) {
				home, away := r.recorder("home"), r.recorder("away")
				time.Sleep(5 * time.Second)
				if r.cut("away", "*"); hides {
					scene.hidden(away)
				}
				time.Sleep(2 * time.Second)
				for i, log := range scene.load(home) {
					addOne(log, 2, 2+i)
				}
				time.Sleep(15 * time.Second)
				for _, src := range []source.Source{r.reader, r.exported()} {
					Equal(r.T, name+", during the cut", r.answer(src), "misapplied on b")
					Equal(r.T, name+": the first lines have the proviso", strings.HasSuffix(r.firstLines(src), proviso), true)
				}
				known[hides] = r.allKnown()
				r.bringBack(away)
				Equal(r.T, name+", after it", r.answer(r.reader), truth)
				Equal(r.T, name+": the proviso stays", r.reportOf(r.reader).Silence, false)
			})
		}
		Equal(t, name+": what the nodes know", known[true], known[false])
	}
}
