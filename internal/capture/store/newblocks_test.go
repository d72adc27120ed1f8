package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/pack/packtest"
)

func anyRoom(string) bool { return true }

func TestNewBlocksComeSoonAndOnceToAReader(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s, log := openWithFeed(t, vfs.NewMem()), packtest.NewLog("room", "a", 1, 10)
		page := Must(s.NewBlocks(BlocksWanted{Rooms: anyRoom, Count: 10, Bytes: 1 << 20}))
		for pos := history.Pos(1); pos <= 10; pos++ {
			put(t, s, log.Run(1, pos, pos), packtest.NewLog("unwanted", "a", 1, 10).Run(1, pos, pos))
			time.Sleep(page.Within + time.Second)
			page = Must(s.NewBlocks(BlocksWanted{After: page.Next, Rooms: func(room string) bool { return room == "room" }, Count: 10, Bytes: 1 << 20}))
			if len(page.Blocks) != 1 || !page.Continues || page.Within != streamedDraft {
				t.Fatalf("after position %d: %+v", pos, page)
			}
			x := Must(block.Open(page.Blocks[0].Data)).Extents[0]
			Equal(t, "the block's positions", [2]history.Pos{x.First, x.Last}, [2]history.Pos{pos, pos})
			Equal(t, "the log's end", page.Blocks[0].Ends[0].Place, history.Place{Replica: "a", Pos: pos})
		}
	})
}

func TestAReaderOfNewBlocksIsToldWhatItHasMissed(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s, log := openWithFeed(t, vfs.NewMem()), packtest.NewLog("room", "a", 1, 10)
		start := Must(s.NewBlocks(BlocksWanted{Rooms: anyRoom, Count: 10, Bytes: 1 << 20})).Next
		for pos := history.Pos(1); pos <= 4; pos++ {
			time.Sleep(recentFor / 2)
			put(t, s, log.Run(1, pos, pos))
			Check(s.Flush(t.Context()))
		}
		page := Must(s.NewBlocks(BlocksWanted{After: start, Back: recentFor * 3 / 4, Rooms: anyRoom, Count: 1, Bytes: 1 << 20}))
		if page.Continues || len(page.Blocks) != 1 || page.Blocks[0].Age < recentFor/2 || page.Behind == 0 {
			t.Fatalf("%+v", page)
		}
		if page = Must(s.NewBlocks(BlocksWanted{After: page.Next, Rooms: anyRoom, Count: 1, Bytes: 1 << 20})); !page.Continues || len(page.Blocks) != 1 || page.Behind != 0 {
			t.Fatalf("%+v", page)
		}
	})
}

func TestOnlyYoungImportsAreNewBlocks(t *testing.T) {
	bubble(t, func(t *testing.T) {
		from, to := openWithFeed(t, vfs.NewMem()), openWithFeed(t, vfs.NewMem())
		for _, room := range []string{"old", "young"} {
			log := packtest.NewLog(room, "a", 1, 10)
			put(t, from, log.Run(1, 1, 10))
			blocks := everything(from, log, 1)
			if blocks[0].Arrived = to.Now(); room == "old" {
				blocks[0].Arrived = to.Now().Add(-recentFor)
			}
			Check(to.Import(blocks))
		}
		if page := Must(to.NewBlocks(BlocksWanted{Back: time.Minute, Rooms: anyRoom, Count: 10, Bytes: 1 << 20})); len(page.Blocks) != 1 || page.Blocks[0].Room != "young" {
			t.Fatalf("%+v", page)
		}
	})
}

func TestOnlyTheRoomsThatAreReadGetTheirBlocksSooner(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s := openWithFeed(t, vfs.NewMem())
		read := func(reader, room string) []NewBlock {
			isIt := func(name string) bool { return name == room }
			return Must(s.NewBlocks(BlocksWanted{Reader: reader, Rooms: isIt, Back: streamedDraft, Count: 10, Bytes: 1 << 20})).Blocks
		}
		for _, room := range []string{"first", "second", "other"} { // a room's first draft may come due at any time
			put(t, s, packtest.NewLog(room, "a", 1, 10).Run(1, 1, 1))
		}
		Check(s.Flush(t.Context()))
		time.Sleep(streamedDraft + time.Second)
		read("one", "first")
		read("two", "second")
		for _, room := range []string{"first", "second", "other"} {
			put(t, s, packtest.NewLog(room, "a", 1, 10).Run(1, 2, 2))
		}
		time.Sleep(streamedDraft + time.Second)
		Equal(t, "the blocks", [3]int{len(read("one", "first")), len(read("two", "second")), len(read("three", "other"))}, [3]int{1, 1, 0})
		time.Sleep(time.Second)
		Equal(t, "the blocks of a room that has just found a reader", len(read("three", "other")), 1)
	})
}

func TestAReaderThatGoesBackIsSparedTheBlocksThatItHas(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s := openWithFeed(t, vfs.NewMem())
		file := func(pos history.Pos) {
			put(t, s, packtest.NewLog("had", "a", 1, 10).Run(1, pos, pos), packtest.NewLog("gained", "a", 1, 10).Run(1, pos, pos))
			Check(s.Flush(t.Context()))
		}
		file(1)
		want := BlocksWanted{Back: time.Minute, Rooms: func(room string) bool { return room == "had" }, Count: 10, Bytes: 1 << 20}
		want.Had, want.HadThrough, want.Rooms = want.Rooms, Must(s.NewBlocks(want)).Next, anyRoom
		file(2)
		blocks := map[string]int{}
		for _, b := range Must(s.NewBlocks(want)).Blocks {
			blocks[b.Room]++
		}
		Equal(t, "the blocks", blocks, map[string]int{"had": 1, "gained": 2})
	})
}
