package node_test

import (
	"slices"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
)

func TestWithNoSweeperAMarksContentStillLeavesTheDisk(t *testing.T) {
	const secret, replaced = "h8Vn3Rj5YtB1uLc0", "Qw7Zk2Xp9MfD4sGa"
	withClusterAs(t, 1, func(m *cluster.Map) { m.Retention = 10 * time.Minute }, func(r *rig) {
		r.record("r", 1, 10, "x")
		now := uint64(time.Now().UnixNano())
		for _, mark := range []source.Mark{
			{Key: "content", Version: now, Value: []byte(secret)},
			{Key: "counted", Version: 1, Value: []byte("posted")},
			{Key: "redacted", Version: now, Value: []byte(replaced)},
			{Key: "redacted", Version: now + 1, Value: []byte{source.Lasting}},
		} {
			Must(r.reader.SaveMark(r.soon(), "r", mark))
		}
		node := r.hosts["n0"].node
		held := func() (keys []string) {
			for mark, err := range node.Store().Marks("r") {
				keys = append(keys, Must(mark, err).Key)
			}
			return keys
		}
		time.Sleep(9 * time.Minute)
		_, cursor, _ := node.Changed(protocol.Cursor{})

		time.Sleep(time.Hour)
		changed, _, _ := node.Changed(cursor)
		Equal(r.T, "the feed tells sweepers of the expiry", slices.Contains(changed, "r"), true)
		Equal(r.T, "while a sweeper may yet come", held(), []string{"content", "counted", "redacted"})
		r.expectTraces(secret, "index")

		time.Sleep(5 * time.Minute)
		Equal(r.T, "afterwards", held(), []string{"counted", "redacted"})
		Equal(r.T, "files with the content", r.traces(secret, replaced), []string(nil))
	})
}

func TestAMarksContentLeavesTheDiskWithItsRecords(t *testing.T) {
	OpenBug(t, "marks-outlive-their-records")
	const secret = "h8Vn3Rj5YtB1uLc0"
	withClusterAs(t, 1, func(m *cluster.Map) { m.Retention = 10 * time.Minute }, func(r *rig) {
		r.record("r", 1, 10, secret)
		Must(r.reader.SaveMark(r.soon(), "r", source.Mark{Key: "content", Version: uint64(time.Now().UnixNano()), Value: []byte(secret)}))
		time.Sleep(15 * time.Minute)
		Equal(r.T, "files with the content", r.traces(secret), []string(nil))
	})
}
