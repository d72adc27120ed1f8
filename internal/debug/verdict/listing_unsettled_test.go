package verdict_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer"
)

// listedAfter plays more of a room, and returns what a new sweeper then lists from the marks.
func (w *world) listedAfter(t *testing.T, a, b string) verdict.Listing {
	for i, steps := range []string{a, b} { // in this order, since b may load what a has
		if steps != "" {
			for step := range strings.SplitSeq(steps, ", ") {
				w.play([]string{"a", "b"}[i], step)
			}
		}
	}
	s := w.sweeper(w)
	first := Must(s.Sweep(t.Context(), room))
	time.Sleep(time.Minute)
	listing := sweep(t, s).Listing
	listing.Mended = append(listing.Mended, first.Mended...) // which only one listing tells
	return listing
}

func TestASkipThatAGapPutsInDoubtKeepsItsRoomListedUntilChecksAreEqual(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld("")
		Equal(t, "splits at first", len(w.listedAfter(t, "p:1 x+1, check, p:2 x+1, p:3 y+1", "p:1 x+1, check, p:3 y+1").Splits), 1)
		listing := w.listedAfter(t, "p:4 y+1, check, p:5 y+1", "p:4 y+1 lost in capture, check, p:5 y+1")
		Equal(t, "it is listed after the gap", len(listing.Splits) > 0 || listing.Unexplained != "", true)
		Equal(t, "withdrawn", len(listing.Withdrawn), 0)
		listing = w.listedAfter(t, "p:6 y+1, check", "p:2 x+1, p:6 y+1, check")
		Equal(t, "after equal checks", listing.Unexplained, "")
	})
}

func TestASkipIsWithdrawnOnceItsEventComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld("")
		Equal(t, "splits at first", len(w.listedAfter(t, "p:1 x+1, p:2 x+1, p:3 y+1", "p:1 x+1, p:3 y+1").Splits), 1)
		for _, b := range []string{"p:2 x+1", ""} {
			listing := w.listedAfter(t, "", b)
			Equal(t, "splits, and withdrawn ones", [2]int{len(listing.Splits), len(listing.Withdrawn)}, [2]int{0, 1})
			Equal(t, "unexplained", listing.Unexplained, "")
		}
	})
}

func TestADriftIsWithdrawnOnceTheOthersShowTheSameChange(t *testing.T) {
	for others, want := range map[string]int{"x=500": 1, "x=7": 0} {
		p, a, b := newPlay()
		run(1, "x+1", a, b)
		a.log("check", "state")
		b.log("check", "state")
		b.secretly("x=500")
		b.log("check", "state")
		src := p.capture()
		Equal(t, "splits at first", len(p.sweep(t, src).Splits), 1)
		a.secretly(others)
		a.log("check", "state")
		b.records[2] = nil // which it has
		p.captureMore(src, 2)
		listing := p.sweep(t, src)
		Equal(t, "withdrawn and refuted after "+others, [2]int{len(listing.Withdrawn), len(listing.Refuted)}, [2]int{want, want})
	}
}

func TestAnEventInFlightDoesNotUndoAListedHealing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld("")
		w.listedAfter(t, "p:1 x+1, p:2 x+1, p:3 x+1, p:4 y+1, check", "p:1 x+1, p:3 x+1, p:4 y+1")
		listing := w.listedAfter(t, "p:5 x+1, check", "copy a:5, p:5 x+1, check")
		Equal(t, "after the resync", listing.Splits[0].Healed, report.Healed)
		listing = w.listedAfter(t, "p:6 x+1, p:7 x+1", "p:6 x+1")
		Equal(t, "while b is an event behind", listing.Splits[0].Healed, report.Healed)
	})
}

func TestAWrongReducerEndsNoListedSplit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const alike = "p:1 y+1, p:2 y+1, p:3 y+1, p:4 y+1, p:5 y+1, p:6 y+1, p:7 y+1, p:8 y+1, "
		w := newWorld("")
		Equal(t, "the split", w.listedAfter(t, alike+"q:1 x=1, r:1 x=2", alike+"r:1 x=2, q:1 x=1").Splits[0].Kind, report.Order)
		w.count(9, 100, only(0))
		doesNothing := reducer.Func("wrong", func(reducer.Event, reducer.State) error { return nil })
		listing := sweep(t, visit.NewSweeper(w, w, doesNothing))
		Equal(t, "the reducer is wrong", listing.WrongReducer, true)
		Equal(t, "the room is still listed", len(listing.Splits) > 0 || listing.Unexplained != "", true)
	})
}

