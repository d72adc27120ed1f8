package recorder_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/send/spool"
	"example.com/splitpoint/recorder"
)

const sector = 512

func (w *world) spoolFile() (path string, content []byte) {
	time.Sleep(time.Second) // for the file to catch up
	path = Must(filepath.Glob(filepath.Join(w.spool, "*.spool")))[0]
	return path, Must(os.ReadFile(path))
}

func TestEntriesThatOutliveTheirHeadKeepTheirPlace(t *testing.T) {
	for name, nth := range map[string]func(int) *recorder.Event{"automatic positions": counted, "positions by number": event} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 3, func(w *world) {
				rec := w.start(recorder.Options{})
				w.write(rec, "r", 1, 5)
				w.must(rec.Close(w.soon()))
				w.set(down, w.Map().Nodes...)
				rec = w.start(recorder.Options{})
				log := w.open(rec, "r")
				_, early := w.spoolFile()
				for n := 6; n <= 25; n++ {
					w.must(log.Append(nth(n)))
				}
				crash(rec)
				// The sectors that were in use before the first record are as they were then.
				path, late := w.spoolFile()
				for at := 0; at < len(early); at += sector {
					if old := early[at:][:sector]; !bytes.Equal(old, make([]byte, sector)) {
						copy(late[at:], old)
					}
				}
				w.must(os.WriteFile(path, late, 0o600))
				w.sendSpool()
				w.expect("r", "1-25 silent")
			})
		})
	}
}

// A kill leaves the file with some of the newest pages, and not those before. A stranger sends that, and then comes one who has the memory.
func TestATornFileLeavesNoGapThatItsMemoryCouldHaveFilled(t *testing.T) {
	for name, nth := range map[string]func(int) *recorder.Event{"automatic positions": counted, "positions by number": event} {
		for _, torn := range []int{0, 2} { // among the sectors of its entries
			t.Run(fmt.Sprint(name, torn), func(t *testing.T) {
				inWorld(t, 3, func(w *world) {
					rec := w.start(recorder.Options{})
					log := w.open(rec, "r")
					w.must(errors.Join(log.Append(nth(1)), rec.Flush(w.soon())))
					w.set(down, w.Map().Nodes...)
					_, early := w.spoolFile()
					for n := 2; n <= 100; n++ {
						w.must(log.Append(nth(n)))
					}
					path, memory := w.spoolFile()
					crash(rec)
					var fresh []int
					for at := 0; at < len(memory); at += sector {
						if stream := memory[at]; stream%2 == 1 && at >= sector && at < 512*sector && (at >= len(early) || !bytes.Equal(early[at:][:sector], memory[at:][:sector])) {
							fresh = append(fresh, at)
						}
					}
					file := bytes.Clone(memory)
					clear(file[fresh[torn]:][:sector])
					w.must(os.WriteFile(path, file, 0o600))
					w.sendSpool()
					w.must(os.WriteFile(path, memory, 0o600))
					w.sendSpool()
					w.expect("r", "1-100 silent")
				})
			})
		}
	}
}

func TestASpoolWhoseHeadersNeverReachedTheDiskIsSent(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		w.set(down, w.Map().Nodes...)
		rec := w.start(recorder.Options{})
		w.must(w.write(rec, "r", 1, 20).Close())
		crash(rec)
		path, content := w.spoolFile()
		w.must(os.WriteFile(path, bytes.ReplaceAll(content, content[:sector], make([]byte, sector)), 0o600))
		w.set(healthy, w.Map().Nodes...)
		w.must(w.start(recorder.Options{}).Close(w.soon()))
		w.expect("r", "1-20 closed")
		Equal(w.T, "the files that are left", len(Must(os.ReadDir(w.spool))), 0)
	})
}

func TestARunThatNoNodeHasHeardOutlastsAPowerCut(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		var synced atomic.Pointer[[]byte]
		rec := w.start(recorder.Options{})
		path, _ := w.spoolFile()
		rec.OnSync(func() { synced.Store(new(Must(os.ReadFile(path)))) })
		w.must(w.write(rec, "r", 1, 5).Close())
		time.Sleep(time.Minute)
		Equal(w.T, "a sync while the nodes answer", synced.Load() != nil, false)

		synced.Store(new(Must(os.ReadFile(path)))) // as the kernel has written it back by itself
		w.set(down, w.Map().Nodes...)
		w.write(rec, "r", 6, 10)
		time.Sleep(time.Second)
		crash(rec)
		w.must(os.WriteFile(path, *synced.Load(), 0o600))
		w.sendSpool()
		w.expect("r", "1-10 silent")
	})
}

func TestARecorderThatWaitsToAdoptASpoolSyncsItsOwn(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		w.set(down, w.Map().Nodes...)
		dead := w.start(recorder.Options{})
		w.write(dead, "other", 1, 5)
		crash(dead)
		var synced atomic.Bool
		rec := w.start(recorder.Options{})
		rec.OnSync(func() { synced.Store(true) })
		w.write(rec, "r", 1, 5)
		time.Sleep(time.Second)
		crash(rec)
		Equal(w.T, "a sync while no node answers", synced.Load(), true)
	})
}

