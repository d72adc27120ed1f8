package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/recorder"
)

// c misapplies u:2, and b u:3. Then a comes by c's state, in a way that a cut-off server hides.
func TestANamedPairIsRefusedWhileItMayGoBackToAReplicaThatIsLeftOut(t *testing.T) {
	const (
		afterItsEnd = "after its log's end"
		inAPause    = "in a pause"
		byANewcomer = "by way of a newcomer"
		byTheUnsent = "from what c has yet to send"
	)
	for _, way := range []string{afterItsEnd, inAPause, byANewcomer, byTheUnsent} {
		t.Run(way, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				r.retain(time.Hour)
				home, away := r.server("home", r.TempDir()), r.server("away", r.TempDir())
				load := func(server *recorder.Recorder, replica string, events, count int) *recorder.Log {
					time.Sleep(2 * time.Second)
					log := Must(server.Log("r", replica))
					Check(log.Restore(counterAt(events, count)))
					return log
				}
				serverOfC := home
				if way == byTheUnsent {
					serverOfC = away
				}
				a, b, c := load(home, "a", 1, 1), load(home, "b", 1, 1), load(serverOfC, "c", 1, 1)
				addOne(a, 2, 2)
				addOne(b, 2, 2)
				addOne(c, 2, 50)
				addOne(a, 3, 3)
				addOne(b, 3, 900)
				applyFound(c, 3, 50)
				time.Sleep(15 * time.Second)
				r.cut("away", "*")
				switch way {
				case afterItsEnd, inAPause:
					Check(a.Close())
					a = load(away, "a", 3, 51)
					applyFound(a, 4, 51)
					if Check(a.Close()); way == inAPause {
						load(home, "a", 3, 3)
					}
				case byANewcomer:
					applyFound(load(away, "new", 3, 51), 4, 51)
					Check(a.Restore(counterAt(4, 52)))
				case byTheUnsent:
					applyFound(c, 4, 51)
					Check(a.Restore(counterAt(4, 52)))
				}
				time.Sleep(15 * time.Second)
				pair := verdict.Query{Replicas: []string{"a", "b"}}
				Equal(r.T, "during the cut", r.outcomeOf(pair), "refused")
				r.bringBack(away)
				Equal(r.T, "after it", r.outcomeOf(pair), "misapplied u:2 on c")
			})
		})
	}
}

// c misapplies u:2, and b u:3. Then a loads c's state on a cut-off server, or does nothing there, and that server is lost.
func TestANamedPairGetsNoLaterCulpritBesideALostRun(t *testing.T) {
	for name, moves := range map[string]bool{"an open run is sealed": false, "an unheard run is written off": true} {
		t.Run(name, func(t *testing.T) {
			past := func(loads, returns bool) (outcome, saved string) {
				withClusterAs(t, 3, retainAWeek, func(r *rig) {
					home, away := r.server("home", r.TempDir()), r.server("away", r.TempDir())
					serverOfA := away
					if moves {
						serverOfA = home
					}
					a, b, c := Must(serverOfA.Log("r", "a")), Must(home.Log("r", "b")), Must(home.Log("r", "c"))
					for _, log := range []*recorder.Log{a, b, c} {
						Check(log.Restore(counterAt(1, 1)))
					}
					addOne(a, 2, 2)
					addOne(b, 2, 2)
					addOne(c, 2, 50)
					addOne(a, 3, 3)
					addOne(b, 3, 900)
					applyFound(c, 3, 50)
					if moves {
						Check(a.Close())
					}
					time.Sleep(15 * time.Second)
					r.cut("away", "*")
					if loads {
						if moves {
							a = Must(away.Log("r", "a"))
						}
						Check(a.Restore(counterAt(3, 51)))
					}
					if returns {
						r.bringBack(away)
					} else {
						r.loseWhileCutOff(away, func() {})
						r.sealGone(r.reader)
					}
					outcome, saved = r.outcomeOf(verdict.Query{Replicas: []string{"a", "b"}}), r.savedContent()
					Equal(r.T, "the whole room", r.outcomeOf(verdict.Query{}), "misapplied u:2 on c")
				})
				return outcome, saved
			}
			truth, _ := past(true, true)
			Equal(t, "had the server come back", truth, "misapplied u:2 on c")
			outcome, saved := past(true, false)
			_, twin := past(false, false)
			Equal(t, "the records of the two pasts", saved, twin)
			Equal(t, "once it is lost", outcome, "refused")
		})
	}
}
