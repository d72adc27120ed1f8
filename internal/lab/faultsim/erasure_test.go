package faultsim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
)

// The name stands in clear in each of the room's blocks, and the payload does in small ones.
const erasedRoom, erasedPayload = "Zq7-Kx2w-room", "h8Vn3Rj5YtB1uLc0"

var erasure = kind{name: "room erased", strike: (*spell).eraseRoom}

// newErasingSchedule adds an erasure to a plain schedule or an aimed one. Its room is recorded from the start.
func newErasingSchedule(seed uint64) *schedule {
	s := newSchedule(seed - firstErasing + 1 + seed/10%2*(firstAimed-1))
	s.faults = append(s.faults, fault{kind: &erasure, lasts: between(s.randomFor("erasure"), time.Second, workTime)})
	return s
}

// eraseRoom has every server record a room, among its others, before and after it is erased.
func (s *spell) eraseRoom() {
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	random := s.randomFor("erased records")
	s.background.Go(func() {
		for seq := uint64(1); ctx.Err() == nil; seq++ {
			s.locked(func() { oneOf(random, s.servers...).confide(seq) })
			time.Sleep(between(random, 0, time.Second))
		}
	})
	time.Sleep(s.lasts)
	s.change(membership.Erase(erasedRoom))
	s.locked(func() { s.erased = true })
	s.linger(5 * time.Second)
}

// confide needs world.mu.
func (s *server) confide(seq uint64) {
	if s.recorder == nil {
		return
	}
	if log, err := s.recorder.Log(erasedRoom, s.name); err == nil {
		s.onSaved[log] = func(history.Pos) {}
		_ = log.Append(&recorder.Event{ID: history.ID{Origin: s.name, Seq: seq}, Payload: fmt.Appendf(nil, "%q", erasedPayload)}) // it may have been told
	}
}

// checkErased looks at what a power cut would leave of each disk.
func (w *world) checkErased() {
	operator := w.connect(adminMachine)
	defer operator.Close()
	ctx, cancel := context.WithTimeout(w.ctx, mostRecovery)
	defer cancel()
	if _, err := operator.Head(ctx, erasedRoom); !errors.Is(err, source.ErrErased) {
		w.violate(liveness, "a query of the erased room gives %v", err)
	}
	var waitingFor []string
	if membership.AwaitPurge(ctx, operator.Wire(), func(reasons []string) { waitingFor = reasons }) != nil {
		w.violate(liveness, "the room is never erased: %v", waitingFor)
	}
	time.Sleep(3 * time.Minute) // packs that came late pass through the write-ahead log
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, h := range w.members() {
		fs := h.drive.afterPowerCut(0)
		for _, file := range filesUnder(fs, dataDir) {
			opened := Must(fs.Open(file.name))
			content := Must(io.ReadAll(opened))
			holds := func(text string) bool { return bytes.Contains(content, []byte(text)) }
			if Check(opened.Close()); holds(erasedPayload) || (holds(erasedRoom) && !slices.Contains(strings.Split(file.name, "/"), "index")) {
				w.violate(liveness, "%s still has some of the erased room in %s", h.name, file.name)
			}
		}
	}
}
