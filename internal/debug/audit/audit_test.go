package audit

import (
	"context"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
)

// tampered changes one record's payload, and with mend also its span's chain hash.
type tampered struct {
	source.Source
	pos  history.Pos
	mend bool
}

func (t tampered) Read(ctx context.Context, room string, ranges []source.Range) ([]history.Span, error) {
	spans, err := t.Source.Read(ctx, room, ranges)
	for i := range spans {
		if s := &spans[i]; s.First() <= t.pos && t.pos <= s.Last() {
			s.Records = slices.Clone(s.Records)
			if s.Records[t.pos-s.First()].Payload = []byte("2"); t.mend {
				s.Chain = s.ChainAt(s.Last())
			}
		}
	}
	return spans, err
}

// restored says that a restore of all nodes may have lost a run after each log's end.
type restored struct{ source.Source }

func (r restored) Head(ctx context.Context, room string) (source.Head, error) {
	head, err := r.Source.Head(ctx, room)
	for i, log := range head.Logs {
		head.Logs[i].WrittenOff = []source.WriteOff{{Pos: log.End + 1, Restored: true}}
	}
	return head, err
}

func TestARunThatARestoreOfAllNodesMayHaveLostIsMissing(t *testing.T) {
	var src memory.Source
	if err := src.Append("r", "a", history.Record{Pos: 1, ID: history.ID{Origin: "a", Seq: 1}, Payload: []byte("1")}); err != nil {
		t.Fatal(err)
	}
	want := []source.Missing{{Range: source.Range{Replica: "a", From: 2}, Reason: source.Gap}}
	if sound, flaws, err := Room(t.Context(), restored{&src}, "r"); sound != 1 || !slices.Equal(flaws, want) || err != nil {
		t.Fatalf("%d records, %v, %v", sound, flaws, err)
	}
}

func TestAChangedRecordIsFound(t *testing.T) {
	const end = pageSize + 100
	var src memory.Source
	records := make([]history.Record, end)
	for i := range records {
		records[i] = history.Record{Pos: history.Pos(i + 1), ID: history.ID{Origin: "a", Seq: uint64(i + 1)}, Payload: []byte("1")}
	}
	if err := src.Append("r", "a", records...); err != nil {
		t.Fatal(err)
	}
	if sound, flaws, err := Room(t.Context(), &src, "r"); sound != end || len(flaws) > 0 || err != nil {
		t.Fatalf("a sound room: %d records, %v, %v", sound, flaws, err)
	}
	for _, pos := range []history.Pos{1, 5000, pageSize, end} {
		for _, mend := range []bool{false, true} {
			_, flaws, err := Room(t.Context(), tampered{&src, pos, mend}, "r")
			if err != nil || len(flaws) == 0 || flaws[0].Reason != source.Chain {
				t.Errorf("a change at %d (mended: %t): %v, %v", pos, mend, flaws, err)
			}
		}
	}
}

// expiring lets a log's start go once its head has been read.
type expiring struct {
	*memory.Source
	through history.Pos
}

func (e expiring) Read(ctx context.Context, room string, ranges []source.Range) ([]history.Span, error) {
	e.Expire(room, "a", e.through)
	return tampered{e.Source, pageSize + 3000, false}.Read(ctx, room, ranges)
}

func TestRecordsThatExpireMeanwhileAreNoFlawAndHideNone(t *testing.T) {
	for _, c := range []struct{ end, through history.Pos }{{5000, 2048}, {5000, 5000}, {pageSize + 2000, pageSize + 1024}, {pageSize + 4000, pageSize + 1024}} {
		src := new(memory.Source)
		for pos := history.Pos(1); pos <= c.end; pos++ {
			if err := src.Append("r", "a", history.Record{Pos: pos, ID: history.ID{Origin: "a", Seq: uint64(pos)}, Payload: []byte("1")}); err != nil {
				t.Fatal(err)
			}
		}
		sound, flaws, err := Records(t.Context(), expiring{src, c.through}, "r")
		if isChanged := c.end > pageSize+3000; isChanged && (len(flaws) != 1 || flaws[0].Reason != source.Chain) || !isChanged && (len(flaws) > 0 || sound != uint64(c.end-c.through)) || err != nil {
			t.Errorf("%+v: %d records, %v, %v", c, sound, flaws, err)
		}
	}
}
