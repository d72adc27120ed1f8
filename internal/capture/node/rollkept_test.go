package node_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	. "example.com/splitpoint/internal/base/expect"
)

func TestTheRollOutlastsACopyOfAllNodesFolders(t *testing.T) {
	for _, size := range []int{1, 3} {
		withCluster(t, size, func(r *rig) {
			r.retain(time.Hour)
			next := r.recorder("next")
			r.leaveBehind()
			r.cut("next", "*")
			addOne(Must(next.Log("r", "a")), 2, 99)
			time.Sleep(15 * time.Second)
			r.kill(r.names()...)
			for _, h := range r.hosts { // they are then behind, as copies are by their inodes, which no disk in memory has
				wear := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{1}, 99), 0)
				file := Must(h.fs.Create("data.wear", ""))
				Must(file.Write(binary.BigEndian.AppendUint64(wear, xxh3.Hash(wear))))
				Check(file.Close())
			}
			for _, name := range r.names()[1:] { // each stops again before it has heard the last
				r.start("n0", name)
				time.Sleep(5 * time.Second)
				r.kill("n0", name)
			}
			r.start(r.names()...)
			r.awaitWhole()
			time.Sleep(15 * time.Second)
			Equal(t, "during the cut", r.answer(r.reader), "refused unflushed")
			r.heal()
			r.flush(next)
			Equal(t, "after it", r.answer(r.reader), "misapplied on a")
		})
	}
}
