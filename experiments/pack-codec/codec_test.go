// Package packcodec compares compressors on packs of the benchmark's records.
// See journal/recorder-cost.md.
package packcodec

import (
	"fmt"
	"testing"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/squeeze"
	"example.com/splitpoint/internal/lab/sim"
)

// packs returns the contents of one replica's records, two from each room.
func packs(sizes sim.Sizes, records int) (packs [][]byte) {
	for seed := uint64(0); len(packs) < 4000/records; {
		var body []byte
		for range records / 2 {
			seed++
			room, _ := sim.NewLean(sim.Config{Seed: seed, Replicas: 4, Keys: 200, Sizes: sizes})
			room.Generate(func(replica int, r *history.Record) bool {
				if replica == 0 && r.Pos > 300 && r.Pos <= 302 {
					body = r.AppendContent(body)
				}
				return replica == 0 && r.Pos >= 302
			})
		}
		packs = append(packs, body)
	}
	return packs
}

func BenchmarkCodecs(b *testing.B) {
	whole, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	bare, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithNoEntropyCompression(true), zstd.WithEncoderCRC(false))
	var huffman huff0.Scratch
	unzstd := func(dst, src []byte) { _, _ = squeeze.Expand(dst, src, len(dst)) }
	uns2 := func(dst, src []byte) { _, _ = s2.Decode(dst, src) }
	codecs := []struct {
		name   string
		encode func(dst, src []byte) []byte
		decode func(dst, src []byte)
	}{
		{"zstd-stream", func(dst, src []byte) []byte { return squeeze.Append(dst[:0], src) }, unzstd},
		{"zstd-whole", func(dst, src []byte) []byte { return whole.EncodeAll(src, dst[:0]) }, unzstd},
		{"zstd-no-huffman", func(dst, src []byte) []byte { return bare.EncodeAll(src, dst[:0]) }, unzstd},
		{"s2", s2.Encode, uns2},
		{"s2-better", s2.EncodeBetter, uns2},
		{"s2-huffman", func(dst, src []byte) []byte {
			out, _, _ := huff0.Compress4X(s2.Encode(dst, src), &huffman)
			return out
		}, nil},
	}
	for name, sizes := range map[string]sim.Sizes{"mixed": {Min: 20, Max: 200}, "small": sim.Small} {
		for _, records := range []int{234, 24} {
			bodies, dst := packs(sizes, records), make([]byte, 1<<20)
			for _, c := range codecs {
				b.Run(fmt.Sprint(name, "/", records, "/", c.name), func(b *testing.B) {
					in, out := 0, 0
					for n := 0; b.Loop(); n++ {
						in, out = in+len(bodies[n%len(bodies)]), out+len(c.encode(dst, bodies[n%len(bodies)]))
					}
					all := float64(b.N * records)
					b.ReportMetric(float64(b.Elapsed())/all, "ns/record")
					b.ReportMetric(float64(in)/all, "plain/record")
					b.ReportMetric(float64(out)/all, "packed/record")
				})
				if c.decode == nil {
					continue
				}
				b.Run(fmt.Sprint(name, "/", records, "/un-", c.name), func(b *testing.B) {
					var packed [][]byte
					for _, body := range bodies {
						packed = append(packed, c.encode(nil, body))
					}
					for n := 0; b.Loop(); n++ {
						c.decode(dst, packed[n%len(packed)])
					}
					b.ReportMetric(float64(b.Elapsed())/float64(b.N*records), "ns/record")
				})
			}
		}
	}
}
