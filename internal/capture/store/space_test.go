package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/disk"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack/packtest"
	"example.com/splitpoint/internal/format/source"
)

func bytesUnder(fs disk.FS, name string) (bytes int64) {
	info, err := fs.Stat(name)
	if err != nil { // it has gone meanwhile
		return 0
	} else if !info.IsDir() {
		return info.Size()
	}
	names, _ := fs.List(name)
	for _, child := range names {
		bytes += bytesUnder(fs, path.Join(name, child))
	}
	return bytes
}

// small is a disk of some size, which refuses writes once it is past that.
type small struct {
	disk.FS
	size *atomic.Int64
}

func newSmall(bytes int64) small { return smallOn(vfs.NewMem(), bytes) }

func smallOn(memory *vfs.MemFS, bytes int64) small {
	size := new(atomic.Int64)
	size.Store(bytes)
	return small{errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && bytesUnder(memory, "data") >= size.Load() {
			return syscall.ENOSPC
		}
		return nil
	})), size}
}

func (d small) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: uint64(d.size.Load()), AvailBytes: uint64(max(d.size.Load()-bytesUnder(d.FS, "data"), 0))}, nil
}

// noisy returns a room's first record, which doesn't compress.
func noisy(room int, bytes int) []byte {
	payload := make([]byte, bytes)
	Must(rand.NewChaCha8([32]byte{byte(room), byte(room >> 8)}).Read(payload))
	name := fmt.Sprint("room ", room)
	span := history.Span{Replica: "a", Epoch: 1, Prev: history.ChainStart(name, "a"), Records: []history.Record{{Pos: 1, ID: history.ID{Origin: "a", Seq: 1}, Payload: payload}}}
	span.Chain = new(history.Chainer).NextRecord(span.Prev, &span.Records[0])
	return packtest.Pack(packtest.FromSpan(name, &span))
}

func TestItsOwnWritesNeverFillTheDisk(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s := Must(Open(Options{Dir: "data", FS: newSmall(8 << 20), Memory: 64 << 20, Retention: 20 * time.Second}))
		defer s.Close()
		var senders sync.WaitGroup
		for sender := range 8 {
			senders.Go(func() {
				for room := sender; room < 256; room += 8 {
					for packed := noisy(room, 100<<10); s.Err() == nil; time.Sleep(time.Second) {
						if _, err := s.Append(t.Context(), packed); !errors.Is(err, ErrFull) {
							break
						}
					}
				}
			})
		}
		senders.Wait()
		Equal(t, "failure, and records taken", []any{s.Err(), s.Stats().Records}, []any{nil, int64(256)})
	})
}

func TestAStoreIsMendableJustWhenWritesWorkAgain(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.EROFS, syscall.EIO} {
		bubble(t, func(t *testing.T) {
			var ailing atomic.Bool
			memory, l := vfs.NewMem(), packtest.NewLog("r", "a", 1, 20)
			memory.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 29, TotalBytes: 1 << 30})
			fs := errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpCreate && ailing.Load() {
					return errno
				}
				return nil
			}))
			s := openOn(t, fs)
			put(t, s, l.Run(1, 1, 10))
			ailing.Store(true)
			Equal(t, "failed", errors.Is(s.Flush(t.Context()), errno), true)
			Equal(t, fmt.Sprint("mendable while it has ", errno), s.Mendable(), false)
			Equal(t, "it serves reads", readable(t, s, l, 1)[10], true)
			ailing.Store(false)
			Equal(t, fmt.Sprint("mendable after ", errno), s.Mendable(), errno != syscall.EIO)
			_ = s.Close()
			s = openOn(t, fs)
			put(t, s, l.Run(1, 11, 20))
			wantWhole(t, s, l, 1)
		})
	}
}

func TestAStoreOpensOnAFullDiskWithNoIndex(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs, l := newSmall(1<<30), packtest.NewLog("r", "a", 1, 10)
		s := openOn(t, fs)
		put(t, s, l.Run(1, 1, 10))
		Check(errors.Join(s.Close(), fs.RemoveAll("data/index")))
		for _, size := range []int64{0, 1 << 30} {
			fs.size.Store(size)
			s = openOn(t, fs)
			wantWhole(t, s, l, 1)
			Equal(t, "full", errors.Is(s.Err(), ErrFull), size == 0)
			_ = s.Close()
		}
	})
}

func TestAWriteThatWaitsForAFlushEndsWhenThatFails(t *testing.T) {
	bubble(t, func(t *testing.T) {
		var slow atomic.Bool
		s := openOn(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") && slow.Load() {
				time.Sleep(10 * time.Second)
				return syscall.ENOSPC
			}
			return nil
		})))
		slow.Store(true)
		ended := make(chan error, 1)
		go func() {
			for i := 0; ; i++ {
				if err := s.PutMarks("r", []source.Mark{{Key: fmt.Sprint(i), Version: 1, Value: make([]byte, 64<<10)}}); err != nil {
					ended <- err
					return
				}
			}
		}()
		select {
		case err := <-ended:
			Equal(t, "full", errors.Is(err, ErrFull), true)
		case <-time.After(time.Hour):
			panic("the write hangs, and so would Close")
		}
	})
}

func TestAShorterRetentionHoldsForTheOpenPeriodToo(t *testing.T) {
	for _, full := range []bool{false, true} {
		bubble(t, func(t *testing.T) {
			fs, l := vfs.NewMem(), packtest.NewLog("r", "a", 1, 200)
			s := Must(Open(Options{Dir: "data", FS: fs, Memory: 1 << 20, Retention: 30 * 24 * time.Hour}))
			defer s.Close()
			time.Sleep(time.Until(time.Unix(s.shelf.periodOf(s.Now()), 0))) // so that all lie in one file
			put(t, s, l.Run(1, 1, 100))
			time.Sleep(time.Hour)
			put(t, s, l.Run(1, 101, 200))
			Must(s.Append(t.Context(), noisy(0, 1<<20)))
			Check(s.Flush(t.Context()))
			if full {
				fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 100 << 10, TotalBytes: 1 << 30})
				time.Sleep(2 * time.Second)
			}
			s.SetRetention(10 * time.Minute)
			time.Sleep(time.Minute)
			if !full {
				Equal(t, "expired at once", holdingOf(s, l, 1).Expired, history.Pos(100))
			}
			time.Sleep(8 * time.Minute)
			Equal(t, "the newer records are kept", readable(t, s, l, 1)[101], true)
			time.Sleep(4 * time.Minute)
			Equal(t, "expired, damaged and on the disk", []any{holdingOf(s, l, 1).Expired, s.Stats().DamagedBlocks, bytesUnder(fs, "data/blocks")}, []any{l.End(), int64(0), int64(0)})
		})
	}
}
