package main

import (
	"cmp"
	"context"
	"encoding/binary"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/format/field"
	"example.com/splitpoint/internal/format/pack"
)

// lsm is Pebble for everything, given every advantage: it keeps no summary of
// what it holds, checks no link between runs, and stores one chain hash a run.
// Keys sort by position before replica, so that the compressor finds an event's
// copies side by side.
type lsm struct {
	db       *pebble.DB
	decoders sync.Pool
}

func openLSM(dir string) (*lsm, error) {
	options := &pebble.Options{
		FormatMajorVersion: pebble.FormatNewest, MemTableSize: 256 << 20, MemTableStopWritesThreshold: 4, LBaseMaxBytes: 1 << 30,
		L0CompactionThreshold: 8, L0StopWritesThreshold: 1000, CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
	}
	options.Levels[0].BlockSize, options.TargetFileSizes[0] = 64<<10, 64<<20
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings {
		return pebble.UniformDBCompressionSettings(sstable.ZstdCompression)
	})
	db, err := pebble.Open(dir, options)
	return &lsm{db: db, decoders: sync.Pool{New: func() any { return new(pack.Decoder) }}}, err
}

func (l *lsm) AppendAfter(_ context.Context, _ <-chan struct{}, packed []byte) ([]store.Refusal, error) {
	decoder := l.decoders.Get().(*pack.Decoder)
	defer l.decoders.Put(decoder)
	runs, err := decoder.Decode(packed)
	if err != nil {
		return nil, err
	}
	batch := l.db.NewBatch()
	defer batch.Close()
	var key, value []byte
	for i := range runs {
		r := &runs[i]
		key = binary.BigEndian.AppendUint64(field.Text(key[:0], r.Room), uint64(r.First))
		key = field.Uints(field.Text(key, r.Replica), r.Epoch)
		value = field.Uints(append(value[:0], r.Chain[:]...), r.Gap, uint64(len(r.Contents)))
		for n, content := range r.Contents {
			value = field.Text(field.Uints(value, uint64(r.Times[n]/1e6)), content)
		}
		for _, c := range r.Checkpoints {
			value, _ = c.AppendBinary(value)
		}
		if err := batch.Set(key, value, nil); err != nil {
			return nil, err
		}
	}
	return nil, batch.Commit(pebble.Sync)
}

// Close flushes, and leaves the compactions that are still owed undone.
func (l *lsm) Close() error { return cmp.Or(l.db.Flush(), l.db.Close()) }
