package folder_test

import (
	"context"
	"fmt"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/folder"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/debug/audit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

// stuck is a folder that takes no records once a context has ended.
type stuck struct {
	*folder.Writer
	takes context.Context
}

func (s stuck) Call(ctx context.Context, method wire.Method, body []byte) ([]byte, error) {
	if method == protocol.Append && s.takes.Err() != nil {
		return nil, s.takes.Err()
	}
	return s.Writer.Call(ctx, method, body)
}

func TestALateTailTakesItsPlaceInAFolder(t *testing.T) {
	for numbered, want := range map[bool][2]string{
		false: {"x1 x2 - y1 y2 closed", "x1 x2 x3 x4 y1 y2 closed"},
		true:  {"x1 x2 - - y1 y2 closed", "x1 x2 x3 x4 y1 y2 closed"},
	} {
		dir, oldSpool, ctx := t.TempDir(), t.TempDir(), t.Context()
		start := func(takes context.Context, spool string) *recorder.Recorder {
			w := Must(folder.OpenWriter(ctx, dir))
			return Must(hook.Open(uplink.Single(w.ID(), stuck{w, takes}), recorder.Options{Spool: spool}))
		}
		give := func(rec *recorder.Recorder, origin string, first uint64, pos history.Pos) {
			for i := range uint64(2) {
				e := &recorder.Event{ID: history.ID{Origin: origin, Seq: first + i}}
				if numbered {
					e.Pos = pos + history.Pos(i)
				}
				Check(Must(rec.Log("r", "a")).Append(e))
			}
		}
		takes, die := context.WithCancel(ctx)
		old := start(takes, oldSpool)
		give(old, "x", 1, 1)
		Check(old.Flush(ctx))
		die()
		give(old, "x", 3, 3)
		hook.Kill(old)

		next := start(ctx, t.TempDir())
		Must(next.Log("r", "a", "a", "b"))
		Check(next.Close(ctx))
		Equal(t, "after a mere opening", describe(t, dir), "x1 x2 silent")
		next = start(ctx, t.TempDir())
		give(next, "y", 1, 5)
		Check(next.Close(ctx))
		Equal(t, "before the tail", describe(t, dir), want[0])
		Check(start(ctx, oldSpool).Close(ctx))
		Equal(t, "after it", describe(t, dir), want[1])
	}
}

// describe lists replica a's events, and checks their chain.
func describe(t *testing.T, dir string) (text string) {
	f := Must(folder.Open(dir))
	log := Must(f.Head(t.Context(), "r")).Logs[0]
	_, flaws, err := audit.Records(t.Context(), f, "r")
	Equal(t, "the flaws", Must(flaws, err), log.Missing)
	for pos := history.Pos(1); pos <= log.End; pos++ {
		word := "- "
		spans, _ := f.Read(t.Context(), "r", []source.Range{{Replica: "a", From: pos, To: pos}})
		for _, s := range spans {
			if s.First() <= pos && pos <= s.Last() {
				word = fmt.Sprintf("%s%d ", s.Records[pos-s.First()].ID.Origin, s.Records[pos-s.First()].ID.Seq)
			}
		}
		text += word
	}
	return text + map[source.Tail]string{source.Silent: "silent", source.Closed: "closed"}[log.Tail]
}
