package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
)

const room = "docs/a b"

var replicas = []string{"a", "b", "c"}

// newRoom returns logs of n records, in which b has a gap and c's clock steps back.
func newRoom(t testing.TB, n history.Pos) *memory.Source {
	src := &memory.Source{Interval: 16}
	for _, replica := range replicas {
		for pos := history.Pos(1); pos <= n; pos++ {
			r := history.Record{
				Pos: pos, ID: history.ID{Origin: "o", Seq: uint64(pos)}, Payload: fmt.Appendf(nil, `{"n":%d}`, pos), Time: int64(pos) * 1e9,
				Changes: []history.Change{{Key: "k", Before: fmt.Append(nil, pos-1), After: fmt.Append(nil, pos)}},
			}
			if replica == "c" && pos > n/2 {
				r.Time -= 20e9
			}
			if replica == "b" && pos > n/3 && pos <= n/3+5 {
				continue
			}
			if err := src.Append(room, replica, r); err != nil {
				t.Fatal(err)
			}
		}
	}
	return src
}

// ragged serves small blocks whose edges differ on every call, as a cluster's nodes may.
type ragged struct{ *memory.Source }

func (s ragged) Blocks(ctx context.Context, room string, r source.Range) ([][]byte, error) {
	random := rand.New(rand.NewPCG(uint64(r.From), uint64(r.To)))
	spans, err := s.Read(ctx, room, []source.Range{{Replica: r.Replica, From: r.From, To: r.From}})
	for _, other := range replicas {
		pos := r.From + history.Pos(random.IntN(9))
		if more, err := s.Read(ctx, room, []source.Range{{Replica: other, From: pos, To: pos}}); err == nil && random.IntN(4) > 0 {
			spans = append(spans, more...)
		}
	}
	if err != nil {
		return nil, err
	}
	encoded, err := block.Append(nil, room, spans)
	return [][]byte{encoded}, err
}

func export(t testing.TB, src source.Source, plan Plan) string {
	path := filepath.Join(t.TempDir(), "room.split")
	plan.Room, plan.Head = room, Must(src.Head(t.Context(), room))
	Must(Write(t.Context(), path, src, plan))
	return path
}

func open(t testing.TB, path string) *File {
	f := Must(Open(t.Context(), path, nil))
	t.Cleanup(func() { f.Close() })
	return f
}

func missing(err error) []source.Missing {
	if lack := new(source.MissingError); errors.As(err, &lack) {
		return lack.Missing
	}
	return nil
}

func lacks(replica string, from, to history.Pos, reason source.Reason) source.Missing {
	return source.Missing{Range: source.Range{Replica: replica, From: from, To: to}, Reason: reason}
}

// describeRecord says all that a source knows of one position.
func describeRecord(t *testing.T, src source.Source, replica string, pos history.Pos) string {
	spans, err := src.Read(t.Context(), room, []source.Range{{Replica: replica, From: pos, To: pos}})
	for _, span := range spans {
		if span.Replica == replica && span.First() <= pos && pos <= span.Last() {
			r := span.Records[pos-span.First()]
			return fmt.Sprint(string(r.AppendContent(nil)), r.Time, span.ChainAt(pos), Must(src.Checkpoint(t.Context(), room, replica, pos)))
		}
	}
	return fmt.Sprint(missing(err))
}

