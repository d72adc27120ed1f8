package store

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/disk"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/frame"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/pack/packtest"
)

const secretRoom = "the-room-to-erase"

var coldLogs = []*packtest.Log{
	packtest.NewLog("r", "a", 1, 2400), packtest.NewLog("r", "b", 1, 2400),
	packtest.NewLog("q", "a", 2, 120), packtest.NewLog(secretRoom, "a", 3, 240),
}

func (m *merging) turn(ctx context.Context, step func() error) error {
	if !m.idle.Load() {
		<-ctx.Done()
		return ctx.Err()
	}
	return step()
}

func (m *merging) freeingTurn(_ context.Context, _ bool, step func() error) error {
	if m.onlyMerges.Load() {
		return nil
	}
	return step()
}

// merging is a store that merges while it is told that it is idle.
type merging struct {
	*Store
	idle, erased atomic.Bool
	onlyMerges   atomic.Bool // so it gathers nothing on a crowded disk
}

func openMerging(t *testing.T, fs disk.FS, level uint8) *merging {
	return openSpellingAt(t, fs, level, 0)
}

// asAtThePeak is a spelling rate by which every period has come too fast.
const asAtThePeak = 1

func openSpellingAt(t *testing.T, fs disk.FS, level uint8, rate int64) *merging {
	m := new(merging)
	m.Store = Must(Open(Options{
		Dir: "data", FS: fs, Memory: 1 << 20, Retention: time.Hour, Level: level, MergeTurn: m.turn, FreeingTurn: m.freeingTurn, SpellingRate: rate,
		Erased: func(room string) bool { return room == secretRoom && m.erased.Load() },
	}))
	t.Cleanup(func() { _ = m.Close() })
	return m
}

// merge lets the period end, and leaves time for merging it.
func (m *merging) merge() {
	m.idle.Store(true)
	time.Sleep(70 * time.Second)
	synctest.Wait() // for the chores of that moment, which would meet a file that the test is rewriting
	m.idle.Store(false)
}

func blockOf(l *packtest.Log, epoch uint64, from, to history.Pos) Block {
	return Block{Data: Must(block.Append(nil, l.Room, []history.Span{l.Span(epoch, from, to)}))}
}

// scatter stores each of coldLogs in 40 blocks, which take turns.
func (m *merging) scatter(t *testing.T) {
	var blocks []Block
	for n := range history.Pos(40) {
		for _, l := range coldLogs {
			blocks = append(blocks, blockOf(l, 1, n*l.End()/40+1, (n+1)*l.End()/40))
		}
	}
	Check(m.Import(blocks))
	Check(m.Flush(t.Context()))
}

func (m *merging) wantSound(t *testing.T, logs ...*packtest.Log) {
	t.Helper()
	for _, l := range logs {
		wantWhole(t, m.Store, l, 1)
	}
	Equal(t, "damage", m.Stats().DamagedBlocks+Must(m.Scrub(t.Context(), 0)).DamagedBlocks, int64(0))
}

func (m *merging) wantMerged(t *testing.T) {
	t.Helper()
	m.wantSound(t, coldLogs...)
	Equal(t, "a long log's blocks, and a short one's", []int{len(everything(m.Store, coldLogs[0], 1)), len(everything(m.Store, coldLogs[2], 1))}, []int{2, 1})
	Equal(t, "unmerged bytes", m.Stats().UnmergedBytes, int64(0))
	Equal(t, "bytes on the disk", int64(len(shelfBytes(m.options.FS))), m.Stats().BlockBytes)
}

// withNewIndex closes the store, and opens it without its index.
func (m *merging) withNewIndex(t *testing.T) *merging {
	Check(m.Close())
	Check(m.options.FS.RemoveAll("data/index"))
	return openMerging(t, m.options.FS, 1)
}

func shelfBytes(fs disk.FS) (all []byte) {
	for _, name := range Must(fs.List("data/blocks")) {
		file := Must(fs.Open("data/blocks/" + name))
		all = append(all, Must(io.ReadAll(file))...)
		Check(file.Close())
	}
	return all
}

func TestAMergeWaitsForIdleTimeAndSpace(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs := vfs.NewMem()
		m := openMerging(t, fs, 0)
		m.onlyMerges.Store(true)
		m.scatter(t)
		time.Sleep(70*time.Second + time.Minute)
		Equal(t, "files while busy", m.Stats().MergedFiles, int64(0))
		fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: uint64(m.options.Memory + m.Stats().BlockBytes), TotalBytes: 1 << 30})
		time.Sleep(time.Minute)
		m.merge()
		Equal(t, "files with little space", m.Stats().MergedFiles, int64(0))
		fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 29, TotalBytes: 1 << 30})
		time.Sleep(mergeRetry)
		_, cursor, _ := m.Changed(Cursor{})
		m.merge()
		m.wantMerged(t)
		changed, _, _ := m.Changed(cursor)
		Equal(t, "rooms that peers are told of", len(changed), 0)
	})
}