func TestAThirdReplicasGapKeepsNoArrivedSkipUnsettled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld("c: p:1 x+1, p:2 x+1, p:3 y+1, check x lost in, check")
		Equal(t, "splits at first", len(w.listedAfter(t, "p:1 x+1, p:2 x+1, p:3 y+1", "p:1 x+1, p:3 y+1").Splits), 1)
		listing := w.listedAfter(t, "", "p:2 x+1")
		Equal(t, "unsettled and withdrawn", [2]int{len(listing.Unsettled), len(listing.Withdrawn)}, [2]int{0, 1})
	})
}

func TestASplitThatIsCrowdedOutIsFollowedUntilItHeals(t *testing.T) {
	w := newWorld("")
	each := func(origin string, from, to int, op, wrong string) verdict.Listing {
		for n := from; n <= to; n++ {
			key := fmt.Sprintf("%c%c", 'a'+n/26, 'a'+n%26)
			w.play("a", fmt.Sprintf("%s:%d %s%s", origin, n, key, op))
			w.play("b", fmt.Sprintf("%s:%d %s%s as %[3]s%[5]s", origin, n, key, op, wrong))
		}
		return sweep(t, w.sweeper(w)).Listing
	}
	healings := func(l verdict.Listing) (all []report.Healing) {
		for _, c := range l.Crowded {
			all = append(all, c.Healed)
		}
		return all
	}
	each("p", 1, verdict.ListedSplits, "+1", "+2")
	const all = verdict.ListedSplits + 2
	Equal(t, "once two have made way", healings(each("p", all-1, all, "+1", "+2")), []report.Healing{report.Unhealed, report.Unhealed})
	Equal(t, "once all keys are overwritten", healings(each("q", 1, all, "=0", "=0")), []report.Healing{report.Healed, report.Healed})
}

func TestEqualChecksSettleASplitWhateverFollowsThem(t *testing.T) {
	for name, c := range map[string]struct {
		a, b, joiner string
		settled      bool
	}{
		"one more check":        {a: ", p:7 y+1, check", b: ", p:7 y+1", settled: true},
		"a joiner":              {joiner: "from a:9", settled: true},
		"a joiner from earlier": {joiner: "from b:6"},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld("")
			w.listedAfter(t, "p:1 x+1, check, p:2 x+1, p:3 y+1", "p:1 x+1, check, p:3 y+1")
			w.listedAfter(t, "p:4 y+1, check, p:5 y+1", "p:4 y+1 lost in capture, check, p:5 y+1")
			for replica, steps := range map[string]string{"a": "p:6 y+1, check" + c.a, "b": "copy a:7, p:6 y+1, check" + c.b} {
				for step := range strings.SplitSeq(steps, ", ") {
					w.play(replica, step)
				}
			}
			if c.joiner != "" {
				w.play("d", c.joiner)
			}
			Equal(t, "settled after "+name, len(w.listedAfter(t, "", "").Unsettled) == 0, c.settled)
		})
	}
}

func TestAnExpiredDriftOfLiveReplicasKeepsItsRoomListedUntilItHeals(t *testing.T) {
	for _, mend := range []string{"secretly x=1, check", "from a:42, check"} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld("")
			Equal(t, "splits at first", len(w.listedAfter(t, "p:1 x=1, check", "p:1 x=1, secretly x=2, check").Splits), 1)
			for n := 2; n <= 40; n++ {
				w.listedAfter(t, fmt.Sprintf("p:%d y+1", n), fmt.Sprintf("p:%d y+1", n))
			}
			for _, replica := range []string{"a", "b", "b"} {
				w.Expire(room, replica, 32)
				listing := w.listedAfter(t, "", "")
				Equal(t, "it is listed as a split, and as differing", []bool{len(listing.Splits) > 0, listing.Unexplained != ""}, []bool{replica == "a", replica == "b"})
			}
			listing := w.listedAfter(t, "check", mend)
			Equal(t, "after "+mend, listing.Unexplained, "")
			Equal(t, "splits that it has mended", len(listing.Mended), 1)
		})
	}
}

