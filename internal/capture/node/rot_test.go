package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/frame"
	"example.com/splitpoint/internal/format/source"
)

// rot flips a byte in the middle of each of a node's blocks and labels, and the last of each frame that has no payload.
func (r *rig) rot(name string) {
	h := r.hosts[name]
	Check(h.node.Store().Flush(r.soon()))
	for _, file := range Must(h.fs.List("data/blocks")) {
		f := Must(h.fs.OpenReadWrite("data/blocks/"+file, ""))
		for found, err := range frame.Scan(f, 0, Must(f.Stat()).Size()) { // how many there are depends on what came by repair
			Check(err)
			at, was := min(found.Offset+frame.HeadSize+int64(len(found.Payload)/2), found.End()-1), make([]byte, 1)
			Must(f.ReadAt(was, at))
			Must(f.WriteAt([]byte{^was[0]}, at))
		}
		Check(errors.Join(f.Sync(), f.Close()))
	}
}

func TestRotIsMendedOrNamed(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 100, "x")
		r.awaitWhole()
		r.rot("n0")
		r.rot("n1")
		r.expect("r", "x1-100 closed")
		time.Sleep(2 * time.Minute) // nobody need ask
		for _, name := range r.names() {
			if v := Must(protocol.Verify.Call(r.soon(), r.reader.Wire().Peer(name), protocol.None{})); len(v.Damage) > 0 || r.holds(name, "r") != 100 {
				r.Errorf("%s has not mended: %+v", name, v)
			}
		}
	})
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 100, "x")
		r.awaitWhole()
		for _, name := range r.names() {
			r.rot(name)
		}
		_, err := r.reader.Read(r.soon(), "r", []source.Range{{Replica: "a", From: 1, To: 100}})
		want := []source.Missing{{Range: source.Range{Replica: "a", From: 1, To: 100}, Reason: source.Chain}}
		if missing := new(source.MissingError); !errors.As(err, &missing) || !slices.Equal(missing.Missing, want) {
			r.Errorf("reading gave %v", err)
		}
		r.record("r", 101, 110, "y")
		r.expect("r", "chain1-100 y101-110 closed")
	})
}

func TestALogGoesOnBeforeRotInRecordsThatWereNeverSaved(t *testing.T) {
	rotUnsaved := func(r *rig) {
		first := r.recorder("first")
		r.save(first, "r", 1, 10, "x")
		r.awaitWhole()
		r.save(first, "other", 1, 1, "x") // an idle recorder might send 11 alone, and no more until that is saved
		r.kill("n1", "n2")
		give(first, "r", 11, 15, "x")
		for ctx := r.soon(); r.holds("n0", "r") < 15; time.Sleep(time.Millisecond) {
			if ctx.Err() != nil {
				r.Fatalf("n0 holds %d records", r.holds("n0", "r"))
			}
		}
		crash(first)
		r.rot("n0")
		r.start("n1", "n2")
		r.awaitReady(r.names()...)
		time.Sleep(5 * time.Second)
	}
	withCluster(t, 3, func(r *rig) {
		rotUnsaved(r)
		r.record("r", 9, 20, "x")
		r.expect("r", "x1-20 closed")
	})
	withCluster(t, 3, func(r *rig) { // if they aren't sent again, they are still missed
		rotUnsaved(r)
		opening := protocol.Opening{Log: protocol.LogID{Room: "r", Replica: "a"}, Epoch: protocol.EpochAt(time.Now().Add(time.Second)), Tag: 1}
		r.cut("reader", "n2") // or the opening might not see them at all
		time.AfterFunc(100*time.Millisecond, r.heal)
		if opened := Must(r.reader.Open(r.soon(), protocol.OpenRequest{Logs: []protocol.Opening{opening}})).Logs[0]; opened.Tail.Pos != 10 {
			r.Errorf("opened %+v", opened)
		}
		Must(r.reader.Seal(r.soon(), opening.Log))
		log := Must(r.reader.Logs(r.soon(), "r"))[0].Describe(true, nil) // from every node, since only n0 knows of the damage
		Equal(r.T, "the log", fmt.Sprintln(log.Missing, tails[log.Tail]), "[replica \"a\" lacks positions 11-15 (chain)] sealed\n")
		r.expectOneOf("r", "x1-10 chain11-15 sealed", "x1-10 gap11-15 sealed") // and any two of them miss the records
	})
	withCluster(t, 3, func(r *rig) { // saved records keep their places
		first := r.recorder("first")
		r.save(first, "r", 1, 10, "x")
		r.awaitWhole()
		crash(first)
		for _, name := range r.names() {
			r.rot(name)
		}
		r.record("r", 11, 12, "y")
		r.expect("r", "chain1-10 y11-12 closed")
	})
}
