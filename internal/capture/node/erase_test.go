package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
)

// These don't compress, and the room is small, so they lie on the disks as they are.
const (
	doomed       = "Zq7-Kx2w-room"
	secret       = "h8Vn3Rj5YtB1uLc0"
	markedSecret = "Pd6sG4mW9eXa!fQz"
)

func confide(rec *recorder.Recorder, pos int) error {
	return Must(rec.Log(doomed, "a")).Append(&recorder.Event{Pos: history.Pos(pos), ID: history.ID{Origin: "a", Seq: uint64(pos)}, Payload: fmt.Appendf(nil, "%q", secret)})
}

// traces lists the files that would hold any of some texts after a power cut.
func (r *rig) traces(texts ...string) (found []string) {
	for _, name := range r.names() {
		fs := r.hosts[name].fs.CrashClone(vfs.CrashCloneCfg{})
		for _, file := range files(fs, "") {
			opened := Must(fs.Open(file))
			content := Must(io.ReadAll(opened))
			if Check(opened.Close()); slices.ContainsFunc(texts, func(text string) bool { return bytes.Contains(content, []byte(text)) }) {
				found = append(found, path.Join(name, file))
			}
		}
	}
	return found
}

func (r *rig) expectTraces(text, under string) {
	r.Helper()
	if found := r.traces(text); !slices.ContainsFunc(found, func(file string) bool { return strings.Contains(file, under) }) {
		r.Fatalf("the test can't see %q under %s, but only in %v", text, under, found)
	}
}

func (r *rig) expectErased() {
	r.Helper()
	Check(membership.AwaitPurge(r.soon(), r.reader.Wire(), func([]string) {}))
	Equal(r.T, "files with its content", strings.Join(r.traces(secret, markedSecret), " "), "")
	Equal(r.T, "files with its name", strings.Join(slices.DeleteFunc(r.traces(doomed), func(file string) bool { return strings.Contains(file, "/index/") }), " "), "")
	r.expect(doomed, source.ErrErased.Error())
	for room, err := range r.reader.Rooms(r.soon()) {
		Equal(r.T, "a listed room", []any{room == doomed, err}, []any{false, nil})
	}
}

// recordDoomed puts the room between others in a file of blocks, in the write-ahead log and in the index.
func (r *rig) recordDoomed(rec *recorder.Recorder) {
	r.save(rec, "kept", 1, 100, "x")
	Check(confide(rec, 1))
	r.save(rec, "kept too", 1, 100, "x")
	Check(r.reader.PutMarks(r.soon(), doomed, []source.Mark{{Key: "k", Version: 1, Value: []byte(markedSecret)}}))
	time.Sleep(2 * time.Minute)
	Check(confide(rec, 2))
	r.flush(rec)
	r.save(rec, "kept", 101, 200, "y")
	r.expectTraces(secret, "/blocks/")
	r.expectTraces(secret, "/wal/")
	r.expectTraces(markedSecret, "/index/")
}

func TestAnErasedRoomIsRefusedAtOnceAndLeavesTheDisks(t *testing.T) {
	for _, size := range []int{1, 3, 6} {
		withCluster(t, size, func(r *rig) {
			rec, other := r.recorder("recorder"), r.client(r.admin)
			r.recordDoomed(rec)
			Must(other.Head(r.soon(), doomed))
			r.edit(membership.Erase(doomed))
			if _, err := other.Read(r.soon(), doomed, []source.Range{{Replica: "a", From: 1, To: 2}}); !errors.Is(err, source.ErrErased) {
				r.Errorf("a read that follows an earlier head gave %v", err)
			}
			began := time.Now()
			if r.expectErased(); time.Since(began) > time.Minute {
				r.Errorf("erasing took %v", time.Since(began))
			}

			Check(confide(rec, 3))
			if err := rec.Flush(r.soon()); !errors.Is(err, recorder.ErrErased) || rec.Stats().SpoolBytes > 0 {
				r.Errorf("the recorder was told %v, and keeps %d bytes", err, rec.Stats().SpoolBytes)
			}
			Check(r.reader.PutMarks(r.soon(), doomed, []source.Mark{{Key: "k", Version: 2, Value: []byte(markedSecret)}}))
			Check(rec.Close(r.soon()))
			for _, answer := range client.AskEach(r.soon(), r.reader, r.reader.Map(), time.Minute, protocol.Verify, protocol.None{}) {
				Equal(r.T, "damage", []any{len(answer.Reply.Damage), answer.Err}, []any{0, nil})
			}
			r.kill(r.names()...)
			if size > 1 {
				Check(r.hosts[r.order(doomed)[0]].fs.RemoveAll("data/index")) // so that the blocks are read again
			}
			r.start(r.names()...)
			r.awaitWhole()
			r.expectErased()
			r.expect("kept", "x1-100 y101-200 closed")
		})
	}
}

