package node_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/pack/packtest"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

// In these tests each of give's records rests on the one before, with no checkpoint before position 1,024.

// tapped is a recorder's way to the nodes. It notes the runs that pass, and may spoil their packs.
type tapped struct {
	uplink.Destination
	mu    sync.Mutex
	runs  []tappedRun
	spoil func(packed []byte) []byte // or nil
	lost  string                     // the node whose packs don't arrive, if any
}

type tappedRun struct {
	node         string
	first        history.Pos
	short, rests bool
}

func (t *tapped) Call(ctx context.Context, node string, method wire.Method, body []byte) ([]byte, error) {
	if method == protocol.Append && !protocol.HasRiders(body) {
		t.mu.Lock()
		runs, _ := new(pack.Decoder).Decode(body)
		for _, run := range runs {
			t.runs = append(t.runs, tappedRun{node, run.First, run.Short, run.Rests()})
		}
		if t.spoil != nil && len(runs) > 0 && runs[0].Short {
			body = t.spoil(body)
		}
		isLost := node == t.lost
		if t.mu.Unlock(); isLost {
			return nil, wire.ErrUnreachable
		}
	}
	return t.Destination.Call(ctx, node, method, body)
}

// take returns the runs so far.
func (t *tapped) take() (runs []tappedRun) {
	t.mu.Lock()
	defer t.mu.Unlock()
	runs, t.runs = t.runs, nil
	return runs
}

func (t *tapped) spoilWith(spoil func([]byte) []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.spoil = spoil
}

// withhold loses a node's packs while something is done.
func (t *tapped) withhold(node string, do func()) {
	lose := func(node string) {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.lost = node
	}
	lose(node)
	defer lose("")
	do()
	synctest.Wait()
}

func (r *rig) tappedRecorder() (*recorder.Recorder, *tapped) {
	config := Must(r.admin.Authority.Issue("recorder", cluster.RoleRecorder, r.admin.Map))
	tap := &tapped{Destination: uplink.Cluster(config, r.dialer("recorder"))}
	rec := Must(hook.Open(tap, recorder.Options{Spool: r.TempDir()}))
	r.Cleanup(func() { crash(rec) })
	time.Sleep(time.Second) // for its first vouches
	return rec, tap
}

func isWhole(run tappedRun) bool { return !run.short }

// expectRead reads each of some positions of replica a's log, and checks its values.
func (r *rig) expectRead(from, to history.Pos) {
	r.Helper()
	for from <= to {
		spans, err := r.reader.Read(r.soon(), "r", []source.Range{{Replica: "a", From: from, To: to}})
		i := slices.IndexFunc(spans, func(s history.Span) bool { return s.First() <= from && from <= s.Last() })
		if err != nil || i < 0 {
			r.Fatalf("position %d can't be read: %v", from, err)
		}
		for _, record := range spans[i].Records[from-spans[i].First():] {
			c := record.Changes[0]
			Equal(r.T, "values", []string{string(c.Before), string(c.After)}, []string{fmt.Sprint(record.Pos - 1), fmt.Sprint(record.Pos)})
		}
		from = spans[i].Last() + 1
	}
}

func TestRecordsAreShortOnlyFromLevel3(t *testing.T) {
	withClusterAs(t, 3, func(m *cluster.Map) { m.Retention = time.Hour }, func(r *rig) {
		rec, tap := r.tappedRecorder()
		r.save(rec, "r", 1, 10, "x")
		r.awaitWhole() // or its third copy may be the last to leave
		r.save(rec, "r", 11, 20, "x")
		r.awaitWhole()
		runs := tap.take()
		Equal(t, "whole runs", slices.ContainsFunc(runs, isWhole), false)
		Equal(t, "the last rests on the first", runs[len(runs)-1].rests, true)
		r.expectRead(1, 20)
	})
	withCluster(t, 3, func(r *rig) {
		r.edit(func(m *cluster.Map) error { m.Level = protocol.ShortLevel - 1; return nil })
		rec, tap := r.tappedRecorder()
		r.save(rec, "r", 1, 10, "x")
		Equal(t, "short runs", slices.ContainsFunc(tap.take(), func(run tappedRun) bool { return run.short }), false)
		packed := packtest.PackShort(new(packtest.Sender).Shorten(packtest.NewKeyedLog("q", "a", 1, 5), 1, 1, 5))
		if _, err := tap.Call(r.soon(), "n0", protocol.Append, packed); !errors.Is(err, wire.ErrFailed) || r.holds("n0", "q") > 0 {
			t.Errorf("a short pack gave %v", err)
		}
	})
}

