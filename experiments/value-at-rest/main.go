// Command value-at-rest compares package block with the design that lost to it:
// each replica's records stored whole, and left to a compressor. See
// journal/value-at-rest.md.
package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"regexp"
	"runtime"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/field"
	"example.com/splitpoint/internal/lab/sim"
)

type codec struct {
	name   string
	encode func([]history.Span) []byte
	decode func([]byte) []history.Span
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// rows puts the spans' records side by side, so that a compressor finds an
// event's other copies nearby. The spans must be equally long.
func rows(name string, compress, expand func([]byte) []byte) codec {
	var plain, content []byte
	return codec{name, func(spans []history.Span) []byte {
		plain = field.Uints(plain[:0], uint64(len(spans)), uint64(len(spans[0].Records)))
		for _, span := range spans {
			plain = field.Uints(append(append(field.Text(plain, span.Replica), span.Prev[:]...), span.Chain[:]...), uint64(span.First()))
		}
		var last int64
		for i := range spans[0].Records {
			for _, span := range spans {
				r := &span.Records[i]
				content = r.AppendContent(content[:0])
				elapsed := r.Time - last
				if elapsed%1e6 == 0 {
					elapsed = elapsed / 1e6 << 1
				} else {
					elapsed = elapsed<<1 | 1
				}
				plain, last = binary.AppendVarint(field.Text(plain, content), elapsed), r.Time
			}
		}
		return compress(plain)
	}, func(encoded []byte) []history.Span {
		in := field.NewReader(expand(encoded))
		spans, length := make([]history.Span, in.Uint()), int(in.Uint())
		for i := range spans {
			spans[i] = history.Span{Replica: in.View(), Prev: in.Hash(), Chain: in.Hash(), Records: make([]history.Record, length)}
			spans[i].Records[0].Pos = history.Pos(in.Uint())
		}
		parents, changes := make([]history.ID, 3*length*len(spans)), make([]history.Change, 2*length*len(spans))
		var last int64
		for i := range length {
			for _, span := range spans {
				r := &span.Records[i]
				r.Pos, r.Parents, r.Changes = span.First()+history.Pos(i), parents, changes
				must(0, r.ReadContent(in.Bytes()))
				parents, changes = parents[min(len(parents), len(r.Parents)):], changes[min(len(changes), len(r.Changes)):]
				if elapsed := in.Int(); elapsed&1 == 0 {
					last += elapsed >> 1 * 1e6
				} else {
					last += elapsed >> 1
				}
				r.Time = last
			}
		}
		return spans
	}}
}

func rowsByZstd(level zstd.EncoderLevel) codec {
	encoder, decoder := must(zstd.NewWriter(nil, zstd.WithEncoderLevel(level))), must(zstd.NewReader(nil))
	return rows("rows, zstd "+level.String(),
		func(b []byte) []byte { return encoder.EncodeAll(b, nil) }, func(b []byte) []byte { return must(decoder.DecodeAll(b, nil)) })
}

var valueText = regexp.MustCompile(`"value":"[^"]*`)

// scrambled replaces a value's prose with as many random letters, the same for the same prose.
func scrambled(text []byte) []byte {
	return valueText.ReplaceAllFunc(text, func(match []byte) []byte {
		random, out := rand.New(rand.NewPCG(xxh3.Hash(match), 0)), bytes.Clone(match)
		for i := len(`"value":"`); i < len(out); i++ {
			out[i] = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"[random.IntN(64)]
		}
		return out
	})
}

// blocksOf cuts the second half of a room into blocks. A harsh room has random
// values, and times to the nanosecond.
func blocksOf(config sim.Config, events int, harsh bool) (blocks [][]history.Span) {
	const half = 16384
	config.Events = 2 * half
	logs, truth, err := sim.Generate(config)
	must(0, err)
	random := rand.NewChaCha8([32]byte{})
	for from := half; from+events <= 2*half; from += events {
		var spans []history.Span
		for i, log := range logs {
			span := history.Span{Replica: truth.Replicas[i], Records: log[from : from+events]}
			must(random.Read(span.Prev[:]))
			must(random.Read(span.Chain[:]))
			for j := 0; harsh && j < events; j++ {
				r := &span.Records[j]
				r.Payload, r.Time = scrambled(r.Payload), r.Time+int64(random.Uint64()%1e6)
				for k, c := range r.Changes {
					r.Changes[k].Before, r.Changes[k].After = scrambled(c.Before), scrambled(c.After)
				}
			}
			spans = append(spans, span)
		}
		blocks = append(blocks, spans)
	}
	return blocks
}

// fastest is the least time of several runs, since the machine may be shared.
func fastest(run func()) time.Duration {
	least := time.Hour
	for range 9 {
		start := time.Now()
		run()
		least = min(least, time.Since(start))
	}
	return least
}

func measure(c codec, blocks [][]history.Span) string {
	encoded, size, records := make([][]byte, len(blocks)), 0, 0
	encoding := fastest(func() {
		for i, spans := range blocks {
			encoded[i] = c.encode(spans)
		}
	})
	decoding := fastest(func() {
		for _, one := range encoded {
			c.decode(one)
		}
	})
	for i, spans := range blocks {
		size += len(encoded[i])
		for j, span := range c.decode(encoded[i]) {
			records += len(span.Records)
			for k, got := range span.Records {
				if want := spans[j].Records[k]; got.Time != want.Time || !bytes.Equal(got.AppendContent(nil), want.AppendContent(nil)) {
					panic(c.name + " changed a record")
				}
			}
		}
	}
	return fmt.Sprintf("%.1f / %d / %d", float64(size)/float64(records), int(encoding)/records, int(decoding)/records)
}

func main() {
	runtime.GOMAXPROCS(1)
	codecs := []codec{
		rows("rows, s2", func(b []byte) []byte { return s2.Encode(nil, b) }, func(b []byte) []byte { return must(s2.Decode(nil, b)) }),
		rowsByZstd(zstd.SpeedFastest), rowsByZstd(zstd.SpeedDefault),
		{"block", func(s []history.Span) []byte { return must(block.Append(nil, "room-12345", s)) }, func(b []byte) []history.Span { return must(block.Decode(b)) }},
	}
	quiet := sim.Config{Replicas: 4, Origins: 8, Rate: 1}
	busy := sim.Config{Replicas: 4, Origins: 200, Rate: 661, Keys: 10_000}
	mixed := busy
	mixed.Sizes, mixed.Batches = sim.Mixed, 0.1
	fmt.Print("| bytes / encoding ns / decoding ns, a record |")
	for _, c := range codecs {
		fmt.Printf(" %s |", c.name)
	}
	for _, w := range []struct {
		name   string
		config sim.Config
		events int
		harsh  bool
	}{
		{"quiet", quiet, 10, false}, {"quiet", quiet, 25, false}, {"quiet", quiet, 50, false}, {"busy", busy, 2048, false}, {"busy", busy, 8192, false},
		{"quiet, harsh", quiet, 10, true}, {"quiet, harsh", quiet, 25, true}, {"busy, harsh", busy, 2048, true}, {"mixed", mixed, 2048, false},
	} {
		blocks := blocksOf(w.config, w.events, w.harsh)
		fmt.Printf("\n| %s, %d events |", w.name, w.events)
		for _, c := range codecs {
			fmt.Printf(" %s |", measure(c, blocks))
		}
	}
	fmt.Println()
}
