package archive

import (
	"context"
	"path/filepath"
	"sync/atomic"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
)

// outrunning is a live log whose retention overtakes any copy that begins at its start.
type outrunning struct {
	*memory.Source
	end atomic.Uint64
}

func (s *outrunning) grow(records uint64) {
	for range records {
		Check(s.Append(room, "a", history.Record{ID: history.ID{Origin: "o", Seq: s.end.Add(1)}, Payload: []byte("1")}))
	}
}

func (s *outrunning) FreshHead(ctx context.Context, room string, _ []string) (source.Head, error) {
	s.grow(6000)
	return s.Head(ctx, room)
}

func (s *outrunning) Read(ctx context.Context, room string, ranges []source.Range) ([]history.Span, error) {
	if log := Must(s.Head(ctx, room)).Logs[0]; ranges[0].From == log.Expired+1 && ranges[0].To == log.End {
		s.grow(32)
		s.Expire(room, "a", log.End+16)
	}
	return s.Source.Read(ctx, room, ranges)
}

func TestAnExportThatRetentionOutrunsCopiesTheNewestRecordsFirst(t *testing.T) {
	src := &outrunning{Source: &memory.Source{Interval: 16}}
	src.grow(1)
	log := Must(Export(t.Context(), filepath.Join(t.TempDir(), "file"), src, Request{Room: room})).Head.Logs[0]
	if len(log.Missing) > 0 || uint64(log.End) != src.end.Load() || log.End-log.Expired < 6000 {
		t.Errorf("the log is %+v", log)
	}
}
