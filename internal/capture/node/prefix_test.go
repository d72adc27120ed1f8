package node_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/pack"
)

// clientFor has every role that can have a prefix.
func (r *rig) clientFor(prefix cluster.Prefix) *client.Client {
	const roles = cluster.RoleRecorder | cluster.RoleReader | cluster.RoleSweeper
	return r.client(Must(r.admin.Authority.IssueLimited("tenant", roles, cluster.Limits{Prefix: prefix}, r.admin.Map)))
}

func requestsAbout(room string) map[wire.Method][]byte {
	log, id := protocol.LogID{Room: room, Replica: "a"}, protocol.KeepsakeID{Room: room, Incident: "i"}
	parts := []protocol.Part{{Log: protocol.LogID{Room: "b/ours", Replica: "a"}, From: 1, To: 1}, {Log: log, From: 1, To: 1}}
	var packed pack.Builder
	packed.Add(&pack.Run{Room: room, Replica: "z", Epoch: 1, First: 1, Contents: [][]byte{{1}}, Times: []int64{0}, Chains: make([]history.ChainHash, 1)})
	requests := map[wire.Method][]byte{protocol.Append: packed.Finish(nil)}
	for method, request := range map[wire.Method]any{
		protocol.Compare.Method:       protocol.CompareRequest{Log: log, From: 1},
		protocol.Head.Method:          protocol.HeadRequest{Rooms: []string{"b/ours", room}},
		protocol.Read.Method:          parts,
		protocol.ReadShort.Method:     parts,
		protocol.ReadBulk.Method:      parts,
		protocol.SaveForks.Method:     room,
		protocol.Size.Method:          room,
		protocol.Checkpoint.Method:    parts,
		protocol.Seek.Method:          protocol.SeekRequest{Parts: parts},
		protocol.Follow:               []protocol.FollowRequest{{Room: room}},
		protocol.Mark.Method:          protocol.MarkRequest{Room: room, Key: "head"},
		protocol.MarkBatch.Method:     protocol.MarkBatchRequest{Room: room, Keys: []string{"head"}},
		protocol.PutMarks.Method:      protocol.RoomMarks{Room: room},
		protocol.Exporting.Method:     protocol.ExportNotice{Room: room},
		protocol.Keep.Method:          protocol.KeepsakeLabel{KeepsakeID: id}.With([]byte("facts")),
		protocol.GetKeepsake.Method:   id,
		protocol.ListKeepsakes.Method: protocol.KeepsakesRequest{Room: room},
	} {
		requests[method] = protocol.Encode(request)
	}
	return requests
}

func TestACallThatNamesARoomOutsideThePrefixIsDenied(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		node := r.clientFor("b/").Wire().Peer("n0")
		for _, room := range []string{"b/", "b/1", "b", "b0", "B/1", "a/b/"} {
			for method, request := range requestsAbout(room) {
				_, err := node.Call(r.soon(), method, request)
				Equal(r.T, method.Name+" of "+room+" is denied", errors.Is(err, wire.ErrDenied), !strings.HasPrefix(room, "b/"))
			}
		}
	})
}

func TestALogOutsideThePrefixIsRefusedByItself(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		request := protocol.OpenRequest{Session: protocol.Session{1}}
		for i, room := range []string{"a/1", "b/1", "c/1", "b/2"} {
			request.Logs = append(request.Logs, protocol.Opening{Log: protocol.LogID{Room: room, Replica: "a"}, Epoch: protocol.EpochAt(time.Now()), Tag: uint64(i + 1)})
		}
		reply := Must(protocol.Open.Call(r.soon(), r.clientFor("b/").Wire().Peer("n0"), request))
		var closings protocol.DeclareRequest
		for _, opening := range request.Logs {
			closings.Logs = append(closings.Logs, protocol.LogClaim{Log: opening.Log, Claim: protocol.Claim{Epoch: opening.Epoch, Closed: true}})
		}
		declared := Must(protocol.Declare.Call(r.soon(), r.clientFor("b/").Wire().Peer("n0"), closings))
		for i, opening := range request.Logs {
			ours := strings.HasPrefix(opening.Log.Room, "b/")
			Equal(r.T, "refused", reply.Logs[i].Outcome.Refused != "", !ours)
			Equal(r.T, "closed", declared.Logs[i].Done(), ours)
			Equal(r.T, "opened", reply.Logs[i].Epoch == opening.Epoch, ours)
		}
		Equal(r.T, "all rooms", r.roomsSeenBy(r.clientFor("")), []string{"b/1", "b/2"})
	})
}

