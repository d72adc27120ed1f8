package pump

import (
	"context"
	"maps"
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
)

// A reader that may answer `agree` asks for checks of its room, and the vouch that it waits for follows them.

// reportPatience is how long a vouch waits for a function of Watch, which may leave a turn out.
const reportPatience = 2 * time.Second

// checkRooms asks for a check of each open log of some rooms, and waits for those that no CatchUp will.
func (r *Recorder) checkRooms(ctx context.Context, rooms []protocol.RoomDigest) {
	if len(rooms) == 0 || r.relay.Load() == nil && !r.watches.Load() {
		return
	}
	r.mu.Lock()
	logs := slices.Collect(maps.Values(r.logs))
	r.mu.Unlock()
	logs = slices.DeleteFunc(logs, func(l *Log) bool { return !slices.Contains(rooms, protocol.DigestOfRoom(l.id.Room)) })
	var reports []<-chan struct{}
	for _, l := range logs {
		if reported := l.askForCheck(); reported != nil {
			reports = append(reports, reported)
		}
	}
	for _, reported := range reports {
		select {
		case <-reported:
		case <-ctx.Done():
		}
	}
}

// askForCheck returns what is closed when a watched log need be waited for no longer.
func (l *Log) askForCheck() <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	w, relay := l.watch, l.recorder.relay.Load()
	relayed := relay != nil && relay.AskForCheck != nil // such a host outlives us, so its steps may be in an earlier run
	if now := time.Since(l.writer.began); l.err == nil && (relayed || l.steps > 0) && now >= l.askableAfter {
		l.askableAfter = now + source.ChecksApart
		if relayed {
			relay.AskForCheck(l.id.Room, l.id.Replica)
		} else if w != nil {
			w.hasten()
		}
	}
	if w == nil {
		return nil
	}
	return w.reported
}

// hasten brings the next turn forward. It needs log.mu.
func (w *watch) hasten() {
	awaited, stop := context.WithTimeout(context.Background(), reportPatience)
	w.reported, w.noteReport = awaited.Done(), stop
	if w.again = !w.timer.Stop(); !w.again {
		w.schedule(0)
	}
}