func TestFileAnswersAsItsSourceDoes(t *testing.T) {
	const n = 1500 // in spans of 4, several pages of index
	src := newRoom(t, n)
	src.SpanSize = 4
	src.Expire(room, "a", 100)
	src.Lose(room, source.Range{Replica: "c", From: 1002, To: 1005}, source.Chain)
	src.SetMembers(room, "a", "b", "c", "never captured")
	files := map[string]*File{"records": open(t, export(t, src, Plan{})), "blocks": open(t, export(t, ragged{src}, Plan{}))}
	files["another file"] = open(t, export(t, files["blocks"], Plan{}))
	for name, f := range files {
		t.Run(name, func(t *testing.T) {
			want := Must(src.Head(t.Context(), room))
			for i := range want.Logs {
				want.Logs[i].Time = want.Logs[i].Time.UTC()
			}
			if got := Must(f.Head(t.Context(), room)); !reflect.DeepEqual(got, want) {
				t.Fatalf("head is %+v, want %+v", got, want)
			}
			for _, replica := range replicas {
				for pos := history.Pos(1); pos <= n+7; pos += 7 {
					if got, want := describeRecord(t, f, replica, pos), describeRecord(t, src, replica, pos); got != want {
						t.Fatalf("%s:%d is %s, want %s", replica, pos, got, want)
					}
					at := time.Unix(int64(pos), 0)
					if got, want := Must(f.SeekTime(t.Context(), room, replica, at)), Must(src.SeekTime(t.Context(), room, replica, at)); got != want && (want < 1002 || want > 1005) {
						t.Fatalf("%s at second %d is at %d, want %d", replica, pos, got, want)
					}
				}
			}
			if _, err := f.Head(t.Context(), "other"); !errors.Is(err, source.ErrNoRoom) {
				t.Errorf("another room: %v", err)
			}
		})
	}
}

func TestTailsKeepTheirState(t *testing.T) {
	for _, c := range []struct {
		tail, want source.Tail
		to         history.Pos
	}{
		{source.Live, source.Excerpt, history.MaxPos}, {source.Silent, source.Silent, history.MaxPos},
		{source.Closed, source.Closed, history.MaxPos}, {source.Sealed, source.Sealed, history.MaxPos},
		{source.Unreachable, source.Unreachable, history.MaxPos},
		{source.Silent, source.Excerpt, 60}, {source.Closed, source.Closed, 60}, {source.Closed, source.Excerpt, 59},
	} {
		src := newRoom(t, 60)
		src.SetTail(room, "a", c.tail)
		f := open(t, export(t, src, Plan{Ranges: []source.Range{{Replica: "a", From: 1, To: c.to}}}))
		if got := Must(f.Head(t.Context(), room)).Logs[0].Tail; got != c.want {
			t.Errorf("tail %d exported to %d is %d, want %d", c.tail, c.to, got, c.want)
		}
	}
}

func TestSparseRangesStartAtCheckpoints(t *testing.T) {
	src := newRoom(t, 600)
	src.SetMembers(room, replicas...)
	f := open(t, export(t, ragged{src}, Plan{Attachment: []byte("case"), Ranges: []source.Range{
		{Replica: "a", From: 400, To: 410}, {Replica: "a", From: 100, To: 120}, {Replica: "a", From: 122, To: 125},
	}}))
	spans := Must(src.Read(t.Context(), room, []source.Range{{Replica: "a", From: 410, To: 410}}))
	want := source.Head{Members: []string{"a"}, Logs: []source.Log{{
		Replica: "a", Expired: 96, End: 410, Chain: spans[0].ChainAt(410), Time: time.Unix(410, 0).UTC(), Tail: source.Excerpt,
		Missing: []source.Missing{lacks("a", 126, 384, source.Gap)}, Members: []string{"a", "b", "c"},
	}}}
	if got := Must(f.Head(t.Context(), room)); !reflect.DeepEqual(got, want) {
		t.Fatalf("head is %+v, want %+v", got, want)
	}
	for _, pos := range []history.Pos{97, 125, 385, 410} {
		if got, want := describeRecord(t, f, "a", pos), describeRecord(t, src, "a", pos); got != want {
			t.Errorf("position %d is %s, want %s", pos, got, want)
		}
	}
	if got := Must(f.Attachment()); string(got) != "case" {
		t.Errorf("attachment is %q", got)
	}
}

func TestMarks(t *testing.T) {
	var marks []source.Mark
	for i := range 300 {
		marks = append(marks, source.Mark{Key: fmt.Sprint("\xff", i), Version: 7, Value: bytes.Repeat([]byte{byte(i)}, 100)})
	}
	f := open(t, export(t, newRoom(t, 20), Plan{Marks: marks}))
	for _, want := range marks {
		if got := Must(f.Mark(t.Context(), room, want.Key, 7)); !reflect.DeepEqual(got, want) {
			t.Fatalf("mark is %v, want %v", got, want)
		}
	}
	for key, atLeast := range map[string]uint64{"": 0, "\xff10x": 0, "\xff10": 8} {
		if got := Must(f.Mark(t.Context(), room, key, atLeast)); got.Value != nil {
			t.Errorf("mark %q from version %d is %v", key, atLeast, got)
		}
	}
}