// fate is how far the nodes had got with a run whose heads a power cut takes.
type fate int

const (
	unheard fate = iota
	unclosed
	sent
)

// loseHeads has a server give some runs of five records each, and sends its spool without one's heads.
func (w *world) loseHeads(runs, lost int, how fate) {
	heard := how == unclosed
	rec := w.start(recorder.Options{})
	var before, early []byte
	for run := 1; run <= runs; run++ {
		if !heard || run > lost {
			w.set(down, w.Map().Nodes...)
		}
		if run == lost {
			_, before = w.spoolFile()
		}
		log := w.open(rec, "room")
		for n := 5*run - 4; n <= 5*run; n++ {
			w.must(log.Append(counted(n)))
		}
		if run == lost {
			_, early = w.spoolFile()
		}
		if heard && run == lost {
			w.set(down, w.Map().Nodes...)
		}
		w.must(log.Close())
	}
	crash(rec)
	path, content := w.spoolFile()
	if how == sent {
		w.sendSpool()
	}
	isHead := func(file []byte, at int) bool {
		return at < len(file) && bytes.Contains(file[at:][:sector], []byte("\x04room\x01a"))
	}
	for at := 0; at < len(early); at += sector {
		if isHead(early, at) && !isHead(before, at) {
			clear(content[at:][:sector])
		}
	}
	w.must(os.WriteFile(path, content, 0o600))
	w.sendSpool()
}

func TestARunThatAPowerCutHasLostLeavesAGapBeforeTheNext(t *testing.T) {
	for name, c := range map[string]struct {
		runs, lost int
		how        fate
		want       string
	}{
		"the first":              {2, 1, unheard, "2-6 closed"},
		"one in the middle":      {3, 2, unheard, "1-5 7-11 closed"},
		"one that the nodes had": {2, 1, unclosed, "1-5 7-11 closed"},
		"one that was sent":      {3, 2, sent, "1-15 closed"},
		"none":                   {3, 0, unheard, "1-15 closed"},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 3, func(w *world) {
				w.loseHeads(c.runs, c.lost, c.how)
				w.expect("room", c.want)
			})
		})
	}
}

// A power cut may leave just what was synced, and that is the same as if the log had stayed closed.
func TestNothingDurableTellsOfARunInItsFirstMoments(t *testing.T) {
	for opens, whole := range map[bool]string{false: "1-5 closed", true: "1-10 closed"} {
		inWorld(t, 3, func(w *world) {
			var syncs atomic.Int64
			rec := w.start(recorder.Options{})
			rec.OnSync(func() { syncs.Add(1) })
			w.must(w.write(rec, "r", 1, 5).Close())
			time.Sleep(time.Minute)
			if w.set(down, w.Map().Nodes...); opens {
				w.write(rec, "r", 6, 10)
			}
			Equal(w.T, "the syncs, and what the nodes have", []any{syncs.Load(), w.summary("r")}, []any{int64(0), "1-5 closed"})
			crash(rec)
			w.sendSpool()
			w.expect("r", whole)
		})
	}
}

// So a power cut then leaves what a log leaves that stayed closed. Nothing of the run was acknowledged.
func TestAPowerCutInARunsFirstMomentsLeavesItsLogAsItWas(t *testing.T) {
	var pasts [][]string
	for _, opens := range []bool{false, true} {
		inWorld(t, 3, func(w *world) {
			rec := w.start(recorder.Options{})
			w.must(w.write(rec, "r", 1, 5).Close())
			w.must(rec.Flush(w.soon()))
			path, onDisk := w.spoolFile()
			w.set(down, w.Map().Nodes...)
			if opens {
				Equal(w.T, "acknowledged", w.write(rec, "r", 6, 10).Saved(), history.Pos(0))
			}
			crash(rec)
			w.must(os.WriteFile(path, onDisk, 0o600))
			w.sendSpool()
			w.expect("r", "1-5 closed")
			var records []string
			for pos := range history.Pos(5) {
				records = append(records, w.line("r", "a", pos+1))
			}
			pasts = append(pasts, append(records, fmt.Sprint(len(w.log("r").runs), " runs")))
		})
	}
	Equal(t, "what the nodes have", pasts[1], pasts[0])
}

func TestAHeadFromBeforeItsRunWasNamedIsNotTheFirstReleases(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		w.set(down, w.Map().Nodes...)
		rec := w.start(recorder.Options{})
		w.write(rec, "r", 1, 5)
		crash(rec)
		orphan := Must(spool.Adopt(w.spool, w.ID()))[0]
		for word := range spool.Words {
			orphan.Queues[0].SetWord(word, 0)
		}
		w.must(orphan.Close())
		w.sendSpool()
		w.expect("r", "1-5 silent")
		for epoch := range w.log("r").runs {
			Equal(w.T, "its long numbers count as rounded", history.RoundedIn(epoch), false)
		}
	})
}
