package archive

import (
	"context"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/source"
)

var (
	benchBlocks  = flag.Int("blocks", 2000, "blocks in the benchmark's file")
	payloadBytes = flag.Int("payload", 512, "random bytes in each of a block's 256 events")
)

const eventsPerBlock = 256

// noise makes up blocks on demand. Their chain hashes link, but are not real.
type noise struct{ source.Source }

func (noise) Blocks(_ context.Context, room string, r source.Range) ([][]byte, error) {
	payloads, records := make([]byte, eventsPerBlock**payloadBytes), make([]history.Record, eventsPerBlock)
	Must(rand.NewChaCha8([32]byte{}).Read(payloads))
	for i := range records {
		pos := r.From + history.Pos(i)
		records[i] = history.Record{Pos: pos, ID: history.ID{Origin: "o", Seq: uint64(pos)}, Payload: payloads[i**payloadBytes:][:*payloadBytes]}
	}
	var spans []history.Span
	for _, replica := range replicas {
		chain := history.ChainStart(room, replica)
		spans = append(spans, history.Span{Replica: replica, Prev: chain, Chain: chain, Records: records})
	}
	encoded, err := block.Append(nil, room, spans)
	return [][]byte{encoded}, err
}

func BenchmarkFile(b *testing.B) {
	b.Setenv("HOME", b.TempDir())
	b.Setenv("XDG_CACHE_HOME", b.TempDir())
	plan, path := Plan{Room: room}, filepath.Join(b.TempDir(), "noise")
	for _, replica := range replicas {
		plan.Head.Logs = append(plan.Head.Logs, source.Log{Replica: replica, End: history.Pos(*benchBlocks * eventsPerBlock), Tail: source.Closed})
	}
	size := Must(Write(b.Context(), path, noise{}, plan)).Bytes
	f := open(b, path)
	b.Run("export", func(b *testing.B) {
		b.SetBytes(size)
		for b.Loop() {
			Must(0, os.Remove(export(b, f, Plan{})))
		}
	})
	b.Run("check", func(b *testing.B) {
		b.SetBytes(size)
		for b.Loop() {
			Must(0, f.frames.check(b.Context(), f.manifest.Stripes, nil))
		}
	})
	b.Run("open", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			Must(Open(b.Context(), path, nil)).Close()
		}
	})
}
