package bench

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"strconv"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/format/block"
)

// BenchmarkAStoreIsRead reads the ends of the logs in a day's rooms, which have not been merged, and makes records of the replies.
func BenchmarkAStoreIsRead(b *testing.B) {
	if *dayPacks == "" {
		b.Skip("it needs -day.packs")
	}
	if _, err := os.Stat(*dayPacks); err != nil {
		writeDayPacks(b.Context(), *dayPacks)
	}
	s := Must(store.Open(store.Options{Dir: b.TempDir(), Level: uint8(*dayLevel), Memory: 128 << 20}))
	defer s.Close()
	appendAll(s, mapDayPacks(b, *dayPacks))
	if *dayProfile != "" {
		Check(pprof.StartCPUProfile(Must(os.Create(*dayProfile))))
		defer pprof.StopCPUProfile()
	}
	for _, last := range []history.Pos{16, 1024, 30_000} {
		for _, form := range []string{"whole", "short"} {
			b.Run(form+"/"+strconv.Itoa(int(last)), func(b *testing.B) {
				pprof.Do(b.Context(), pprof.Labels("form", form), func(context.Context) { readEnds(b, s, last, form == "short") })
			})
		}
	}
}

func readEnds(b *testing.B, s *store.Store, last history.Pos, short bool) {
	var node, reader, bytes, records int64
	timed := func(sum *int64, work func()) {
		before := ownUsage()
		work()
		after := ownUsage()
		*sum += after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
	}
	var rooms []string
	for room, err := range s.Rooms("") {
		rooms = append(rooms, Must(room, err))
	}
	for some := range slices.Chunk(rooms, 64) {
		var blocks, grounds [64][]store.Block
		timed(&node, func() {
			for i, room := range some {
				var wants []store.Want
				for _, log := range Must(s.Room(room)).Logs {
					run := log.Runs[0]
					end := run.Extents[0].To
					wants, records = append(wants, store.Want{Replica: log.Replica, Epoch: run.Epoch, From: end + 1 - min(end, last), To: end}), records+int64(min(end, last))
				}
				var err error
				if short {
					blocks[i], grounds[i], _, err = s.ReadShort(room, wants, math.MaxInt, math.MaxInt)
				} else {
					blocks[i], _, err = s.ReadSome(room, wants, math.MaxInt, math.MaxInt)
				}
				Check(err)
			}
		})
		timed(&reader, func() {
			for i := range some {
				bytes += decodeReply(blocks[i], grounds[i])
			}
		})
	}
	runtime.GC()
	for unit, amount := range map[string]int64{"node-ns": node, "reader-ns": reader, "B": bytes} {
		b.ReportMetric(float64(amount)/float64(records), unit+"/record")
	}
}

func decodeReply(blocks, grounds []store.Block) (bytes int64) {
	var parcel block.Parcel
	for _, b := range slices.Concat(blocks, grounds) {
		parcel.Blocks, bytes = append(parcel.Blocks, Must(block.Open(b.Data))), bytes+int64(len(b.Data))
	}
	spelling := block.NewSpelling()
	defer spelling.End()
	for _, b := range parcel.Blocks[:len(blocks)] {
		if b.IsShort() {
			Must(spelling.Spans(b, &parcel))
		} else {
			Must(b.Spans())
		}
	}
	return bytes
}
