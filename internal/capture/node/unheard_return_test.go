package node_test

import (
	"fmt"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/reducer/kv"
)

// Replica c closes and the lists drop it, so it is out of use. It comes back on a server that is cut off, and goes wrong there.
func TestAnAgreementListsWhereAReplicaThatLeftMayHaveComeBack(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home, pod := r.recorder("home"), r.recorder("pod")
		ask := func(named ...string) string {
			checkOnceAsked(3, Must(home.Log("r", "a")), Must(home.Log("r", "b")), Must(home.Log("r", "d")))
			return r.outcomeAndUnheard(named...)
		}
		want := func(answer string) {
			for _, named := range [][]string{{"a", "c"}, nil} {
				Equal(r.T, fmt.Sprint("the answer for ", named), ask(named...), answer)
			}
			Equal(r.T, "the answer without c", ask("a", "b"), "agree")
		}
		loadAt(home, 1, "a", "b")
		c := loadAt(pod, 1, "c")[0]
		addOne(c, 2, 2)
		Check(c.Close())
		r.flush(home, pod)
		goOnWithoutC(home)
		time.Sleep(3 * time.Second)
		want("agree")

		r.cut("pod", "*")
		addOne(Must(pod.Log("r", "c")), 3, 77)
		Equal(r.T, "the answer right after the cut", ask("a", "c"), "agree c:3")
		for _, silence := range []time.Duration{15 * time.Second, 6 * time.Minute} { // within its lease, and afterwards
			time.Sleep(silence)
			want("agree c:3")
		}

		r.heal()
		r.flush(pod)
		time.Sleep(15 * time.Second) // a flush may return before the recorder has vouched again
		want("split")
	})
}

func (r *rig) outcomeAndUnheard(replicas ...string) string {
	report := Must(verdict.Bisect(r.soon(), r.reader, verdict.Query{Room: "r", Replicas: replicas, Reducer: kv.Reducer{}}))
	answer := string(report.Outcome)
	for _, place := range report.Unheard {
		answer += fmt.Sprintf(" %s:%d", place.Replica, place.From)
	}
	return answer
}
