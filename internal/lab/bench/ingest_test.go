package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"flag"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/bulk"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/format/field"
)

var (
	dayPacks    = flag.String("day.packs", "", "the file that keeps BenchmarkAStoreTakesTheDay's packs between runs, some gigabytes")
	dayPayloads = flag.String("day.payloads", smallJSONPayloads, "what its rooms hold")
	dayRate     = flag.Float64("day.rate", peakRate, "its records a second")
	dayLength   = flag.Duration("day.length", 24*time.Second, "how long it lasts")
	dayRound    = flag.Duration("day.round", 0, "the length of its rounds, if not a recorder's")
	dayLevel    = flag.Uint("day.level", uint(cluster.TopLevel), "its cluster's level: below 3 its records are whole")
	dayProfile  = flag.String("day.profile", "", "the file for a CPU profile of what is timed")
)

// BenchmarkAStoreTakesTheDay gives one store the packs of 60,000 rooms, with no network, as fast as it takes them.
// So a few cores show the cache misses, the short drafts and the heap of a whole fleet. The first half only warms up.
func BenchmarkAStoreTakesTheDay(b *testing.B) {
	if *dayPacks == "" {
		b.Skip("it needs -day.packs")
	}
	if _, err := os.Stat(*dayPacks); err != nil {
		writeDayPacks(b.Context(), *dayPacks)
		debug.FreeOSMemory()
	}
	packs := mapDayPacks(b, *dayPacks)
	bulk.UseHugePages(2 << 30) // these two as in a node
	go bulk.KeepUnder(b.Context(), 1500<<20)
	s := Must(store.Open(store.Options{Dir: b.TempDir(), Level: uint8(*dayLevel), Memory: dayMemory()}))
	defer s.Close()
	appendAll(s, packs[:len(packs)/2])

	if *dayProfile != "" {
		Check(pprof.StartCPUProfile(Must(os.Create(*dayProfile))))
		defer pprof.StopCPUProfile()
	}
	var memoryBefore, memory runtime.MemStats
	runtime.ReadMemStats(&memoryBefore)
	before, cpuBefore := s.Stats(), ownUsage()
	bytes := appendAll(s, packs[len(packs)/2:])
	after, cpu := s.Stats(), ownUsage()
	runtime.ReadMemStats(&memory)
	records := float64(after.Records - before.Records)
	for unit, amount := range map[string]int64{
		"user-ns": cpu.Utime.Nano() - cpuBefore.Utime.Nano(), "system-ns": cpu.Stime.Nano() - cpuBefore.Stime.Nano(),
		"pack-B": bytes, "block-B": after.BlockBytes - before.BlockBytes, "heap-B": int64(memory.TotalAlloc - memoryBefore.TotalAlloc),
	} {
		b.ReportMetric(float64(amount)/records, unit+"/record")
	}
	b.ReportMetric(records/float64(after.Blocks-before.Blocks), "records/block")
	b.ReportMetric(float64(after.HeldBytes>>20), "drafts-MB")
	b.ReportMetric(float64(memory.HeapSys>>20), "heap-MB")
}

func ownUsage() (usage syscall.Rusage) {
	Check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage
}

func appendAll(s *store.Store, packs [][]byte) int64 {
	const underWay = 32
	var next, bytes atomic.Int64
	var senders sync.WaitGroup
	for range underWay {
		senders.Go(func() {
			for i := next.Add(1) - 1; i < int64(len(packs)); i = next.Add(1) - 1 {
				if refused := Must(s.Append(context.Background(), packs[i])); len(refused) > 0 {
					panic(refused[0].Err)
				}
				bytes.Add(int64(len(packs[i])))
			}
		})
	}
	senders.Wait()
	return bytes.Load()
}

// mapDayPacks keeps them out of the heap, whose size paces the collector.
func mapDayPacks(b *testing.B, path string) (packs [][]byte) {
	file := Must(os.Open(path))
	defer file.Close()
	all := Must(syscall.Mmap(int(file.Fd()), 0, int(Must(file.Stat()).Size()), syscall.PROT_READ, syscall.MAP_SHARED))
	b.Cleanup(func() { Check(syscall.Munmap(all)) })
	for in := field.NewReader(all); len(in.Rest()) > 0; {
		packs = append(packs, in.Bytes())
	}
	return packs
}

func writeDayPacks(ctx context.Context, path string) {
	traffic := Traffic{
		Seed: 1, Rate: *dayRate, Senders: max(int(400**dayRate/peakRate), 40), Rooms: int(60_000 * *dayRate / peakRate), Replicas: []int{4, 3, 5}, Skew: 0.7, Payloads: *dayPayloads,
		Shards: 1, Workers: runtime.GOMAXPROCS(0), Duration: *dayLength, Ahead: *dayLength,
	}
	target := &unsent{Cluster{config: &cluster.Config{Map: &cluster.Map{Level: cluster.Level(*dayLevel), Copies: 3, Retention: cluster.DefaultRetention, Nodes: []cluster.Node{{Name: "n", State: cluster.Active}}}}}}
	target.Recorders.FlushInterval = *dayRound
	stock := Must(openLoad(ctx, traffic, target, io.Discard)).driver.(*packedDriver).stock
	file := Must(os.Create(path))
	for len(stock) > 0 {
		rounds := slices.Concat((<-stock).rounds...)
		slices.SortFunc(rounds, func(a, b round) int { return cmp.Compare(a.due, b.due) })
		for _, r := range rounds {
			Must(file.Write(field.Text(nil, r.shipment.(*packedShipment).bodies[0])))
		}
	}
	Check(file.Close())
}

// unsent makes one node's packs, and calls nobody.
type unsent struct{ Cluster }

func (u *unsent) NewShipper(logs []PackedLog) (Shipper, error) {
	s := &clusterShipper{m: u.config.Map}
	rand.Read(s.session[:])
	for _, log := range logs {
		s.logs = append(s.logs, newShippedLog(log, s.m))
	}
	return unsentShipper{s}, nil
}

type unsentShipper struct{ *clusterShipper }

func (unsentShipper) Open(context.Context) error                 { return nil }
func (unsentShipper) Close(context.Context, []history.Pos) error { return nil }