// The twin that doesn't merge gets the same overlapping, late and missing runs, over several periods and small files.
func TestAMergeChangesNoAnswer(t *testing.T) {
	for seed := range uint64(4) {
		bubble(t, func(t *testing.T) {
			m, twin, random := openMerging(t, vfs.NewMem(), 1), openMerging(t, vfs.NewMem(), 1), rand.New(rand.NewPCG(seed, 0))
			m.idle.Store(true)
			m.shelf.fileBytes.Store(4 << 10 << (2 * seed))
			for range 200 {
				l, epoch := coldLogs[random.IntN(len(coldLogs))], 1+random.Uint64N(4)/3
				from := 1 + history.Pos(random.Uint64N(uint64(l.End())))
				b := blockOf(l, epoch, from, min(l.End(), from+history.Pos(random.IntN(150))))
				b.Arrived = time.Now().Add(-time.Duration(random.IntN(2)*random.IntN(200)) * time.Second)
				Check(m.Import([]Block{b}))
				Check(twin.Import([]Block{b}))
				time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond)
			}
			m.merge()
			Equal(t, "unmerged bytes", m.Stats().UnmergedBytes, int64(0))
			wantSameAnswers(t, m.Store, twin.Store)
			wantSameAnswers(t, m.withNewIndex(t).Store, twin.Store)
		})
	}
}

func wantSameAnswers(t *testing.T, got, want *Store) {
	for _, l := range coldLogs {
		for _, epoch := range []uint64{1, 2} {
			Equal(t, "readable", readable(t, got, l, epoch), readable(t, want, l, epoch))
			for pos := history.Pos(1); pos <= l.End(); pos += 97 {
				id, at := idOf(l, epoch), time.Unix(0, l.Records[pos].Time)
				Equal(t, "checkpoint", Must(got.Checkpoint(id, pos)), Must(want.Checkpoint(id, pos)))
				Equal(t, "seek", Must(got.SeekTime(id, 1, l.End(), at)), Must(want.SeekTime(id, 1, l.End(), at)))
			}
		}
	}
}

func TestAMergeKeepsADeclaredGap(t *testing.T) {
	bubble(t, func(t *testing.T) {
		m, l := openMerging(t, vfs.NewMem(), 1), coldLogs[0]
		span := l.Span(1, 101, 110)
		span.Gap, span.Prev, span.Chain = 30, l.After[70].Chain, l.After[70].Chain
		for i := range span.Records {
			span.Chain = new(history.Chainer).NextRecord(span.Chain, &span.Records[i])
		}
		for _, run := range []pack.Run{l.Run(1, 1, 30), l.Run(1, 31, 70), packtest.FromSpan("r", &span)} {
			put(t, m.Store, run)
			Check(m.Flush(t.Context()))
		}
		before := holdingOf(m.Store, l, 1)
		m.merge()
		m = m.withNewIndex(t)
		Equal(t, "blocks", len(everything(m.Store, l, 1)), 1)
		Equal(t, "holding", holdingOf(m.Store, l, 1), before)
	})
}

func TestAMergeKeepsBlocksWhoseChainBreaksAsTheyAre(t *testing.T) {
	bubble(t, func(t *testing.T) {
		m, l := openMerging(t, vfs.NewMem(), 1), coldLogs[0]
		forged := l.Span(1, 11, 20)
		forged.Records = coldLogs[2].Records[11:21]
		Check(m.Import([]Block{blockOf(l, 1, 1, 10), {Data: Must(block.Append(nil, l.Room, []history.Span{forged}))}}))
		before := everything(m.Store, l, 1)
		m.merge()
		Equal(t, "files", m.Stats().MergedFiles, int64(1))
		Equal(t, "blocks", everything(m.Store, l, 1), before)

		late := blockOf(coldLogs[2], 1, 1, coldLogs[2].End()) // enough to have the period merged again
		late.Arrived = before[0].Arrived
		first := m.shelf.list()[0].id
		Check(m.Import([]Block{late}))
		m.merge()
		_, isLeft := m.shelf.lookUp(first)
		Equal(t, "the first file is left", isLeft, false)
		after := everything(m.Store, l, 1)
		Equal(t, "blocks after a second merge", len(after), len(before))
		Equal(t, "their bytes", after, before)
	})
}

