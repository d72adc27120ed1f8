package main

import (
	"fmt"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"example.com/splitpoint/internal/format/field"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/squeeze"
)

// compareCodecs compresses the bodies of a corpus's last packs in other ways.
func compareCodecs(path string) error {
	const sample = 4000
	mapped, err := mapFile(path)
	if err != nil {
		return err
	}
	var packs, bodies [][]byte
	var counts []int
	for corpus := field.NewReader(mapped); len(corpus.Rest()) > 0; {
		_, count, packed := nextPack(&corpus)
		packs, counts = append(packs, packed), append(counts, count)
	}
	var records, plain, outside float64
	for i := max(len(packs)-sample, 0); i < len(packs); i++ {
		in := field.NewReader(packs[i])
		in.Take(17)
		in.Take(16 * in.Count())
		const byZstd = 2
		if in.Byte() != byZstd {
			continue
		}
		body, err := squeeze.Expand(nil, in.Rest()[:len(in.Rest())-4], pack.MaxBytes)
		if err != nil {
			return err
		}
		bodies, records = append(bodies, body), records+float64(counts[i])
		plain, outside = plain+float64(len(body)), outside+float64(len(packs[i])-len(in.Rest()))
	}
	fmt.Printf("a record has %.1f B of body and %.1f B of chain hashes\n", plain/records, outside/records)
	rawLiterals, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithNoEntropyCompression(true))
	expand := func(dst, src []byte) ([]byte, error) { return squeeze.Expand(dst, src, pack.MaxBytes) }
	for _, codec := range []struct {
		name   string
		encode func(dst, src []byte) []byte
		decode func(dst, src []byte) ([]byte, error)
	}{
		{"zstd", squeeze.Append, expand},
		{"zstd, raw literals", func(dst, src []byte) []byte { return rawLiterals.EncodeAll(src, dst) }, expand},
		{"s2", s2.Encode, s2.Decode},
		{"s2, better", s2.EncodeBetter, s2.Decode},
	} {
		encoded, size, buffer, began := make([][]byte, len(bodies)), outside, make([]byte, 0, 64<<20), cpu()
		for i, body := range bodies {
			encoded[i] = append([]byte(nil), codec.encode(buffer, body)...)
			size += float64(len(encoded[i]))
		}
		between := cpu()
		for _, e := range encoded {
			if _, err := codec.decode(buffer, e); err != nil {
				return err
			}
		}
		fmt.Printf("%-20s %.1f B, %.0f ns to compress, %.0f ns to expand\n", codec.name, size/records, float64(between-began)/records, float64(cpu()-between)/records)
	}
	return nil
}
