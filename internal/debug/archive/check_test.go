package archive

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/frame"
	"example.com/splitpoint/internal/format/source"
)

func smallExport(t testing.TB) []byte {
	src := newRoom(t, 30)
	src.SpanSize = 8
	return Must(os.ReadFile(export(t, ragged{src}, Plan{Marks: []source.Mark{{Key: "k", Value: []byte("v")}}})))
}

func write(t testing.TB, path string, content []byte) {
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
}

func refusalOf(t *testing.T, path string) []source.Missing {
	f := Must(Open(t.Context(), path, nil))
	defer f.Close()
	_, err := f.Head(t.Context(), room)
	return missing(err)
}

// positions lists, one by one, what the ranges hold that are missing for a reason.
func positions(lost []source.Missing, reason source.Reason) (all []source.Range) {
	for _, m := range lost {
		for pos := m.From; pos <= m.To && m.Reason == reason; pos++ {
			all = append(all, source.Range{Replica: m.Replica, From: pos})
		}
	}
	slices.SortFunc(all, func(a, b source.Range) int {
		return cmp.Or(cmp.Compare(a.Replica, b.Replica), cmp.Compare(a.From, b.From))
	})
	return all
}

// heldIn returns the spans of the blocks that have any byte in from-to.
func heldIn(whole []byte, from, to int, reason source.Reason) (held []source.Missing) {
	for found, err := range frame.Scan(bytes.NewReader(whole), int64(len(magic)), int64(len(whole))) {
		Check(err)
		if found.Tag == blockFrame && found.Offset <= int64(to) && int64(from) < found.End() {
			for _, e := range Must(block.Open(found.Payload)).Extents {
				held = append(held, source.Missing{Range: e.Range(), Reason: reason})
			}
		}
	}
	return held
}

func TestEveryFlippedByteIsRefused(t *testing.T) {
	whole, path := smallExport(t), filepath.Join(t.TempDir(), "flipped")
	for i := range whole {
		whole[i] ^= 1 << (i % 8)
		write(t, path, whole)
		whole[i] ^= 1 << (i % 8)
		want := heldIn(whole, i, i, source.Chain)
		if want == nil {
			want = []source.Missing{lacks("a", 1, 30, source.Chain), lacks("b", 1, 30, source.Chain), lacks("c", 1, 30, source.Chain)}
		}
		if got := refusalOf(t, path); !slices.Equal(positions(got, source.Chain), positions(want, source.Chain)) {
			t.Fatalf("byte %d: refusal is %v, want %v", i, got, want)
		}
	}
}

func TestEveryShortenedFileIsRefused(t *testing.T) {
	whole, path := smallExport(t), filepath.Join(t.TempDir(), "shortened")
	planEnd := len(magic) + frame.HeadSize + int(Must(frame.Size(bytes.NewReader(whole), int64(len(magic)))))
	for size := range whole {
		write(t, path, whole[:size])
		got, want := refusalOf(t, path), heldIn(whole, size, len(whole), source.Gap)
		exact := size >= planEnd && want != nil
		want = append(want, lacks("b", 11, 15, source.Gap))
		if got == nil || exact && !slices.Equal(positions(got, source.Gap), positions(want, source.Gap)) {
			t.Fatalf("%d bytes: refusal is %v, want %v", size, got, want)
		}
	}
	write(t, path, append(whole, 0))
	if refusalOf(t, path) == nil {
		t.Error("a lengthened file was not refused")
	}
}

func TestOtherFilesAreAnError(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lines")
	write(t, path, []byte(`{"room":"r1","replica":"b","pos":7}`))
	if _, err := Open(t.Context(), path, nil); err == nil || missing(err) != nil {
		t.Errorf("got %v, want an error that is no refusal", err)
	}
}

func TestDamageAfterOpenIsRefused(t *testing.T) {
	path := export(t, newRoom(t, 30), Plan{})
	f := open(t, path)
	if err := os.Truncate(path, 100); err != nil {
		t.Fatal(err)
	}
	_, err := f.Read(t.Context(), room, []source.Range{{Replica: "a", From: 3, To: 4}})
	if got, want := missing(err), []source.Missing{lacks("a", 1, 30, source.Chain)}; !slices.Equal(got, want) {
		t.Errorf("refusal is %v, want %v", got, want)
	}
}

// FuzzOpen changes a frame's body and mends its checksums, to reach the parsers behind them.
func FuzzOpen(f *testing.F) {
	whole := smallExport(f)
	f.Add(uint(0), []byte{})
	f.Add(uint(len(whole)-200), []byte("9"))
	f.Fuzz(func(t *testing.T, at uint, patch []byte) {
		patched := bytes.Clone(whole)
		copy(patched[at%uint(len(whole)):], patch)
		path := filepath.Join(t.TempDir(), "fuzzed")
		w := &writer{file: Must(os.Create(path)), size: int64(len(magic))}
		defer w.file.Close()
		Must(w.file.Write(patched[:len(magic)]))
		for found, err := range frame.Scan(bytes.NewReader(whole), w.size, int64(len(whole))) {
			Check(err)
			Must(w.put(found.Tag, patched[found.Offset+frame.HeadSize:found.End()]))
		}
		file, err := Open(t.Context(), path, nil)
		if err != nil {
			return
		}
		defer file.Close()
		head, _ := file.Head(t.Context(), room)
		_, _ = file.Mark(t.Context(), room, "k", 0)
		for _, log := range head.Logs {
			_, _ = file.Checkpoint(t.Context(), room, log.Replica, history.MaxPos)
			_, _ = file.SeekTime(t.Context(), room, log.Replica, time.Unix(20, 0))
			_, _ = file.Read(t.Context(), room, []source.Range{{Replica: log.Replica, From: 16, To: log.End}})
		}
	})
}

// Rot on the medium changes none of a file's times, so nothing but its bytes can say that it is sound.
func TestALargeFileIsCheckedAtEveryOpening(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	value := make([]byte, 8<<20)
	var marks []source.Mark
	for i := range 25 {
		marks = append(marks, source.Mark{Key: string(rune('a' + i)), Value: value})
	}
	path := export(t, newRoom(t, 30), Plan{Marks: marks})
	for range 2 {
		var checked atomic.Bool
		Must(Open(t.Context(), path, func(_, _ int64) { checked.Store(true) })).Close()
		Equal(t, "it was checked", checked.Load(), true)
	}
}