func TestAnExpiredSkipKeepsItsRoomListedUntilItHeals(t *testing.T) {
	for _, mend := range [][2]string{{"p:41 x=5", "p:41 x=5"}, {"check", "from a:41"}} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld("a: p:1 x=1, p:2 x=2\nb: p:1 x=1")
			for n := 3; n <= 40; n++ {
				Equal(t, "splits", len(w.listedAfter(t, fmt.Sprintf("p:%d y+1", n), fmt.Sprintf("p:%d y+1", n)).Splits), 1)
			}
			w.Expire(room, "a", 32)
			w.Expire(room, "b", 32)
			for range 2 {
				Equal(t, "it is listed once it has expired", w.listedAfter(t, "", "").Unexplained != "", true)
			}
			Equal(t, "after "+mend[1], w.listedAfter(t, mend[0], mend[1]).Unexplained, "")
		})
	}
}

func TestAnExpiredSplitStaysListedThroughWhatProvesNothing(t *testing.T) {
	checkAnExpiredSplitStaysListed(t, 32)
}

func TestAnExpiredSplitStaysListedOnceALaterLoadHasExpired(t *testing.T) {
	checkAnExpiredSplitStaysListed(t, 64)
}

func checkAnExpiredSplitStaysListed(t *testing.T, expiredInTheEnd history.Pos) {
	for name, next := range map[string][2]string{"a gap": {"p:41 y+1, p:42 y+1", "p:41 y+1 lost in capture, p:42 y+1"}, "reloads": {"copy a:42", "copy b:42"}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld("")
				Equal(t, "splits at first", len(w.listedAfter(t, "p:1 x=1, check, q:1 x+1", "p:1 x=1, check, secretly x=7, q:1 x+1").Splits), 1)
				for n := 2; n <= 40; n++ {
					w.listedAfter(t, fmt.Sprintf("p:%d y+1", n), fmt.Sprintf("p:%d y+1", n))
				}
				w.Expire(room, "a", 32)
				w.Expire(room, "b", 32)
				for _, records := range [][2]string{{}, next, {"q:2 z+1", "q:2 z+1"}} {
					Equal(t, fmt.Sprint("it is listed after ", records), w.listedAfter(t, records[0], records[1]).Unexplained != "", true)
				}
				if name == "a gap" {
					w.listedAfter(t, "check", "check")
				}
				for n := 1; n <= 40; n++ {
					w.listedAfter(t, fmt.Sprintf("r:%d y+1", n), fmt.Sprintf("r:%d y+1", n))
				}
				w.Expire(room, "a", expiredInTheEnd)
				w.Expire(room, "b", expiredInTheEnd)
				for _, next := range []string{"r:41 y+1", "r:42 y+1"} {
					Equal(t, "it is listed in the end", w.listedAfter(t, next, next).Unexplained != "", true)
				}
				Equal(t, "after a resync", w.listedAfter(t, "q:3 z+1", fmt.Sprintf("from a:%d, q:3 z+1", w.now["a"].pos)).Unexplained, "")
			})
		})
	}
}

