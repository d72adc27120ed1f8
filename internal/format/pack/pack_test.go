package pack_test

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/pack/packtest"
)

var logs = []*packtest.Log{packtest.NewLog("r", "a", 1, 5000), packtest.NewLog("", "b/é", 2, 2)}

func TestRoundTrip(t *testing.T) {
	var builder pack.Builder
	var decoder pack.Decoder
	for from, finish := range map[history.Pos]func([]byte) []byte{1: builder.Finish, 4999: builder.Finish, 450: builder.FinishPlain} {
		sent := []pack.Run{logs[0].Run(7, from, 5000), logs[1].Run(1<<63, 2, 2)}
		builder.Add(&sent[0])
		builder.Add(&sent[1])
		runs, err := decoder.Decode(finish(nil))
		if err != nil || len(runs) != len(sent) {
			t.Fatal(len(runs), err)
		}
		for i, run := range runs {
			part := run.Slice((run.First+run.Last())/2, run.Last())
			for _, r := range []pack.Run{run, part} {
				span, err := r.Span()
				if err = errors.Join(err, logs[i].Check(&span)); err != nil || r.Room != sent[i].Room || r.Epoch != sent[i].Epoch {
					t.Fatal(r.Room, r.Epoch, err)
				}
				if want := logs[i].Span(0, r.First, r.Last()).Checkpoints; !reflect.DeepEqual(span.Checkpoints, want) {
					t.Fatalf("checkpoints %v, want %v", span.Checkpoints, want)
				}
			}
		}
	}
}

func TestBadRunsAreRefused(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*pack.Run)
		want  error
	}{
		"other content":      {func(r *pack.Run) { r.Contents[0] = r.Contents[1] }, pack.ErrChain},
		"other room":         {func(r *pack.Run) { r.Room = "q" }, pack.ErrChain},
		"wrong end":          {func(r *pack.Run) { r.Chain[0]++ }, pack.ErrChain},
		"wrong checkpoint":   {func(r *pack.Run) { r.Checkpoints[0].Chain[0]++ }, pack.ErrChain},
		"checkpoint outside": {func(r *pack.Run) { r.Checkpoints[0].Pos = 71 }, pack.ErrMalformed},
		"no record":          {func(r *pack.Run) { r.Contents = nil }, pack.ErrMalformed},
		"not a record":       {func(r *pack.Run) { r.Contents[0] = []byte{0} }, pack.ErrMalformed},
		"gap before 1":       {func(r *pack.Run) { r.Gap = 1 }, pack.ErrMalformed},
		"past the last":      {func(r *pack.Run) { r.First = history.MaxPos }, pack.ErrMalformed},
		"long name":          {func(r *pack.Run) { r.Replica = strings.Repeat("x", history.MaxNameBytes+1) }, pack.ErrMalformed},
	} {
		run := logs[0].Run(1, 1, 70)
		c.spoil(&run)
		if _, err := new(pack.Decoder).Decode(packtest.Pack(run)); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestNoFlippedOrMissingByteChangesARun(t *testing.T) {
	packed := packtest.Pack(logs[0].Run(1, 60, 66))
	want, _ := new(pack.Decoder).Decode(packed)
	for at := range packed {
		flipped := slices.Clone(packed)
		flipped[at] ^= 1
		for _, spoiled := range [][]byte{flipped, packed[:at]} {
			if runs, err := new(pack.Decoder).Decode(spoiled); err == nil && !reflect.DeepEqual(runs, want) {
				t.Fatalf("damage at byte %d went unnoticed", at)
			}
		}
	}
}

func withChecksum(b []byte) []byte {
	return binary.LittleEndian.AppendUint32(slices.Clip(b), crc32.Checksum(b, crc32.MakeTable(crc32.Castagnoli)))
}

func TestAMemoChangesNoAnswer(t *testing.T) {
	twin := packtest.NewLog("r", "b", 1, 5000) // the same events, and some of the same bodies
	remembering := pack.Decoder{Memo: pack.NewMemo(1 << 20)}
	for _, l := range []*packtest.Log{logs[0], twin, logs[0]} {
		packed := packtest.Pack(l.Run(1, 1, 5000))
		want, _ := new(pack.Decoder).Decode(packed)
		if got, err := remembering.Decode(packed); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("replica %s: the runs differ, or %v", l.Replica, err)
		}
	}
	forged := logs[0].Run(1, 1, 70)
	forged.Contents[0] = forged.Contents[1]
	if _, err := remembering.Decode(packtest.Pack(forged)); !errors.Is(err, pack.ErrChain) {
		t.Errorf("a known body in the wrong place gave %v", err)
	}

	// A body that needs a time must not pass without one because it is known.
	content := (&history.Record{ID: history.ID{Seq: 1}}).AppendContent(nil)
	body, _ := history.SplitContent(content)
	for i, want := range []error{nil, pack.ErrMalformed} {
		run := pack.Run{Room: "r", Replica: "a", First: 1, Prev: logs[0].After[0].Chain, Contents: [][]byte{content, body}[i : i+1]}
		run.Chain = new(history.Chainer).Next(run.Prev, 1, run.Contents[0])
		if _, err := remembering.Decode(packtest.Pack(run)); !errors.Is(err, want) {
			t.Errorf("content %d gave %v, want %v", i, err, want)
		}
	}
}

// FuzzPack gets past the checksum, which would stop nearly all of a fuzzer's input.
func FuzzPack(f *testing.F) {
	var builder pack.Builder
	for _, finish := range []func([]byte) []byte{builder.Finish, builder.FinishPlain} {
		run := logs[0].Run(1, 63, 65)
		builder.Add(&run)
		packed := finish(nil)
		f.Add(packed[:len(packed)-4])
	}
	decoder := pack.Decoder{Memo: pack.NewMemo(1 << 10)}
	f.Fuzz(func(t *testing.T, packed []byte) {
		runs, _ := decoder.Decode(withChecksum(packed))
		for _, run := range runs {
			if _, err := run.Span(); err != nil {
				t.Fatal(err)
			}
		}
	})
}
