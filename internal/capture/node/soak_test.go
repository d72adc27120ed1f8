package node_test

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"path"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
)

const (
	soakRetention = 20 * time.Second
	soakDisk      = 8 << 20
	// Each tick begins a room, which then has an event in each of soakEvents ticks. That takes about half of a disk.
	soakTick, soakEvents, soakPad = 400 * time.Millisecond, 10, 4000
)

// volume is a small disk, of which another file may take all but a little.
type volume struct {
	vfs.FS
	filled, overrun *atomic.Bool
}

func bytesUnder(fs vfs.FS, name string) (bytes uint64) {
	if info, err := fs.Stat(name); err == nil && !info.IsDir() {
		return uint64(info.Size())
	}
	names, _ := fs.List(name) // it may have gone meanwhile
	for _, child := range names {
		bytes += bytesUnder(fs, path.Join(name, child))
	}
	return bytes
}

func (v volume) GetDiskUsage(string) (vfs.DiskUsage, error) {
	used := bytesUnder(v.FS, "data")
	if used > soakDisk {
		v.overrun.Store(true)
	}
	free := soakDisk - min(used, soakDisk)
	if v.filled.Load() {
		free = min(free, soakDisk/16)
	}
	return vfs.DiskUsage{TotalBytes: soakDisk, AvailBytes: free}, nil
}

// soak feeds a cluster with short-lived rooms of three replicas, each on a recorder of its own.
type soak struct {
	*rig
	filled, overrun atomic.Bool
	recorders       map[string]*recorder.Recorder
	ticks           int

	logs []*soakLog
}

type soakLog struct {
	*recorder.Log
	number  int
	written history.Pos
	acked   []time.Time // by position, to within a tick before it
}

func soakPayload(room int, pos history.Pos) []byte {
	noise := make([]byte, soakPad)
	Must(rand.NewChaCha8([32]byte{byte(room), byte(room >> 8), byte(pos)}).Read(noise))
	return fmt.Appendf(nil, "%q", hex.EncodeToString(noise))
}

func newSoak(r *rig) *soak {
	s := &soak{rig: r, recorders: map[string]*recorder.Recorder{}}
	r.retain(soakRetention)
	r.kill(r.names()...)
	for _, h := range r.hosts {
		h.wrap = func(fs vfs.FS) vfs.FS { return volume{fs, &s.filled, &s.overrun} }
	}
	r.start(r.names()...)
	r.awaitReady(r.names()...)
	for _, replica := range []string{"a", "b", "c"} {
		s.recorders[replica] = r.recorder("server-" + replica)
	}
	return s
}

// run goes on for some retentions, and reads back at the end of each.
func (s *soak) run(retentions int) {
	for range retentions {
		for range soakRetention / soakTick {
			s.tick()
		}
		s.readBack()
	}
}

func (s *soak) tick() {
	for replica, rec := range s.recorders {
		s.logs = append(s.logs, &soakLog{Log: Must(rec.Log(fmt.Sprint("room-", s.ticks), replica)), number: s.ticks})
	}
	s.ticks++
	for _, l := range s.logs[max(len(s.logs)-soakEvents*len(s.recorders), 0):] {
		l.written++
		Check(l.Append(&recorder.Event{Pos: l.written, ID: history.ID{Origin: "a", Seq: uint64(l.written)}, Payload: soakPayload(l.number, l.written)}))
		if l.written == soakEvents {
			Check(l.End())
		}
	}
	began := time.Now()
	time.Sleep(soakTick)
	for _, l := range s.logs {
		for len(l.acked) < int(l.Saved()) {
			l.acked = append(l.acked, began)
		}
	}
}

// readBack demands the last record that each log has had acknowledged, for a retention.
func (s *soak) readBack() {
	for _, l := range s.logs {
		pos := history.Pos(len(l.acked))
		if pos == 0 || time.Since(l.acked[pos-1]) >= soakRetention {
			continue
		}
		spans, err := s.reader.Read(s.soon(), l.Room(), []source.Range{{Replica: l.Replica(), From: pos, To: pos}})
		isRead := false
		for _, span := range spans {
			isRead = isRead || span.Replica == l.Replica() && span.First() <= pos && pos <= span.Last() &&
				string(span.Records[pos-span.First()].Payload) == string(soakPayload(l.number, pos))
		}
		if age := time.Since(l.acked[pos-1]); !isRead && age < soakRetention {
			s.Fatalf("%s %s:%d was acknowledged %v ago, and can't be read: %v", l.Room(), l.Replica(), pos, age, err)
		}
	}
	Equal(s.T, "a disk has been overrun", s.overrun.Load(), false)
}

// waiting is about how many records the spools have.
func (s *soak) waiting() (records int) {
	for _, rec := range s.recorders {
		records += int(rec.Stats().SpoolBytes / (2 * soakPad))
	}
	return records
}

// size is what must not grow once the retention is full.
type size struct{ blockBytes, files, goroutines, roomsInUse int }

func (s *soak) size() size {
	h := s.hosts["n0"]
	return size{int(h.node.Store().Stats().BlockBytes), len(Must(h.fs.List("data/blocks"))), runtime.NumGoroutine(), countRooms(h.node.Store().RoomsInUse(""))}
}

func TestAClusterStaysOneSizeAndGetsOverFullDisks(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		s, current := newSoak(r), 3*soakEvents
		s.run(2)
		young := s.size()
		wantSteady := func(when string) {
			now := s.size()
			if now.blockBytes > young.blockBytes*5/4 || now.files > young.files*3/2 || now.goroutines > young.goroutines*5/4 ||
				now.roomsInUse > young.roomsInUse*3/2 || s.waiting() > current {
				t.Errorf("%s a node has %+v, which was %+v, and %d records wait", when, now, young, s.waiting())
			}
		}
		s.run(3)
		wantSteady("after five retentions")
		for replica, rec := range s.recorders {
			Equal(t, "records that "+replica+" has lost", rec.Stats().Lost, uint64(0))
		}
		s.filled.Store(true)
		s.run(1)
		Equal(t, "records wait while the disks are full", s.waiting() > 10*current, true)
		s.filled.Store(false)
		s.run(6)
		wantSteady("six retentions after its disks were full")
	})
}