func TestRecordsAfterOneThatARestoreHasLostCanBeRead(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		rec, _ := r.tappedRecorder()
		r.save(rec, "r", 1, 10, "x")
		r.awaitWhole()
		restore := r.putAllBack(false)
		r.save(rec, "r", 11, 11, "x")
		restore()
		r.save(rec, "r", 12, 20, "y")
		r.save(rec, "r", 21, 1100, "y")
		r.expectRead(12, 1100)
	})
}

func TestRecordsThatSparesTakeAfterTwoHomesAreLostCanBeRead(t *testing.T) {
	withCluster(t, 5, func(r *rig) {
		r.retain(24 * time.Hour)
		order := r.order("r")
		rec, _ := r.tappedRecorder()
		r.save(rec, "r", 1, 10, "x")
		r.awaitWhole()
		r.kill(order[2:]...)
		r.save(rec, "r", 11, 11, "x")
		r.kill(order[:2]...)
		r.start(order[2:]...)
		r.save(rec, "r", 12, 20, "y")
		r.save(rec, "r", 21, 1100, "y")
		for _, name := range order[:2] {
			gone, _ := r.reader.Map().Node(name)
			r.edit(membership.RemoveLost(gone))
		}
		r.awaitWhole()
		r.expectRead(12, 1100)
	})
}

func TestRecordsThatWaitedOutTheRetentionCanBeRead(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(2 * time.Minute)
		rec, _ := r.tappedRecorder()
		r.save(rec, "r", 1, 10, "x")
		r.cut("recorder", "*")
		give(rec, "r", 11, 20, "y")
		time.Sleep(6 * time.Minute)
		r.heal()
		r.save(rec, "r", 21, 30, "y")
		r.expectRead(11, 30)
	})
}

func TestAQuietLogCanBeReadThroughAShortenedRetention(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(7 * 24 * time.Hour)
		rec, _ := r.tappedRecorder()
		for n := 1; n <= 14; n++ {
			if n == 7 {
				r.retain(2 * time.Minute)
			}
			r.save(rec, "r", n, n, "x")
			time.Sleep(time.Minute)
			expired := Must(r.reader.Head(r.soon(), "r")).Logs[0].Expired
			if r.expectRead(expired+1, history.Pos(n)); expired == history.Pos(n) || n == 14 && expired < 9 {
				t.Fatalf("%d of %d records have expired", expired, n)
			}
		}
	})
}

// The two acknowledge records that rest on damage which they have yet to find. Only the third has those values, and
// it may lack the new records, so they can be read once repair has brought the two together.
func TestRecordsAfterDamageOnTwoNodesCanBeRead(t *testing.T) {
	for _, thirdMisses := range []bool{false, true} {
		withCluster(t, 3, func(r *rig) {
			r.retain(24 * time.Hour)
			order, missing := r.order("r"), ""
			rec, tap := r.tappedRecorder()
			r.save(rec, "r", 1, 10, "x")
			r.awaitWhole()
			r.rot(order[0])
			r.rot(order[1])
			if thirdMisses {
				missing = order[2]
			}
			tap.withhold(missing, func() { r.save(rec, "r", 11, 20, "y") })
			time.Sleep(protocol.MaxLag)
			r.expectRead(1, 20)
		})
	}
}

func TestAPackThatIsSpoiltInTheRecordersMemoryIsSentAgain(t *testing.T) {
	for name, spoil := range map[string]func([]byte) []byte{
		"before it is built": func(packed []byte) []byte {
			run := Must(new(pack.Decoder).Decode(packed))[0]
			n := len(run.Contents) - 1 // a pack may leave before the last event is given
			last, itsValue := run.Contents[n], fmt.Append(nil, run.First+history.Pos(n))
			last[bytes.LastIndex(last, itsValue)] ^= 1
			return packtest.PackShort(run)
		},
		"after it is built": spoilFirstPack(func(packed []byte) { packed[len(packed)-6] ^= 1 }),
		"in its version":    spoilFirstPack(func(packed []byte) { packed[0] = 0x33 }),
	} {
		withCluster(t, 3, func(r *rig) {
			r.retain(time.Hour)
			rec, tap := r.tappedRecorder()
			r.save(rec, "r", 1, 10, "x")
			tap.spoilWith(spoil)
			give(rec, "r", 11, 20, "x")
			if err := rec.Flush(r.soon()); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			r.expectRead(1, 20)
		})
	}
}

