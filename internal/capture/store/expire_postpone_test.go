package store

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/disk"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/pack/packtest"
)

// openRenewing opens a store in which a claim of one byte renews its run, after ten times that position, for as long as it stands.
func openRenewing(t *testing.T, fs disk.FS) *Store {
	renewals := func(claim []byte) []Renewal { return []Renewal{{After: 10 * history.Pos(claim[0])}} }
	s := Must(Open(Options{Dir: "data", FS: fs, Memory: 1 << 20, Retention: time.Hour, ClaimRenewals: renewals}))
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func renew(s *Store, l *packtest.Log, after history.Pos) {
	Check(s.Claim([]Claim{{RunID: idOf(l, 1), Value: []byte{byte(after / 10)}}}))
}

// outlive waits until all that is held now has been due.
func outlive() {
	time.Sleep(time.Hour + 3*history.Period(time.Hour))
	synctest.Wait()
}

// firstOnDisk returns the lowest position of a log that any block has, whether or not the index points at it.
func firstOnDisk(s *Store, l *packtest.Log) history.Pos {
	first := l.End() + 1
	for _, f := range s.shelf.list() {
		Must(s.shelf.scan(f.id, 0, f.durable, func(_ location, b Block) error {
			opened := Must(block.Open(b.Data))
			for _, span := range opened.Extents {
				if opened.Room == l.Room && span.Replica == l.Replica {
					first = min(first, span.First)
				}
			}
			return nil
		}))
	}
	return first
}

func TestPostponedBlocksKeepAllThatIsRetainedAndNothingElse(t *testing.T) {
	for seed := range uint64(4) {
		bubble(t, func(t *testing.T) {
			const records = 600
			fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(seed, 0))
			s := openRenewing(t, fs)
			logs := []*packtest.Log{packtest.NewLog("r", "a", 1, records), packtest.NewLog("r", "b", 1, records), packtest.NewLog("r", "c", 1, records)}
			for from := history.Pos(1); from <= records; from += 100 {
				for _, i := range random.Perm(len(logs)) { // the middle comes last, so that a block may have several entries of a run
					put(t, s, logs[i].Run(1, from, from+29), logs[i].Run(1, from+60, from+99))
				}
				if random.IntN(2) == 0 {
					Check(s.Flush(t.Context()))
				}
				for _, l := range logs {
					put(t, s, l.Run(1, from+30, from+59))
				}
			}
			after := []history.Pos{0, 0, records} // c is never renewed
			for range 3 {
				for i, l := range logs[:2] {
					after[i] += 10 * history.Pos(random.IntN(20))
					renew(s, l, after[i])
				}
				outlive()
				if random.IntN(2) == 0 {
					fs = fs.CrashClone(vfs.CrashCloneCfg{})
					Check(s.Close())
					s = openRenewing(t, fs)
				}
				for i, l := range logs {
					h, read := holdingOf(s, l, 1), readable(t, s, l, 1)
					Equal(t, "expired, and first on disk", []history.Pos{h.Expired, firstOnDisk(s, l)}, []history.Pos{after[i], after[i] + 1})
					for pos := after[i] + 1; pos <= records; pos++ {
						Equal(t, "it can be read", read[pos], true)
					}
					last := max(after[i], records/packtest.Interval*packtest.Interval)
					Equal(t, "last checkpoint", Must(s.Checkpoint(idOf(l, 1), records)), l.After[last])
				}
			}
		})
	}
}

func TestAReaderFollowsAnEntryThatExpiryHasCut(t *testing.T) {
	bubble(t, func(t *testing.T) {
		const after = 2*packtest.Interval/10*10 + 10
		s, l := openRenewing(t, vfs.NewMem()), packtest.NewLog("r", "a", 1, 3*packtest.Interval)
		put(t, s, l.Run(1, 1, l.End()))
		Check(s.Flush(t.Context()))
		Check(s.journal.saveRooms())
		id := idOf(l, 1)
		stale := Must(s.current(id, entry{Stretch: Stretch{From: 1, To: l.End()}}))
		renew(s, l, after)
		outlive()
		spans := Must(block.Decode(Must(s.fetch(nil, id, stale)).Data))
		Equal(t, "records", []history.Pos{spans[0].First(), spans[0].Last()}, []history.Pos{after + 1, l.End()})
		Equal(t, "retained checkpoint", Must(s.checkpointIn(nil, id, stale, l.End())), l.After[l.End()])
		Equal(t, "expired checkpoint", Must(s.checkpointIn(nil, id, stale, l.End()-1)), history.Checkpoint{})
	})
}
