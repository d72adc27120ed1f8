package node_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

var askAgain = flag.Uint64("ask-again", 24, "schedules of each test that asks during a cut and after it")

// Replicas apply events, go wrong and move between three servers, of which one is cut off midway.
func TestAnAnswerDuringACutIsGivenAgainAfterIt(t *testing.T) {
	for seed := range *askAgain {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				r.retain(time.Hour)
				dice := rand.New(rand.NewPCG(seed, 0))
				servers, story := r.playThroughACut(dice)
				time.Sleep(time.Duration(dice.IntN(2)) * 15 * time.Second)
				queries := []verdict.Query{{}, {Replicas: []string{"a", "b"}}, {Until: verdict.Bound{Replica: "a", Pos: 4}}}
				var during []string
				for _, q := range queries {
					during = append(during, r.outcomeOf(q))
				}
				r.heal()
				r.flush(servers...)
				time.Sleep(15 * time.Second)
				for i, q := range queries {
					if after := r.outcomeOf(q); after == "refused" || during[i] != "refused" && during[i] != after {
						r.Errorf("question %d got %q, and then %q: %s", i, during[i], after, story)
					}
				}
			})
		})
	}
}

func (r *rig) outcomeOf(q verdict.Query) string {
	q.Room, q.Reducer = "r", kv.Reducer{}
	return outcomeIn(Must(verdict.Bisect(r.soon(), r.reader, q)))
}

func outcomeIn(answer *report.Report) string {
	if c := answer.Culprit; c != nil {
		return fmt.Sprint(c.Kind, " ", c.ID, " on ", c.Replica)
	}
	return string(answer.Outcome)
}

func (r *rig) playThroughACut(dice *rand.Rand) (servers []*recorder.Recorder, story string) {
	const events = 6
	names, told := []string{"a", "b", "c"}, []string{}
	members := names[:3*dice.IntN(2)]
	for i := range names {
		servers = append(servers, r.server(fmt.Sprint("s", i), r.TempDir()))
	}
	logs, counts := make([]*recorder.Log, len(names)), make([]int, len(names))
	open := func(i int) {
		server := dice.IntN(len(servers))
		logs[i], told = Must(servers[server].Log("r", names[i], members...)), append(told, fmt.Sprint(names[i], " on s", server))
	}
	for i := range names {
		open(i)
	}
	for n, cutAfter := 1, 1+dice.IntN(events); n <= events; n++ {
		wrong := dice.IntN(4 * len(names))
		for i, name := range names {
			if n > 1 && dice.IntN(6) == 0 {
				Check(logs[i].Close())
				time.Sleep(2 * time.Second)
				open(i)
				Check(logs[i].Restore(counterAt(n-1, counts[i])))
			}
			before := counts[i]
			if counts[i]++; i == wrong {
				counts[i], told = counts[i]+100<<n, append(told, name+" errs")
			}
			change := history.Change{Key: "k", After: counterAt(n, counts[i]).Values["k"]}
			if n > 1 {
				change.Before = counterAt(n-1, before).Values["k"]
			}
			Check(logs[i].Append(&recorder.Event{ID: history.ID{Origin: "u", Seq: uint64(n)}, Payload: []byte(`{"op":"add","key":"k","n":1}`), Changes: []history.Change{change}}))
		}
		told = append(told, fmt.Sprint("all have ", n))
		if time.Sleep(2 * time.Second); n == cutAfter {
			r.cut("s0", "*")
			told = append(told, "s0 is cut off")
		}
	}
	return servers, fmt.Sprint("members ", members, ", ", strings.Join(told, ", "))
}

// The answer of --live is on the replicas that it names. Those that the cut had hidden can't change it.
func TestALiveAnswerDuringACutIsGivenAgainAfterIt(t *testing.T) {
	for seed := range *askAgain {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				r.retain(time.Hour)
				dice := rand.New(rand.NewPCG(seed, 1))
				servers, story := r.playThroughACut(dice)
				time.Sleep(time.Duration(dice.IntN(2)) * 15 * time.Second)
				during := r.askLive()
				r.heal()
				r.flush(servers...)
				time.Sleep(15 * time.Second)
				var compared []string
				if during.Live.Compared {
					compared = during.Replicas
				}
				if after := r.askLive(compared...); during.Outcome != report.Refused && splitsOf(during) != splitsOf(after) {
					r.Errorf("%v got %q, and then %q: %s", compared, splitsOf(during), splitsOf(after), story)
				}
				if all, room := r.askLive(), r.outcomeOf(verdict.Query{}); outcomeIn(all) != room {
					r.Errorf("with all running it got %q, and the room %q: %s", outcomeIn(all), room, story)
				}
			})
		})
	}
}

func (r *rig) askLive(among ...string) *report.Report {
	return Must(verdict.BisectLive(r.soon(), r.reader, verdict.Query{Room: "r", Replicas: among, Reducer: kv.Reducer{}}))
}

func splitsOf(answer *report.Report) string {
	return outcomeIn(answer) + ", and lasting " + outcomeIn(&report.Report{Culprit: answer.Lasting})
}
