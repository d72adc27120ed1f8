// Package squeeze is zstd at its fast levels, for whole buffers.
//
// Its state is shared by the process, so it must hold no channel that was made
// inside a testing/synctest bubble. That is why the decoder is made at start-up,
// and why encoders are used as streams: EncodeAll makes a channel on first use.
package squeeze

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// ErrTooLarge reports data that would expand past the caller's limit.
var ErrTooLarge = errors.New("compressed data is too large")

// Neither constructor can fail with these options.
var (
	decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))
	summing    = sync.Pool{New: func() any { return newEncoder(zstd.SpeedFastest, true) }}
	bare       = sync.Pool{New: func() any { return newEncoder(zstd.SpeedFastest, false) }}
	tight      = sync.Pool{New: func() any { return newEncoder(zstd.SpeedDefault, false) }}
)

func newEncoder(level zstd.EncoderLevel, checksum bool) *zstd.Encoder {
	e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(checksum),
		zstd.WithWindowSize(1<<20), zstd.WithAllLitEntropyCompression(true), zstd.WithZeroFrames(true))
	return e
}

// Append appends plain as one checksummed zstd frame.
func Append(dst, plain []byte) []byte { return appendBy(&summing, dst, plain) }

// AppendBare is Append with no checksum, for a format that has its own.
func AppendBare(dst, plain []byte) []byte { return appendBy(&bare, dst, plain) }

// AppendTight is AppendBare for what is expanded more often than it is made. Its matches are longer, and so fewer.
func AppendTight(dst, plain []byte) []byte { return appendBy(&tight, dst, plain) }

func appendBy(encoders *sync.Pool, dst, plain []byte) []byte {
	out, encoder := bytes.NewBuffer(dst), encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	encoder.ResetContentSize(out, int64(len(plain)))
	_, _ = encoder.Write(plain) // a bytes.Buffer takes everything
	_ = encoder.Close()
	return out.Bytes()
}

// Size returns the size that a frame states, which is zero for some small ones.
func Size(squeezed []byte, limit int) (int, error) {
	var header zstd.Header
	if err := header.Decode(squeezed); err != nil {
		return 0, err
	}
	if header.FrameContentSize > uint64(limit) {
		return 0, ErrTooLarge
	}
	return int(header.FrameContentSize), nil
}

// Expand is the inverse of Append. It uses buffer if that has room.
func Expand(buffer, squeezed []byte, limit int) ([]byte, error) {
	const (
		unstated = 256 // a frame may leave out a size below this
		slack    = 64  // lets the decoder copy in wide steps
	)
	size, err := Size(squeezed, limit)
	if err != nil {
		return nil, err
	}
	plain, err := decoder.DecodeAll(squeezed, slices.Grow(buffer[:0], max(size, unstated)+slack))
	if len(plain) > limit {
		return nil, ErrTooLarge
	}
	return plain, err
}