func TestLateRecordsDontRewriteAMergedPeriodAndAllExpireOnTime(t *testing.T) {
	bubble(t, func(t *testing.T) {
		m, began, late := openMerging(t, vfs.NewMem(), 1), time.Now(), packtest.NewLog("q", "late", 2, 5)
		m.scatter(t)
		m.merge()
		merged, b := m.shelf.list(), blockOf(late, 1, 1, 5)
		b.Arrived = began
		Check(m.Import([]Block{b}))
		m.merge()
		Equal(t, "the first files", m.shelf.list()[:len(merged)], merged)
		time.Sleep(time.Hour - time.Since(began))
		m.wantMerged(t)
		m.wantSound(t, late)
		time.Sleep(2*time.Minute + 2*expireEvery)
		for _, l := range append([]*packtest.Log{late}, coldLogs...) {
			Equal(t, "expired", holdingOf(m.Store, l, 1).Expired, l.End())
			Equal(t, "floor", Must(m.Checkpoint(idOf(l, 1), l.End())), l.After[l.End()])
		}
		Equal(t, "bytes left", len(shelfBytes(m.options.FS)), 0)
	})
}

func TestAnErasureLeavesNoNameInAMergedFile(t *testing.T) {
	for name, erase := range map[string]func(*testing.T, *merging){
		"by a purge": func(t *testing.T, m *merging) { Check(m.Purge(t.Context(), 0)) },
		"by a scrub": func(t *testing.T, m *merging) { Must(m.Scrub(t.Context(), 0)) },
	} {
		bubble(t, func(t *testing.T) {
			m := openMerging(t, vfs.NewMem(), 1)
			m.scatter(t)
			m.merge()
			m.erased.Store(true)
			erase(t, m)
			Equal(t, "the name is left "+name, bytes.Contains(shelfBytes(m.options.FS), []byte(secretRoom)), false)
			for _, f := range m.shelf.list() {
				_, whole := m.shelf.labels(f.id)
				Equal(t, "the other labels are of use", whole, true)
			}
			m.withNewIndex(t).wantSound(t, coldLogs[:3]...)
		})
	}
}

func TestANewIndexReadsTheBlocksOfAFileWhoseLabelsHaveRotted(t *testing.T) {
	for _, fromEnd := range []int{1, frame.HeadSize + 1} {
		bubble(t, func(t *testing.T) {
			m := openMerging(t, vfs.NewMem(), 1)
			m.scatter(t)
			m.merge()
			rewrite(m.options.FS, "data/blocks", "", func(b []byte) []byte { b[len(b)-fromEnd] ^= 1; return b })
			m.withNewIndex(t).wantSound(t, coldLogs...)
		})
	}
}

func TestRotInAMergedFileIsMendedAlsoForANewIndex(t *testing.T) {
	for _, mergesAgain := range []bool{false, true} {
		bubble(t, func(t *testing.T) {
			m, l := openMerging(t, vfs.NewMem(), 1), coldLogs[2]
			m.scatter(t)
			m.merge()
			copies := everything(m.Store, l, 1)
			rewrite(m.options.FS, "data/blocks", "", func(b []byte) []byte { b[100] ^= 1; return b })
			Must(m.Scrub(t.Context(), 0))
			Equal(t, "damaged", holdingOf(m.Store, l, 1).Damaged, history.Between(1, l.End()))
			Check(m.Import(copies))
			if mergesAgain {
				m.merge()
			}
			m.withNewIndex(t).wantSound(t, coldLogs...)
		})
	}
}

func TestAMergeLeavesARottenSourceToBePutRight(t *testing.T) {
	bubble(t, func(t *testing.T) {
		m := openMerging(t, vfs.NewMem(), 1)
		m.scatter(t)
		sound := rewrite(m.options.FS, "data/blocks", "", flip(0.5))
		m.merge()
		rewrite(m.options.FS, "data/blocks", "", func([]byte) []byte { return sound })
		time.Sleep(mergeRetry)
		m.merge()
		m.wantMerged(t)
	})
}

func FuzzDecodeLabel(f *testing.F) {
	b := blockOf(coldLogs[0], 1, 1, 100)
	b.Opened = Must(block.Open(b.Data))
	f.Add(encodeLabel(b), uint64(0))
	f.Fuzz(func(t *testing.T, payload []byte, tag uint64) {
		const offset = 1 << 20
		got, _, ok := decodeLabel(fileID{}, frame.Frame{Offset: offset, Tag: tag, Payload: payload})
		if ok && (got.at.offset < 0 || got.at.offset+int64(got.at.size) > offset) {
			t.Fatalf("a label points at %+v", got.at)
		}
	})
}
