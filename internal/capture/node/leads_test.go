package node_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/format/source"
)

// leadWait is the most that a faulty lead may add to a save or a question.
const leadWait = 150 * time.Millisecond

func withBundles(m *cluster.Map) { m.Bundles = true }

func TestFollowersOpenAndCopyNothingWhileAllIsWell(t *testing.T) {
	const rooms, rounds = 12, 100
	for _, size := range []int{3, 6} {
		withClusterAs(t, size, withBundles, func(r *rig) {
			r.awaitWhole()
			rec := r.recorder("recorder")
			for pos := 1; pos <= rounds; pos++ {
				for i := range rooms {
					give(rec, fmt.Sprint("room ", i), pos, pos, "x")
				}
				r.flush(rec)
				room := fmt.Sprint("room ", pos%rooms)
				r.expect(room, fmt.Sprintf("x1-%d live", pos))
				sequels := []source.Sequel{{Replica: "a", Epoch: Must(r.reader.Head(r.soon(), room)).Logs[0].Epoch, From: 1}}
				Must(r.reader.Follow(r.soon(), room, sequels))()
				Equal(t, "records that are followed", len(sequels[0].Records), pos)
				time.Sleep(time.Second)
			}
			Must(rec.Log("room 0", "joins late"))
			Check(rec.Close(r.soon()))
			time.Sleep(25 * time.Second)
			for i := range rooms {
				room := fmt.Sprint("room ", i)
				for _, home := range r.order(room)[:3] {
					Equal(t, "records on a home", r.holds(home, room), rounds)
				}
			}
			var opened, visited, copied int64
			for _, h := range r.hosts {
				stats := h.node.Store().Stats()
				opened, visited = opened+stats.Records, visited+stats.Visited
				copied += int64(h.node.Status().RepairedBytes)
			}
			Equal(t, "records opened, sections visited, and bytes repaired", []int64{opened, visited, copied}, []int64{rooms * rounds, 0, 0})
		})
	}
}

func TestALargeClusterGetsPlainPacks(t *testing.T) {
	withClusterAs(t, 7, withBundles, func(r *rig) {
		r.awaitWhole()
		r.save(r.recorder("recorder"), "r", 1, 10, "x")
		time.Sleep(time.Second)
		for _, home := range r.order("r")[:3] {
			Equal(t, "records that a home has opened", r.hosts[home].node.Store().Stats().Records, int64(10))
		}
	})
}

// lodgeOnOne leaves positions 11 to 40 of room r opened by its lead, lodged on a follower, and missed by the third home.
func (r *rig) lodgeOnOne() (lead, follower, third string) {
	r.awaitWhole()
	homes, rec := r.order("r"), r.recorder("recorder")
	r.save(rec, "r", 1, 10, "x")
	time.Sleep(time.Second)
	r.cut("recorder", homes[2])
	r.save(rec, "r", 11, 40, "x")
	time.Sleep(2 * time.Second) // so that rounds of repair pass over them
	Equal(r.T, "records on each", []int{r.holds(homes[0], "r"), r.holds(homes[1], "r"), r.holds(homes[2], "r")}, []int{40, 0, 0})
	return homes[0], homes[1], homes[2]
}

func TestAClusterIsWholeOnlyOnceWithheldRecordsAreOnEveryHome(t *testing.T) {
	withClusterAs(t, 3, withBundles, func(r *rig) {
		_, _, third := r.lodgeOnOne()
		Equal(t, "its lag counts them", r.hosts[third].node.Status().Lag >= 2*time.Second, true)
		r.takesUnder(3*time.Second, "getting whole", r.awaitWhole)
		Equal(t, "records", r.holds(third, "r"), 40)
	})
}

func TestALeadWithAnEmptyDiskGetsBackWhatWasOnlyLodged(t *testing.T) {
	withClusterAs(t, 3, withBundles, func(r *rig) {
		lead, _, _ := r.lodgeOnOne()
		r.wipe(lead)
		r.awaitReady(lead)
		Equal(t, "records", r.holds(lead, "r"), 40)
	})
}

func TestAReaderThatCannotReachTheLeadSeesWhatIsLodged(t *testing.T) {
	withClusterAs(t, 3, withBundles, func(r *rig) {
		lead, _, _ := r.lodgeOnOne()
		r.cut("reader", lead)
		r.takesUnder(leadWait, "the first question", func() { r.expect("r", "x1-40 live") })
		time.Sleep(10 * time.Second)
		r.takesUnder(leadWait/10, "a later question", func() { r.expect("r", "x1-40 live") })
	})
}

func TestALeadThatPausesAfterAPollHoldsUpNoReadOrSearch(t *testing.T) {
	for name, ask := range map[string]func(*rig){
		"read": func(r *rig) {
			spans := Must(r.reader.Read(r.soon(), "r", []source.Range{{Replica: "a", From: 1, To: 40}}))
			Equal(r.T, "the last record", spans[len(spans)-1].Last(), history.Pos(40))
		},
		"checkpoint": func(r *rig) {
			Equal(r.T, "the checkpoint", Must(r.reader.Checkpoint(r.soon(), "r", "a", 40)).Pos, history.Pos(32))
		},
		"time": func(r *rig) {
			Equal(r.T, "the position", Must(r.reader.SeekTime(r.soon(), "r", "a", time.Unix(0, 0))), history.Pos(1))
		},
	} {
		withClusterAs(t, 3, withBundles, func(r *rig) {
			lead, _, _ := r.lodgeOnOne()
			Must(r.reader.Head(r.soon(), "r"))
			r.freezeAll(lead)
			r.takesUnder(leadWait, name, func() { ask(r) })
		})
	}
}

func TestAPausedOrSlowLeadHoldsUpNeitherWritersNorReaders(t *testing.T) {
	for _, size := range []int{3, 6} {
		for _, fault := range []string{"paused", "slow disk"} {
			t.Run(fmt.Sprint(fault, " of ", size), func(t *testing.T) {
				withClusterAs(t, size, withBundles, func(r *rig) {
					lead := r.order("room 0")[0]
					slow := r.restartOnADiskThatMaySlow(lead)
					rec, pos := r.recorder("recorder"), 0
					workFor := func(d time.Duration) {
						for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
							pos++
							for i := range 10 {
								give(rec, fmt.Sprint("room ", i), pos, pos, "x")
							}
							r.takesUnder(leadWait, "saving", func() { r.flush(rec) })
							r.takesUnder(leadWait, "a question", func() { r.expect("room 0", fmt.Sprintf("x1-%d live", pos)) })
						}
					}
					workFor(3 * time.Second)
					if fault == "paused" {
						r.freezeAll(lead)
					} else {
						slow.Store(true)
						defer slow.Store(false)
					}
					workFor(20 * time.Second)
				})
			})
		}
	}
}

// restartOnADiskThatMaySlow returns what makes each of the node's fsyncs take half a second.
func (r *rig) restartOnADiskThatMaySlow(name string) *atomic.Bool {
	slow := new(atomic.Bool)
	r.kill(name)
	r.hosts[name].wrap = func(fs vfs.FS) vfs.FS {
		return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && slow.Load() {
				time.Sleep(500 * time.Millisecond)
			}
			return nil
		}))
	}
	r.start(name)
	r.awaitWhole()
	return slow
}
