package sweep

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/format/source"
)

// forgetExpired deletes the marks of rooms that have had an incident, once their logs have ended and
// wholly expired. Marks hold the keys, payloads and values of a room's splits, and nodes never expire them.
func (a *Archivist) forgetExpired(ctx context.Context) {
	// The first round is early, or a sweeper that is often restarted would never get to one.
	for rest := min(time.Minute, a.sweeper.shareOfRetention()); wait.For(ctx, rest) == nil; rest = min(time.Hour, a.sweeper.shareOfRetention()) {
		reader := client.KeepsakeReader{Client: a.nodes}
		keepsakes, _ := reader.All(ctx) // the next round gets those that it missed
		for room := range partition(keepsakes, func(k protocol.Keepsake) string { return k.Room }) {
			err := a.forgetIfExpired(ctx, room)
			if ctx.Err() != nil {
				return
			}
			if err != nil {
				a.warnings.Do(func() { a.sweeper.options.Log.Warn("can't expire a room's marks yet", "room", room, "error", err) })
			}
		}
	}
}

func (a *Archivist) forgetIfExpired(ctx context.Context, room string) error {
	if !a.sweeper.owns(room) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	head, err := a.nodes.Head(ctx, room)
	switch {
	case errors.Is(err, source.ErrNoRoom), errors.Is(err, source.ErrErased):
		return nil
	case err != nil, slices.ContainsFunc(head.Logs, needsMarks):
		return err
	}
	return marks.Delete(ctx, a.nodes, a.nodes, room)
}

// needsMarks is true of an open log with no records too, since only the marks know whether an expired drift has healed.
func needsMarks(log source.Log) bool {
	hasEnded := log.Tail == source.Closed || log.Tail == source.Sealed
	return !hasEnded || log.End > log.Expired
}

func (s *Sweeper) owns(room string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.owned[cluster.PartitionOf(room)]
}
