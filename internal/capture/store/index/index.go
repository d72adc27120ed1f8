// Package index is a store's ordered keys and values: a Pebble database without a
// log of its own. What it loses in a crash is replayed from the store's.
//
// No other package uses Pebble, and this one keeps its habits from the others. Pebble spins
// or panics on a bad disk (fs.go), carries on after a fatal error (fatal.go), stalls writers with
// no way out (brake.go), takes what space it likes (space.go), reports some damage in words only (damage.go) and misses some (check.go).
package index

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/base/porch"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/capture/store/health"
)

// Folder is the index's name in the store's folder.
const Folder = "index"

const pebbleFormat = pebble.FormatVirtualSSTables

// Options configure an index. All are required.
type Options struct {
	Dir string // the store's folder, in which Folder must exist
	FS  disk.FS
	// PatientFS is FS with reads that are repeated. It decides whether an index that couldn't be read is given up.
	PatientFS disk.FS
	Memory    int64 // the whole store's, of which the index takes a share
	Space     *health.Space
	Logger    *slog.Logger

	manifestBytes int64 // from which Pebble begins a new manifest, if not its default
}

// Index is safe for concurrent use.
type Index struct {
	options  Options
	dir      string
	health   *health.Latch // the store's: any part's failure stops the index's writes, and the other way round
	db       *pebble.DB
	brake    brake
	leeway   int64
	bookings bookings

	opened           atomic.Bool
	closing          chan struct{}
	working          context.Context // ends once it is closing, or the store has failed
	stopWork         context.CancelFunc
	broken           atomic.Pointer[error] // set once Pebble's results can't be trusted
	backgroundErrors atomic.Int64
}

// Open opens an index, which is empty if there was none or it had been condemned.
// After ErrDamaged, the next Open finds it condemned or doubted.
func Open(options Options, latch *health.Latch) (*Index, error) {
	x := &Index{
		options: options, dir: options.FS.PathJoin(options.Dir, Folder), health: latch, closing: make(chan struct{}),
		brake: brake{batch: max(options.Memory/16, 1<<20), turn: wait.NewTurn()}, leeway: leewayOf(options), bookings: bookings{space: options.Space},
	}
	x.working, x.stopWork = context.WithCancel(latch.Context())
	err := x.discardCondemned()
	if err == nil {
		err = x.openPebble()
	}
	if err == nil {
		x.opened.Store(true)
		return x, nil
	}
	err = errors.Join(err, latch.Fatal())
	if errors.Is(err, ErrDamaged) {
		x.Condemn(err)
	}
	if x.stopWork(); x.db != nil {
		_ = x.Close() // the first error says more
	}
	return nil, err
}

func (x *Index) openPebble() error {
	cache := pebble.NewCache(x.options.Memory / 5) // memtables count against it
	defer cache.Unref()
	options := &pebble.Options{
		FS: guardedFS{FS: x.options.FS, index: x}, Cache: cache, Logger: pebbleLogger{x}, DisableWAL: true,
		FormatMajorVersion: pebbleFormat, MaxManifestFileSize: x.options.manifestBytes,
		MaxOpenFiles: min(porch.FileLimit()/8, 1000),
		// Writers hold a room's lock, so they must not be stalled for the sake of compactions. See brake.
		MemTableStopWritesThreshold: 1 << 20, L0StopWritesThreshold: 1 << 20,
		BlockPropertyCollectors: []func() pebble.BlockPropertyCollector{latestSecond.collector, oldestPeriod.collector},
		EventListener: &pebble.EventListener{
			BackgroundError: x.backgroundFailed,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { x.Condemn(info.Details) },
		},
	}
	x.fitToLeeway(options)
	x.bookings.listen(options.EventListener)
	options.Experimental.SpanPolicyFunc = splitTables
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// Most of what passes through the upper levels is hashes and marks, and is soon replaced.
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	options.Levels[len(options.Levels)-1].Compression = func() *sstable.CompressionProfile { return sstable.SnappyCompression }
	// Pebble's note of its options has no checksum, and a flipped bit there would stop every start.
	names, _ := x.options.FS.List(x.dir) // Pebble meets the same error
	for _, name := range names {
		if strings.HasPrefix(name, "OPTIONS-") {
			_ = x.options.FS.Remove(x.options.FS.PathJoin(x.dir, name)) // it writes another
		}
	}
	var err error
	x.db, err = pebble.Open(x.dir, options)
	if fatal := x.health.Fatal(); fatal != nil {
		return fatal
	} else if err != nil {
		return classify(err)
	}
	return x.checkNumbering()
}

// Close drops what hasn't been flushed. It must be called once.
func (x *Index) Close() error {
	close(x.closing)
	x.stopWork()
	return x.db.Close()
}

// Usage is what an index takes, in bytes.
type Usage struct {
	Disk   int64
	Recent int64 // written since it last began a flush of its own accord
}

// Usage returns the current one.
func (x *Index) Usage() Usage {
	return Usage{Disk: int64(x.db.Metrics().DiskSpaceUsage()), Recent: x.brake.written.Load()}
}

// beside returns the path of a file in the store's folder.
func (x *Index) beside(name string) string { return x.options.FS.PathJoin(x.options.Dir, name) }