func (r *rig) roomsSeenBy(c *client.Client) (rooms []string) {
	for room, err := range c.Rooms(r.soon()) {
		Check(err)
		rooms = append(rooms, room)
	}
	return rooms
}

func TestListsOfManyPagesHaveAllOfThePrefixAndNoMore(t *testing.T) {
	withCluster(t, 1, func(r *rig) {
		var all []string
		var logs []protocol.Opening
		for i := range 8300 { // more than a page
			all = append(all, fmt.Sprintf("r%04d", i))
			logs = append(logs, protocol.Opening{Log: protocol.LogID{Room: all[i], Replica: "a"}, Epoch: protocol.EpochAt(time.Now()), Tag: 1})
		}
		for logs := range slices.Chunk(logs, protocol.MaxBatch) {
			Must(protocol.Open.Call(r.soon(), r.clientFor("").Wire().Peer("n0"), protocol.OpenRequest{Session: protocol.Session{1}, Logs: logs}))
		}
		time.Sleep(3 * protocol.MaxLag)
		for prefix, want := range map[cluster.Prefix][]string{"r": all, "r00": all[:100], "r82": all[8200:], "q": nil} {
			tenant := r.clientFor(prefix)
			Equal(r.T, "rooms", r.roomsSeenBy(tenant), want)
			var silent []string
			for after, more := (protocol.SilentLog{}), true; more; {
				page := Must(protocol.SilentLogs.Call(r.soon(), tenant.Wire().Peer("n0"), after))
				for _, after = range page {
					silent = append(silent, after.Log.Room)
				}
				more = len(page) > 0
			}
			Equal(r.T, "silent logs", silent, want)
		}
	})
}

func TestKeptIncidentsOfManyPagesAreThoseOfThePrefix(t *testing.T) {
	withCluster(t, 1, func(r *rig) {
		var ours, listed []string
		for _, prefix := range []string{"a/", "b/", "c/"} {
			for i, kept := 0, 0; kept < 3; i++ {
				room := fmt.Sprintf("%s%05d", prefix, i)
				if protocol.BucketOf(room) != 0 {
					continue
				}
				label := protocol.KeepsakeLabel{KeepsakeID: protocol.KeepsakeID{Room: room, Incident: "i"}, Found: time.Now().Unix(), Version: 1}
				Check(r.clientFor("").Keep(r.soon(), label.With(make([]byte, 600<<10))))
				if kept++; prefix == "b/" {
					ours = append(ours, room)
				}
			}
		}
		keepsakes, whole := (&client.KeepsakeReader{Client: r.clientFor("b/")}).All(r.soon())
		for _, k := range keepsakes {
			listed = append(listed, k.Room)
		}
		Equal(r.T, "listed, and whole", []any{listed, whole}, []any{ours, true})
	})
}

func TestARecorderLeavesTheSpoolsOfOtherPrefixes(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		spool := r.TempDir()
		r.kill(r.names()...)
		dead := r.recorderOn("dead", spool)
		give(dead, "a/1", 1, 10, "x")
		crash(dead)
		r.start(r.names()...)
		r.awaitReady(r.names()...)

		config := r.clientFor("b/").Wire().View().Config()
		tenant := r.recorderWith(config, spool)
		r.save(tenant, "b/1", 1, 10, "y")
		time.Sleep(time.Minute)
		Check(tenant.Close(r.soon()))
		heir := r.recorderOn("heir", spool)
		time.Sleep(time.Minute)
		Check(heir.Close(r.soon()))
		Equal(r.T, "records", []int{r.holds("n0", "a/1"), r.holds("n0", "b/1")}, []int{10, 10})
	})
}

func TestARecorderWithAPrefixSpeaksForNoOtherTenants(t *testing.T) {
	withCluster(t, 1, func(r *rig) {
		vouch := func(prefix cluster.Prefix, request protocol.VouchRequest) error {
			_, err := protocol.Vouch.Call(r.soon(), r.clientFor(prefix).Wire().Peer("n0"), request)
			return err
		}
		theirs := protocol.Session{1}
		Check(vouch("a/", protocol.VouchRequest{Session: theirs}))
		for _, request := range []protocol.VouchRequest{{Session: protocol.Session{2}, Replaces: theirs}, {Session: theirs, Leaving: true}} {
			Equal(t, "denied", errors.Is(vouch("b/", request), wire.ErrDenied), true)
			Check(vouch("a/", request))
		}
	})
}
