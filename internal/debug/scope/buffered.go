package scope

import (
	"context"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// silenceBuffered takes the vouch from each Buffered log that lacks an event which a peer has applied. Its record may be in the buffer.
func (v *View) silenceBuffered(ctx context.Context, head source.Head) source.Head {
	buffered := func(l source.Log) bool { return l.Buffered && l.Tail == source.Live }
	if !slices.ContainsFunc(head.Logs, buffered) {
		return head
	}
	room := timeline.At(ctx, v.src, v.room, head)
	all, cuts := history.NewCut(room.Origins), map[string]*history.Cut{}
	for _, log := range room.Logs {
		if progress, err := log.ProgressAt(log.End); err == nil {
			all, cuts[log.Replica] = all.Union(progress.Cut), progress.Cut
		}
	}
	head.Logs = slices.Clone(head.Logs)
	for i, log := range head.Logs {
		if cut := cuts[log.Replica]; buffered(log) && (cut == nil || !cut.Contains(all)) {
			head.Logs[i].Tail, head.Logs[i].Running = source.Silent, false
		}
	}
	return head
}
