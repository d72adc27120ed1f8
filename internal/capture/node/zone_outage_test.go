package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
)

// withNodesIn has a node for each letter, in the zone of that name.
func withNodesIn(t *testing.T, zones string, copies int, test func(*rig)) {
	withClusterAs(t, len(zones), func(m *cluster.Map) {
		m.Copies = copies
		for i := range m.Nodes {
			m.Nodes[i].Zone = zones[i : i+1]
		}
	}, test)
}

func (r *rig) nodesIn(zone string) []string {
	return cluster.Names(slices.DeleteFunc(slices.Clone(r.reader.Map().Nodes), func(n cluster.Node) bool { return n.Zone != zone }))
}

func (r *rig) freezeAll(names ...string) {
	for _, name := range names {
		r.cut(name, "*")
	}
}

// editAsAdmin is edit that also notes what the change means for the rooms.
func (r *rig) editAsAdmin(edit membership.Edit) {
	before := r.reader.Map()
	r.edit(func(m *cluster.Map) error {
		defer m.Follow(before)
		return edit(m)
	})
}

func (r *rig) countRooms() (count int, _ error) {
	for _, err := range r.reader.Rooms(r.soon()) {
		if err != nil {
			return 0, err
		}
		count++
	}
	return count, nil
}

// takesUnder goes by the fake clock, on which only waiting takes time.
func (r *rig) takesUnder(limit time.Duration, what string, do func()) {
	r.Helper()
	began := time.Now()
	do()
	if took := time.Since(began); took >= limit {
		r.Errorf("%s took %v, want under %v", what, took, limit)
	}
}

func TestNothingWaitsForAZoneThatIsDown(t *testing.T) {
	for _, c := range []struct {
		zones  string
		copies int
	}{{"abc", 3}, {"aabbcc", 3}, {"aabbcc", 4}, {"aaabc", 3}, {"aaabbbccc", 5}} {
		for fault, strike := range map[string]func(*rig, ...string){"dead": (*rig).kill, "frozen": (*rig).freezeAll} {
			t.Run(fmt.Sprint(c, fault), func(t *testing.T) {
				withNodesIn(t, c.zones, c.copies, func(r *rig) {
					strike(r, r.nodesIn("a")...)
					r.useEveryCall()
				})
			})
		}
	}
}

func TestTwoCopiesTakeTwoZonesAndDoWithoutTheThird(t *testing.T) {
	withNodesIn(t, "aabbcc", 2, func(r *rig) {
		r.kill(r.nodesIn("a")...)
		rec := r.recorder("recorder")
		for i := range 8 {
			r.save(rec, fmt.Sprint("r", i), 1, 10, "x")
			r.expect(fmt.Sprint("r", i), "x1-10 live")
		}
		r.kill(r.nodesIn("b")...)
		for i := range 8 {
			give(rec, fmt.Sprint("r", i), 11, 11, "x")
			time.Sleep(3 * time.Second)
			Equal(t, "saved in one zone", int(Must(rec.Log(fmt.Sprint("r", i), "a")).Saved()), 10)
		}
	})
}

func (r *rig) useEveryCall() {
	const rooms = 8
	rec := r.recorder("recorder")
	for i := range rooms {
		room := fmt.Sprint("r", i)
		r.takesUnder(time.Second, "opening and saving", func() { r.save(rec, room, 1, 10, "x") })
		r.takesUnder(time.Second/10, "reading", func() {
			r.expect(room, "x1-10 live")
			Equal(r.T, "the rooms", Must(r.countRooms()), i+1)
			Equal(r.T, "a mark is saved", Must(r.reader.SaveMark(r.soon(), room, source.Mark{Key: "k", Version: 1, Value: []byte("v")})), true)
			Equal(r.T, "the mark", string(Must(r.reader.Mark(r.soon(), room, "k", 0)).Value), "v")
		})
		r.takesUnder(time.Second, "a roll call", func() { Check(r.reader.CallRoll(r.soon(), room)) })
		r.takesUnder(time.Second, "a muster", func() { Check(r.reader.Muster(r.soon(), room, source.Now)) })
	}
	crash(rec)
	r.takesUnder(3*time.Second, "a seal", func() { Must(r.reader.Seal(r.soon(), protocol.LogID{Room: "r0", Replica: "a"})) })
	time.Sleep(20 * time.Second)
	r.takesUnder(2*time.Second, "finding the silent logs", func() {
		Equal(r.T, "the silent logs", len(Must(r.reader.FindGone(r.soon(), 0)).Logs), rooms-1)
	})

	r.editAsAdmin(func(m *cluster.Map) error { m.SealAfter = 30 * time.Second; return nil })
	time.Sleep(time.Minute)
	for i := range rooms {
		r.expect(fmt.Sprint("r", i), "x1-10 sealed")
	}
}

