package recorder_test

import (
	"bytes"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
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

func TestOpenBugARunIsJoinedOnToWhatPrecededALostOne(t *testing.T) {
	OpenBug(t, "power-cut-drops-a-middle-run-with-no-gap")
	inWorld(t, 3, func(w *world) {
		w.set(down, w.Map().Nodes...)
		rec := w.start(recorder.Options{})
		give := func(from, to int) {
			log := w.open(rec, "room")
			for n := from; n <= to; n++ {
				w.must(log.Append(counted(n)))
			}
			w.must(log.Close())
		}
		give(1, 5)
		_, early := w.spoolFile()
		give(6, 10)
		crash(rec)
		path, content := w.spoolFile()
		for at := 0; at < len(early); at += sector { // both heads of the first run are lost
			if bytes.Contains(early[at:][:sector], []byte("\x04room\x01a")) {
				clear(content[at:][:sector])
			}
		}
		w.must(os.WriteFile(path, content, 0o600))
		w.sendSpool()
		Equal(w.T, "the second run passes for the whole log", w.summary("room") == "1-5 closed", false)
	})
}