// spoilFirstPack spoils the first pack each time that it is sent from the same memory, and leaves later packs alone.
// It spoils a copy, since the calls to the other nodes read that memory meanwhile.
func spoilFirstPack(spoil func([]byte)) func([]byte) []byte {
	var first *byte
	return func(packed []byte) []byte {
		if first = cmp.Or(first, &packed[0]); first == &packed[0] {
			packed = bytes.Clone(packed)
			spoil(packed)
		}
		return packed
	}
}

func TestAThirdHomeThatHasMissedRecordsIsSentNoneWhole(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(24 * time.Hour)
		third, others := r.order("r")[2], r.order("r")[:2]
		rec, tap := r.tappedRecorder()
		r.save(rec, "r", 1, 10, "x")
		r.awaitWhole()          // or another home might lack those
		r.cut(third, others...) // so that repair doesn't fill the hole
		tap.withhold(third, func() { r.save(rec, "r", 11, 11, "x") })
		tap.take()
		for n := 12; n <= 40; n++ {
			r.save(rec, "r", n, n, "x")
			time.Sleep(time.Second)
		}
		runs := slices.DeleteFunc(tap.take(), func(run tappedRun) bool { return run.node != others[0] || run.rests })
		if len(runs) != 1 || !runs[0].short || runs[0].first > 25 {
			t.Fatalf("the runs that stand alone are %+v, want one, within seconds", runs)
		}
		Equal(t, "the third home's records", r.holds(third, "r"), 10+41-int(runs[0].first))
	})
}

func TestAHomeThatHasMissedRecordsMakesTheSecondCopy(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(24 * time.Hour)
		order := r.order("r")
		rec, tap := r.tappedRecorder()
		r.save(rec, "r", 1, 10, "x")
		r.awaitWhole()
		epoch := r.newestEpoch()
		r.cut(order[2], order[:2]...)
		tap.withhold(order[2], func() { r.save(rec, "r", 11, 11, "x") })
		r.kill(order[1])
		tap.take()
		for n := 12; n <= 15; n++ {
			r.save(rec, "r", n, n, "y")
		}
		Equal(t, "whole runs", slices.DeleteFunc(tap.take(), func(run tappedRun) bool { return run.short }), []tappedRun{{node: order[2], first: 12}})
		blocks := Must(r.hosts[order[2]].node.Store().Read("r", []store.Want{{Replica: "a", Epoch: epoch, From: 15, To: 15}}, 1<<20))
		spans := Must(block.Decode(blocks[0].Data))
		last := spans[len(spans)-1].Records
		Equal(t, "the value before, from that home alone", string(last[len(last)-1].Changes[0].Before), "14")
	})
}

// After a reconnection a sender's earlier pack may lie in the queue behind its later ones. Here the test holds it back.
func TestPacksThatWaitForTheirSendersLastHoldUpNoOthers(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		connect := func() *wire.Peer {
			return r.client(Must(r.admin.Authority.Issue("recorder", cluster.RoleRecorder, r.admin.Map))).Wire().Peer("n0")
		}
		later := history.Pos(runtime.GOMAXPROCS(0) + 2) // more than the queue has workers
		log, sender, peer := packtest.NewKeyedLog("r", "a", 1, int(later)+1), new(packtest.Sender), connect()
		earliest := Must(r.hosts["n0"].node.Store().Begin(packtest.PackShort(sender.Shorten(log, 1, 1, 1))))
		var calls sync.WaitGroup
		for pos := range later {
			packed := packtest.PackShort(sender.Shorten(log, 1, pos+2, pos+2))
			calls.Go(func() {
				var reply protocol.AppendReply
				body, err := peer.Call(r.Context(), protocol.Append, packed)
				if err = cmp.Or(err, protocol.Decode(body, &reply)); err != nil || len(reply.Unfounded)+len(reply.Refused) > 0 {
					r.Errorf("the pack at %d: %+v, %v", pos+2, reply, err)
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
		_, err := connect().Call(r.soon(), protocol.Append, packtest.Pack(packtest.NewLog("other", "a", 1, 1).Run(1, 1, 1)))
		Must(earliest.Finish())
		calls.Wait()
		Equal(r.T, "another sender's pack", err, nil)
	})
}