func TestAnExpiredSplitStaysListedThoughItsMarksAreMadeAnew(t *testing.T) {
	upgrade := func(t *testing.T, w *world) {
		book := Must(w.Mark(t.Context(), room, "head", 0))
		book.Version, book.Value = book.Version+1, append([]byte{marks.Version - 1}, book.Value[1:]...)
		Check(w.PutMarks(t.Context(), room, []source.Mark{book}))
	}
	const waits = "an event expires while it waits for a match"
	for name, spoil := range map[string]func(*testing.T, *world){
		waits:        func(_ *testing.T, w *world) { w.play("b", "s:1 y+1") },
		"an upgrade": upgrade,
		"an upgrade, with a restart amid the backlog": func(t *testing.T, w *world) {
			upgrade(t, w)
			for n := 1; n <= 40; n++ {
				w.play("a", fmt.Sprintf("t:%d y+1", n))
				w.play("b", fmt.Sprintf("t:%d y+1", n))
			}
			slow := visit.NewSweeper(w, w, stalling{calculator, new(atomic.Int64), true})
			slow.Pace = 2
			Equal(t, "a backlog is left", Must(slow.Sweep(t.Context(), room)).Behind, true)
		},
	} {
		for _, listedAsExpired := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/", listedAsExpired), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					w := newWorld("")
					Equal(t, "splits at first", len(w.listedAfter(t, "p:1 x=1, check, q:1 x+1, s:1 y+1", "p:1 x=1, check, secretly x=7, q:1 x+1").Splits), 1)
					for n := 2; n <= 40; n++ {
						if n == 10 && name != waits {
							w.play("b", "s:1 y+1")
						}
						w.listedAfter(t, fmt.Sprintf("p:%d y+1", n), fmt.Sprintf("p:%d y+1", n))
					}
					w.Expire(room, "a", 32)
					w.Expire(room, "b", 32)
					if listedAsExpired {
						w.listedAfter(t, "", "")
					}
					spoil(t, w)
					for _, next := range []string{"p:41 y+1", "p:42 y+1"} {
						Equal(t, "it is listed", w.listedAfter(t, next, next).Unexplained != "", true)
					}
					Equal(t, "after a resync", w.listedAfter(t, "q:3 z+1", fmt.Sprintf("from a:%d, q:3 z+1", w.now["a"].pos)).Unexplained, "")
				})
			})
		}
	}
}

func TestChecksHealNoExpiredDriftOfOwnHashesUnlessTheirsAreEqual(t *testing.T) {
	for _, ownHashes := range []string{"on all records", "on checks", "on events"} {
		for _, isMended := range []bool{false, true} {
			t.Run(fmt.Sprint(ownHashes, "/mended=", isMended), func(t *testing.T) {
				p, a, b := newPlay()
				unrecorded := map[*actor]int{}
				own := func(isGiven bool) {
					for _, replica := range p.actors {
						if isGiven {
							replica.own("%s %d", replica.hash(), unrecorded[replica])
						}
					}
				}
				goOn := func(rounds int) {
					for range rounds {
						run(1, "n+1", a, b)
						own(ownHashes != "on checks")
						a.log("check", "hash")
						b.log("check", "hash")
						own(ownHashes != "on events")
					}
				}
				goOn(2)
				unrecorded[a] = 1
				goOn(20)
				src, sent := p.capture(), len(a.records)
				Equal(t, "the cause", p.sweep(t, src).Splits[0].Cause, report.ByOwnHash)
				src.Expire(room, "a", 32)
				src.Expire(room, "b", 32)
				if isMended {
					unrecorded[a] = 0
				}
				goOn(2)
				p.captureMore(src, sent)
				listing := Must(visit.NewSweeper(src, src, p.reducer()).Sweep(t.Context(), room))
				Equal(t, "it is called healed", len(listing.Mended) > 0, isMended)
				Equal(t, "it is still followed", len(listing.Unsettled) > 0, !isMended)
			})
		}
	}
}

func TestOpenBugAHealedDriftStaysListedBesideASnapshotThatIsAheadOfItsSource(t *testing.T) {
	OpenBug(t, "early-snapshot-takes-a-healed-drift-off-the-list")
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(`
			a: p:1 x+1, p:2 y+1, p:3 x+1, p:4 y+1
			b: p:1 x+1, p:2 y+1
			c: p:1 x+1, p:2 y+1, p:3 x+1, p:4 y+1
			d: copy b:2 as x+100, p:3 x+1, p:4 y+1, copy a:4`)
		Equal(t, "splits at first", len(w.listedAfter(t, "p:5 y+1", "").Splits), 1)
		w.play("a", "p:6 y+1 lost in capture") // as if it were still on its way
		w.play("e", "copy a:6")
		listing := w.listedAfter(t, "", "")
		Equal(t, "it is still told of", len(listing.Splits) > 0 || listing.Unexplained != "", true)
	})
}