// rewritten serves the start of its logs from one history and the rest from another.
type rewritten struct {
	*memory.Source
	later *memory.Source
}

func (s rewritten) Blocks(ctx context.Context, room string, r source.Range) ([][]byte, error) {
	if r.From > 256 {
		return ragged{s.later}.Blocks(ctx, room, r)
	}
	return ragged{s.Source}.Blocks(ctx, room, r)
}

func TestMixedHistoriesAreBroken(t *testing.T) {
	f := open(t, export(t, rewritten{newRoom(t, 300), newRoom(t, 310)}, Plan{Ranges: []source.Range{{Replica: "b", From: 1, To: 300}}}))
	want := []source.Missing{lacks("b", 101, 105, source.Gap), lacks("b", 257, 300, source.Chain)}
	if got := Must(f.Head(t.Context(), room)).Logs[0].Missing; !slices.Equal(got, want) {
		t.Errorf("missing is %v, want %v", got, want)
	}
}

func TestLossFoundDuringExport(t *testing.T) {
	for reason, fails := range map[source.Reason]bool{source.Chain: false, source.Unavailable: true} {
		src, dir := newRoom(t, 100), t.TempDir()
		path := filepath.Join(dir, "out")
		if err := os.WriteFile(path, []byte("old"), 0o644); err != nil {
			t.Fatal(err)
		}
		plan, lost := Plan{Room: room, Head: Must(src.Head(t.Context(), room))}, lacks("c", 40, 49, reason)
		src.Lose(room, lost.Range, reason)
		summary, err := Write(t.Context(), path, src, plan)
		switch {
		case len(Must(os.ReadDir(dir))) != 1:
			t.Errorf("%s: a temporary file was left behind", reason)
		case fails && (missing(err) == nil || string(Must(os.ReadFile(path))) != "old"):
			t.Errorf("%s: want a refusal and the old file, got %v", reason, err)
		case !fails && (err != nil || !slices.Equal(summary.Head.Logs[2].Missing, []source.Missing{lost}) || Must(os.Stat(path)).Mode() != 0o600):
			t.Errorf("%s: want a private file that lacks %v, got %+v, %v", reason, lost, summary, err)
		}
	}
}

func TestLargeRecordsAreSplitAmongBlocks(t *testing.T) {
	src := new(memory.Source)
	for seq := range uint64(5) {
		payload := bytes.Repeat([]byte{'1' + byte(seq)}, contentPerBlock/3)
		if err := src.Append(room, "a", history.Record{ID: history.ID{Origin: "o", Seq: seq + 1}, Payload: payload}); err != nil {
			t.Fatal(err)
		}
	}
	f := open(t, export(t, src, Plan{}))
	var lengths []int
	for next := history.Pos(1); next <= 5; {
		for _, span := range Must(f.Read(t.Context(), room, []source.Range{{Replica: "a", From: next, To: 5}})) {
			lengths, next = append(lengths, len(span.Records)), span.Last()+1
		}
	}
	if want := []int{2, 1, 2}; !slices.Equal(lengths, want) {
		t.Errorf("spans have %v records, want %v", lengths, want)
	}
}

func TestVersion1StillOpens(t *testing.T) {
	f, src := open(t, "testdata/v1.split"), newRoom(t, 90)
	src.Expire(room, "a", 20)
	for _, replica := range replicas {
		for pos := history.Pos(1); pos <= 91; pos++ {
			if got, want := describeRecord(t, f, replica, pos), describeRecord(t, src, replica, pos); got != want {
				t.Fatalf("%s:%d is %s, want %s", replica, pos, got, want)
			}
		}
	}
	if mark := Must(f.Mark(t.Context(), room, "k", 1)); string(mark.Value) != "v" {
		t.Errorf("the mark is %v", mark)
	}
}