func TestReadersCountZonesOnlyOnceOlderSpillsAreHome(t *testing.T) {
	withZones(t, 3, 3, func(r *rig) {
		r.editAsAdmin(func(m *cluster.Map) error { m.Level = 0; return nil })
		rec, zone := r.recorder("recorder"), r.doubledZone()
		r.save(rec, "r", 1, 10, "x")
		r.awaitWhole()
		for _, party := range append([]string{"recorder"}, zone...) {
			r.cut(party, r.without(zone...)...)
		}
		// Two nodes of one zone get five more, which a recorder of level 0 would call saved.
		give(rec, "r", 11, 15, "x")
		time.Sleep(time.Second)
		crash(rec)
		tail := protocol.Part{Log: logA, Epoch: r.newestEpoch(), From: 11, To: 15}
		Must(protocol.Fetch.Call(r.soon(), r.client(r.hosts[zone[0]].config).Wire().Peer(zone[1]), protocol.FetchRequest{From: zone[0], Parts: []protocol.Part{tail}}))
		time.Sleep(20 * time.Second) // the connections that held records up are gone
		r.freezeAll(zone...)

		refuses := func() {
			r.Helper()
			r.expectOneOf("r", "unavailable", "x1-10 unreachable")
			_, err := r.countRooms()
			Equal(t, "the list of rooms is refused", errors.Is(err, source.ErrUnavailable), true)
		}
		refuses()
		r.editAsAdmin(func(m *cluster.Map) error { m.Level = 1; return nil })
		time.Sleep(10 * time.Second)
		refuses()

		r.heal()
		r.awaitWhole()
		r.kill(zone...)
		r.expect("r", "x1-15 silent")
		Equal(t, "the rooms", Must(r.countRooms()), 1)
	})
}

func TestRoomsAnswerAfterAChangeWhileAZoneIsDown(t *testing.T) {
	for name, change := range map[string]func(r *rig, down, up []string){
		"a node restarts": func(r *rig, _, up []string) {
			r.kill(up[1])
			r.start(up[1])
			r.awaitReady(up[1])
		},
		"a drain is undone": func(r *rig, _, up []string) { r.editAsAdmin(membership.SetState(up[0], cluster.Active)) },
		"one of the zone is removed as lost": func(r *rig, down, _ []string) {
			lost, _ := r.reader.Map().Node(down[0])
			r.editAsAdmin(membership.RemoveLost(lost))
		},
	} {
		t.Run(name, func(t *testing.T) {
			withNodesIn(t, "aaabbcc", 3, func(r *rig) {
				down := r.nodesIn("a")
				up := r.without(down...)
				r.editAsAdmin(membership.SetState(up[0], cluster.Draining))
				r.record("r", 1, 10, "x")
				r.awaitWhole()
				r.kill(down...)
				change(r, down, up)
				r.expect("r", "x1-10 closed")
				Equal(t, "the rooms", Must(r.countRooms()), 1)
				r.save(r.recorder("next"), "r", 11, 20, "y")
				time.Sleep(5 * time.Second)
				r.expect("r", "x1-10 y11-20 live")
				for _, name := range up {
					Equal(t, name+" has settled", r.hosts[name].node.Status().Settled, true)
				}
			})
		})
	}
}

// A reader that hears most of the homes takes them to know of every run.
func TestNoLogOpensPastAZoneThatHasMostOfItsHomes(t *testing.T) {
	withNodesIn(t, "aaabc", 5, func(r *rig) {
		r.record("r", 1, 10, "x")
		r.awaitWhole()
		r.kill(r.nodesIn("a")...)
		rec := r.recorder("next")
		give(rec, "r", 11, 20, "y")
		Equal(t, "it saves", r.flushes(rec), false)
	})
}

func TestTwoSmallZonesWitnessAKillAndExpireRecords(t *testing.T) {
	withNodesIn(t, "aaabc", 3, func(r *rig) {
		r.record("r", 1, 100, "x")
		rec := r.recorder("next")
		time.Sleep(20 * time.Second) // a recorder that is younger needs fewer witnesses
		r.kill(r.nodesIn("a")...)
		crash(rec)
		time.Sleep(20 * time.Second)
		Equal(t, "it counts as killed", Must(r.reader.Absent(r.soon(), 0))[0].HungUp, true)
		time.Sleep(2 * retention)
		r.expect("r", "expired1-100 closed")
	})
}

func TestADrainedNodeHandsOffBesideADeadZoneOnlyToItsOwn(t *testing.T) {
	for _, successorIsUp := range []bool{true, false} {
		withNodesIn(t, "aabbcc", 3, func(r *rig) {
			r.record("r", 1, 10, "x")
			r.awaitWhole()
			homes := r.reader.Map().Homes(cluster.PartitionOf("r"))
			drained, want := homes[0].Name, 10
			if successorIsUp {
				r.kill(r.nodesIn(homes[1].Zone)...)
				want = 0
			} else {
				r.kill(slices.DeleteFunc(r.nodesIn(homes[0].Zone), func(name string) bool { return name == drained })...)
			}
			r.editAsAdmin(membership.SetState(drained, cluster.Draining))
			time.Sleep(time.Minute)
			Equal(t, "records on the drained node", r.holds(drained, "r"), want)
			r.expect("r", "x1-10 closed")
		})
	}
}
