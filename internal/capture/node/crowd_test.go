package node_test

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
)

func allocatedBy(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestAClaimCostsNoMoreInACrowdedRoom(t *testing.T) {
	withCluster(t, 1, func(r *rig) {
		claims := make([]protocol.LogClaim, 3000)
		for i := range claims {
			claims[i] = protocol.LogClaim{Log: protocol.LogID{Room: "r", Replica: fmt.Sprint(i)}, Claim: protocol.Claim{Epoch: 1}}
		}
		bytes := allocatedBy(func() { Must(protocol.PutClaims.Call(r.soon(), r.reader.Wire().Peer("n0"), claims)) })
		Equal(t, fmt.Sprint(bytes, " bytes are under 30 KB a claim"), bytes < uint64(len(claims))*30<<10, true)
	})
}

func TestARoundHoldsOnePageOfAPeersRoomsAtATime(t *testing.T) {
	withCluster(t, 2, func(r *rig) {
		const pages, rooms = 3, 20_000
		r.kill("n1")
		claims := make([]protocol.LogClaim, rooms)
		for i := range claims {
			claims[i] = protocol.LogClaim{Log: protocol.LogID{Room: fmt.Sprint(i), Replica: "a"}, Claim: protocol.Claim{Epoch: 1, Closed: true}}
		}
		for batch := range slices.Chunk(claims, protocol.MaxBatch) {
			Must(protocol.PutClaims.Call(r.soon(), r.reader.Wire().Peer("n0"), batch))
		}
		r.kill("n0")
		r.start("n0")
		var pagesAtFirstWrite atomic.Uint64
		server := r.hosts["n0"].server
		r.hosts["n1"].wrap = func(fs vfs.FS) vfs.FS {
			return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				for _, method := range server.Stats().Methods {
					if method.Name == protocol.Inventory.Name && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.Contains(op.Path, "wal") {
						pagesAtFirstWrite.CompareAndSwap(0, method.Calls)
					}
				}
				return nil
			}))
		}
		r.start("n1")
		r.awaitReady("n1")
		Equal(t, fmt.Sprint("pages of ", pages, " that it had asked for"), pagesAtFirstWrite.Load(), uint64(1))
		copied := 0
		for _, err := range r.hosts["n1"].node.Store().Rooms("") {
			Check(err)
			copied++
		}
		Equal(t, "rooms", copied, rooms)
	})
}

func TestEqualLongListsOfMembersShareTheirMemory(t *testing.T) {
	var claim protocol.Claim
	for i := range 1500 {
		claim.Members = append(claim.Members, fmt.Sprintf("%036d", i))
	}
	stored := protocol.EncodeClaim(claim)
	first, second := Must(protocol.DecodeClaim(stored)), Must(protocol.DecodeClaim(stored))
	Equal(t, "members", first.Members, claim.Members)
	Equal(t, "shared", &first.Members[0] == &second.Members[0], true)
}

func TestARoomsListsOfMembersHaveALimit(t *testing.T) {
	withCluster(t, 1, func(r *rig) {
		members := make([]string, 250)
		for i := range members {
			members[i] = fmt.Sprintf("%04000d", i)
		}
		rec := r.recorder("recorder")
		for _, replica := range members[:104] {
			Must(rec.Log("crowded", replica, members...))
		}
		r.flush(rec)
		late := r.recorder("late")
		r.cut("late", "*") // or the refusal may come before the Append, which then returns it
		Check(Must(late.Log("crowded", "late", members...)).Append(&recorder.Event{ID: history.ID{Origin: "a", Seq: 1}}))
		r.heal()
		give(late, "r", 1, 10, "x")
		err := late.Flush(r.soon())
		Equal(t, fmt.Sprint("refused: ", err), err != nil && strings.Contains(err.Error(), "lists of members"), true)
		r.expect("r", "x1-10 live")
		Check(rec.Close(r.soon()))
		for _, log := range Must(r.reader.Head(r.soon(), "crowded")).Logs {
			Equal(t, fmt.Sprintf("%.4s is closed", log.Replica), log.Tail == source.Closed, log.Replica != "late")
			Equal(t, fmt.Sprintf("%.4s is live", log.Replica), log.Tail == source.Live, false)
		}
	})
}

func TestOnlyReadsOfLargeRecordsWaitForAPlace(t *testing.T) {
	withCluster(t, 1, func(r *rig) {
		r.record("small", 1, 3, "x")
		r.record("large", 1, 3, strings.Repeat("x", 1<<20))
		crowded := r.client(r.admin)
		crowded.BoundReads(0)
		for room, waits := range map[string]bool{"small": false, "large": true} {
			ctx, cancel := context.WithTimeout(r.Context(), 5*time.Second)
			_, err := crowded.Read(ctx, room, []source.Range{{Replica: "a", From: 1, To: 3}})
			cancel()
			Equal(t, "a read of room "+room+" waits", err != nil, waits)
		}
	})
}

func TestAFullNodeListsNoClosedLogAsSilent(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		rec := r.recorder("recorder")
		r.save(rec, "r", 1, 10, "x")
		r.awaitWhole()
		r.hosts["n0"].full.Store(true)
		time.Sleep(2 * time.Second)
		Check(rec.Close(r.soon()))
		time.Sleep(30 * time.Second)
		r.expectSilent(0, 0, 0)
	})
}

func TestANewIndexGetsTheMarksOfRoomsWhoseRecordsItHas(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		mark := source.Mark{Key: "k", Version: 1, Value: []byte("swept")}
		Check(r.reader.PutMarks(r.soon(), "r", []source.Mark{mark}))
		time.Sleep(3 * time.Minute)
		r.kill("n0")
		Check(r.hosts["n0"].fs.RemoveAll("data/index"))
		r.start("n0")
		r.awaitWhole()
		Equal(t, "mark", Must(r.hosts["n0"].node.Store().Mark("r", "k")), mark)
	})
}
