package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/cluster/protocol"
)

func keepsake(room string, isCase bool, age time.Duration, value string) protocol.Keepsake {
	id := protocol.KeepsakeID{Room: room, Incident: "i", IsCase: isCase}
	return protocol.KeepsakeLabel{KeepsakeID: id, Found: time.Now().Add(-age).Unix(), Version: 1}.With([]byte(value))
}

func (r *rig) keepCases(life time.Duration) {
	r.edit(func(m *cluster.Map) error { m.KeepCases = life; return nil })
}

// keepIncident saves a room's facts and case, and no record.
func (r *rig) keepIncident(room, facts, itsCase string) {
	r.awaitWhole()
	r.keepCases(time.Hour)
	Check(r.reader.Keep(r.soon(), keepsake(room, true, 0, itsCase)))
	Check(r.reader.Keep(r.soon(), keepsake(room, false, 0, facts)))
}

// expectKept wants each of some nodes to hold a room's facts and case, which want joins with a plus sign.
func (r *rig) expectKept(room, want string, names ...string) {
	r.Helper()
	for _, name := range names {
		value := func(isCase bool) string {
			return string(Must(r.hosts[name].node.Store().Keepsakes().Get(keepsake(room, isCase, 0, "").KeepsakeID)).Value)
		}
		Equal(r.T, "what "+name+" keeps", value(false)+"+"+value(true), want)
	}
}

func TestAKeptIncidentOutlastsAPowerCutAndEveryDiskInTurn(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.keepIncident("r", "facts", "case")
		r.kill(r.names()...)
		r.start(r.names()...)
		r.awaitReady(r.names()...)
		for _, name := range r.names() {
			r.wipe(name)
			r.awaitReady(name)
			r.expectKept("r", "facts+case", name)
		}
	})
}

func TestAnIncidentIsSavedInTwoZonesAndReadWithOneDown(t *testing.T) {
	inZones := func(m *cluster.Map) {
		for i := range m.Nodes {
			m.Nodes[i].Zone = fmt.Sprint("z", i%3)
		}
	}
	withClusterAs(t, 5, inZones, func(r *rig) {
		r.keepIncident("r", "facts", "case")
		r.kill("n1", "n4")
		all, whole := (&client.KeepsakeReader{Client: r.reader}).All(r.soon())
		Equal(t, "listed with a zone down", []any{len(all), whole}, []any{2, true})
		Equal(t, "the case", string(Must(r.reader.Keepsake(r.soon(), all[1].KeepsakeID))), "case")

		r.kill("n2")
		Equal(t, "two nodes of one zone save", r.reader.Keep(r.soon(), keepsake("s", false, 0, "facts")) == nil, false)
		_, whole = r.reader.Keepsakes(r.soon(), "r")
		Equal(t, "one zone's list is whole", whole, false)
	})
}

func TestANewNodeHasTheKeptIncidentsOnceItHasSettled(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.keepIncident("r", "facts", "case")
		var joined string
		r.join(func(n cluster.Node) membership.Edit { joined = n.Name; return membership.Add(n) }, false)
		for ctx := r.soon(); !r.hosts[joined].node.Status().Settled; time.Sleep(time.Millisecond) {
			Check(ctx.Err())
		}
		r.expectKept("r", "facts+case", joined)
	})
}

func TestAnOldDiskBringsBackNoOlderFacts(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.keepIncident("r", "lasts", "case")
		time.Sleep(5 * time.Second)
		image := r.snapshot("n0")
		healed := keepsake("r", false, 0, "healed")
		healed.Version++
		Check(r.reader.Keep(r.soon(), healed))
		r.rollBack("n0", image)
		time.Sleep(10 * time.Second)
		r.expectKept("r", "healed+case", r.names()...)
	})
}

func TestErasureTakesKeptIncidentsOffEveryDisk(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.keepIncident(doomed, secret, markedSecret)
		r.keepIncident("spared", "facts", "case")
		time.Sleep(5 * time.Second)
		r.expectTraces(markedSecret, "n0")
		r.kill("n0")
		r.edit(membership.Erase(doomed))
		Check(r.reader.Keep(r.soon(), keepsake(doomed, true, 0, markedSecret))) // as a sweeper that was proving it would
		r.start("n0")
		r.expectErased()
		r.expectKept("spared", "facts+case", r.names()...)
	})
}

func TestCasesAndFactsEachLapseInTheirTime(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.keepIncident("new", "facts", "case")
		Check(r.reader.Keep(r.soon(), keepsake("old", true, time.Hour-20*time.Second, "case")))
		Check(r.reader.Keep(r.soon(), keepsake("old", false, protocol.FactsLife-50*time.Second, "facts")))
		r.hosts["n0"].leap.Store(int64(2 * protocol.FactsLife)) // one clock drops nothing, even on its own node
		time.Sleep(15 * time.Second)
		r.expectKept("old", "facts+case", r.names()...)
		r.hosts["n0"].leap.Store(0)
		time.Sleep(25 * time.Second)
		r.expectKept("old", "facts+", r.names()...)
		time.Sleep(25 * time.Second)
		r.expectKept("old", "+", r.names()...)
		r.expectKept("new", "facts+case", r.names()...)
	})
}

func TestTurningCasesOffTakesThemOffTheDisks(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.keepIncident("r", "facts", secret)
		time.Sleep(5 * time.Second)
		r.expectTraces(secret, "n0")
		r.keepCases(0)
		Check(r.reader.Keep(r.soon(), keepsake("s", true, 0, secret)))
		time.Sleep(20 * time.Second)
		r.kill(r.names()...)
		r.start(r.names()...)
		r.expectKept("r", "facts+", r.names()...)
		Equal(t, "files with a case", strings.Join(r.traces(secret), " "), "")
	})
}

func TestARoomsKeepsakesComeInPages(t *testing.T) {
	withCluster(t, 1, func(r *rig) {
		r.awaitWhole()
		for i := range 5 {
			large := keepsake("r", false, 0, strings.Repeat("x", 600_000))
			large.Incident = fmt.Sprint(i)
			Check(r.reader.Keep(r.soon(), large))
		}
		all, _ := r.reader.Keepsakes(r.soon(), "r")
		Equal(t, "whole keepsakes", len(slices.DeleteFunc(all, func(k protocol.Keepsake) bool { return !k.IsWhole() })), 5)
	})
}
