package node_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/recorder"
)

// withZones deals six nodes out to so many zones.
func withZones(t *testing.T, zones, copies int, test func(*rig)) {
	withClusterAs(t, 6, func(m *cluster.Map) {
		m.Copies = copies
		for i := range m.Nodes {
			m.Nodes[i].Zone = fmt.Sprint("z", i%zones)
		}
	}, test)
}

// doubledZone returns the two candidates of room r in the zone of its fourth, in the room's order.
func (r *rig) doubledZone() []string {
	order := r.reader.Map().Order(cluster.PartitionOf("r"))
	first := slices.IndexFunc(order, func(n cluster.Node) bool { return n.Zone == order[3].Zone })
	return []string{order[first].Name, order[3].Name}
}

func (r *rig) flushes(rec *recorder.Recorder) bool {
	ctx, cancel := context.WithTimeout(r.Context(), 15*time.Second)
	defer cancel()
	return rec.Flush(ctx) == nil
}

// loseZone takes some nodes' disks at one stroke, and starts all nodes that are down.
func (r *rig) loseZone(zone []string) {
	r.kill(r.names()...)
	for _, name := range zone {
		r.wipe(name)
	}
	r.start(r.without(zone...)...)
	r.awaitWhole()
}

func TestOneZoneSavesNothingAlone(t *testing.T) {
	for name, c := range map[string]struct {
		copies int
		write  func(*recorder.Recorder)
		want   string
	}{
		"records, by a home and a spare": {3, func(rec *recorder.Recorder) { give(rec, "r", 11, 20, "y") }, "x1-10 y11-20 silent"},
		"records, by two homes":          {4, func(rec *recorder.Recorder) { give(rec, "r", 11, 20, "y") }, "x1-10 y11-20 silent"},
		"a close":                        {3, func(rec *recorder.Recorder) { Check(Must(rec.Log("r", "a")).Close()) }, "x1-10 closed"},
	} {
		t.Run(name, func(t *testing.T) {
			withZones(t, 3, c.copies, func(r *rig) {
				rec, zone := r.recorder("recorder"), r.doubledZone()
				r.save(rec, "r", 1, 10, "x")
				r.awaitWhole()
				// The last candidate is in another zone.
				last := r.order("r")[4]
				r.kill(r.without(zone[0], zone[1], last)...)
				r.cut(last, "*")
				c.write(rec)
				Equal(t, "one zone saves", r.flushes(rec), false)
				r.heal()
				Equal(t, "two zones save", r.flushes(rec), true)
				crash(rec)
				r.loseZone(zone)
				r.expect("r", c.want)
			})
		})
	}
}

func TestOneZoneOfTwoSavesAlone(t *testing.T) {
	withZones(t, 2, 3, func(r *rig) {
		rec := r.recorder("recorder")
		r.save(rec, "r", 1, 10, "x")
		r.kill("n0", "n2", "n4")
		give(rec, "r", 11, 20, "y")
		Equal(t, "it saves", r.flushes(rec), true)
	})
}

func TestANewRunBuildsOnlyOnRecordsThatTwoZonesHold(t *testing.T) {
	withZones(t, 3, 3, func(r *rig) {
		first, zone := r.recorder("first"), r.doubledZone()
		r.save(first, "r", 1, 10, "x")
		r.awaitWhole()
		r.cut("first", r.without(zone...)...)
		give(first, "r", 11, 15, "x")
		for r.holds(zone[0], "r") < 15 {
			time.Sleep(time.Millisecond)
		}
		crash(first)
		tail := protocol.Part{Log: logA, Epoch: r.newestEpoch(), From: 11, To: 15}
		Must(protocol.Fetch.Call(r.soon(), r.client(r.hosts[zone[0]].config).Wire().Peer(zone[1]), protocol.FetchRequest{From: zone[0], Parts: []protocol.Part{tail}}))
		Equal(t, "what the spare holds", r.holds(zone[1], "r"), 15)

		// Any two zones make a whole poll, and the other two know nothing of that tail. Without one of them it must be seen.
		homes := r.order("r")[:3]
		r.cut("reader", homes[slices.IndexFunc(homes, func(home string) bool { return home != zone[0] })])
		opening := protocol.Opening{Log: logA, Epoch: protocol.EpochAt(time.Now()), Tag: 1}
		opened := Must(r.client(r.hosts[zone[0]].config).Open(r.soon(), protocol.OpenRequest{Logs: []protocol.Opening{opening}})).Logs[0]
		Equal(t, "what the opening calls saved", int(opened.Tail.Pos), 15)
		r.kill(zone...) // before the cut ends, so that nothing more can leave it
		r.heal()
		r.loseZone(zone)
		r.expect("r", "x1-15 silent")
	})
}

func TestNoCopyIsHandedOffToOneZoneAlone(t *testing.T) {
	for _, state := range []cluster.State{cluster.Active, cluster.Draining, cluster.Leaving} {
		t.Run(string(state), func(t *testing.T) {
			withZones(t, 3, 3, func(r *rig) {
				rec, zone, spare := r.recorder("recorder"), r.doubledZone(), r.order("r")[4]
				r.save(rec, "r", 1, 10, "x")
				r.awaitWhole()
				r.kill(r.without(zone[0], zone[1], spare)...)
				give(rec, "r", 11, 20, "y")
				Check(rec.Close(r.soon()))
				r.edit(membership.SetState(spare, state))
				time.Sleep(time.Minute)
				r.loseZone(zone)
				r.expect("r", "x1-10 y11-20 closed")
			})
		})
	}
}