func TestNothingBringsAnErasedRoomBack(t *testing.T) {
	for name, around := range map[string]func(r *rig, erase func()){
		"a node that was down": func(r *rig, erase func()) {
			r.kill("n0")
			erase()
			r.start("n0")
		},
		"an old disk with its old map": func(r *rig, erase func()) {
			h := r.hosts["n0"]
			old, config := h.fs.CrashClone(vfs.CrashCloneCfg{}), h.config
			erase()
			r.expectErased()
			r.kill("n0")
			h.fs, h.config = old, config
			r.start("n0")
		},
		"a refill from a node that was cut off": func(r *rig, erase func()) {
			r.cut("n0", "*")
			erase()
			r.wipe("n1")
			r.heal()
		},
		"a crash in the midst": func(r *rig, erase func()) {
			erase()
			for pause := 100 * time.Millisecond; pause < 2*time.Second; pause *= 2 {
				time.Sleep(pause)
				r.kill(r.names()...)
				r.start(r.names()...)
			}
		},
		"blocks that the index has let go of": func(r *rig, erase func()) {
			r.edit(membership.SetState(r.order(doomed)[0], cluster.Draining))
			r.awaitWhole()
			erase()
		},
		"rot": func(r *rig, erase func()) {
			r.rot("n0")
			r.awaitWhole()
			erase()
		},
		"a late spool": func(r *rig, erase func()) {
			spool := r.TempDir()
			dead := r.recorderOn("dead", spool)
			Check(confide(dead, 3))
			r.flush(dead)
			r.cut("dead", "*")
			Check(errors.Join(confide(dead, 4), Must(dead.Log(doomed, "a")).Close(), confide(dead, 5)))
			give(dead, "late", 1, 5, "x")
			crash(dead)
			erase()
			Check(r.recorderOn("next", spool).Close(r.soon()))
			r.expect("late", "x1-5 closed")
			Equal(r.T, "what is left of the spool", len(files(vfs.Default, spool)), 0)
		},
		"packs that were on their way": func(r *rig, erase func()) {
			late := r.recorder("late")
			Check(confide(late, 3))
			r.flush(late)
			r.cut("late", "*")
			Check(confide(late, 4))
			give(late, "late", 1, 5, "x")
			erase()
			r.expectErased()
			r.heal()
			if err := late.Close(r.soon()); !errors.Is(err, recorder.ErrErased) {
				r.Errorf("the recorder was told %v", err)
			}
			r.expect("late", "x1-5 closed")
			time.Sleep(3 * time.Minute) // they pass through the write-ahead log
		},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				rec := r.recorder("recorder")
				r.recordDoomed(rec)
				Check(errors.Join(Must(rec.Log("kept", "a")).Close(), Must(rec.Log("kept too", "a")).Close()))
				r.flush(rec)
				crash(rec)
				around(r, func() { r.edit(membership.Erase(doomed)) })
				r.awaitWhole()
				r.expectErased()
				r.expect("kept", "x1-100 y101-200 closed")
				time.Sleep(2 * protocol.MaxLag)
				Equal(r.T, "silent logs", len(Must(r.reader.SilentLogs(r.soon()))), 0)
			})
		})
	}
}

// What can't be read may be another room's, and the only copy.
func TestErasingWhileReadsFailLosesNoOtherRoom(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		rec := r.recorder("recorder")
		r.recordDoomed(rec)
		Check(rec.Close(r.soon()))
		r.kill(r.names()...)
		var failing atomic.Bool
		for _, h := range r.hosts {
			h.wrap = func(fs vfs.FS) vfs.FS {
				return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".blocks") && failing.Load() {
						return syscall.EIO
					}
					return nil
				}))
			}
		}
		r.start(r.names()...)
		r.awaitWhole()
		failing.Store(true)
		r.edit(membership.Erase(doomed))
		time.Sleep(20 * time.Second)
		Equal(r.T, "erasing", r.hosts["n0"].node.Status().Erasing, true)
		failing.Store(false)
		client.AskEach(r.soon(), r.reader, r.reader.Map(), time.Minute, protocol.Verify, protocol.None{})
		r.expectErased()
		r.expect("kept", "x1-100 y101-200 closed")
	})
}

func TestAnErasureDoesWhatItCanOnAFullDiskAndEnds(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		h := r.hosts["n0"]
		r.kill("n0")
		h.wrap = func(fs vfs.FS) vfs.FS {
			return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if h.full.Load() && op.Kind == errorfs.OpFileWrite {
					return syscall.ENOSPC
				}
				return nil
			}))
		}
		r.start("n0")
		r.recordDoomed(r.recorder("recorder"))
		r.expectTraces(secret, "n0/data/blocks")
		h.full.Store(true)
		r.edit(membership.Erase(doomed))
		err := membership.AwaitPurge(r.soon(), r.reader.Wire(), func([]string) {})
		Equal(t, fmt.Sprint("it ends with: ", err), err != nil && strings.Contains(err.Error(), "unfinished on n0,"), true)
		Equal(t, "block files with its content", slices.ContainsFunc(r.traces(secret), func(file string) bool { return strings.Contains(file, "/blocks/") }), false)
		h.full.Store(false)
		r.reopenIfAsked("n0")
		r.expectErased()
		r.awaitWhole()
	})
}

func TestAnErasureThatWasDroppedDoesNotCountForTheNext(t *testing.T) {
	withCluster(t, 1, func(r *rig) {
		r.record("r", 1, 10, "x")
		r.edit(membership.Erase("dropped"))
		time.Sleep(5500 * time.Millisecond)
		r.edit(func(m *cluster.Map) error { m.Erased = nil; return membership.Erase("r")(m) })
		done := !r.hosts["n0"].node.Status().Erasing
		Equal(r.T, "it is done, and holds the room", done && r.hosts["n0"].node.Store().HoldsErased(), false)
	})
}
