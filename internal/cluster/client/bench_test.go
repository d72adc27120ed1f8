package client

import (
	"os"
	"slices"
	"testing"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/source"
)

// BenchmarkColdReader times the first calls of new clients against the running
// cluster in $SPLITPOINT_CLUSTER, one room after another.
func BenchmarkColdReader(b *testing.B) {
	path := os.Getenv("SPLITPOINT_CLUSTER")
	if path == "" {
		b.Skip("needs a cluster with some rooms")
	}
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	lister, err := Load(path)
	check(err)
	var rooms []string
	for room, err := range lister.Rooms(b.Context()) {
		check(err)
		rooms = append(rooms, room)
	}
	check(lister.Close())

	took := map[string][]time.Duration{}
	for i := 0; b.Loop(); i++ {
		room, last := rooms[i%len(rooms)], time.Now()
		lap := func(step string, err error) {
			check(err)
			took[step], last = append(took[step], time.Since(last)), time.Now()
		}
		c, err := Load(path)
		check(err)
		head, err := c.Head(b.Context(), room)
		lap("head", err)
		_, err = c.Mark(b.Context(), room, "absent", 0)
		lap("mark", err)
		var newest []source.Range
		for _, log := range head.Logs {
			newest = append(newest, source.Range{Replica: log.Replica, From: log.End - min(log.End, history.DefaultInterval) + 1, To: log.End})
		}
		_, err = c.Read(b.Context(), room, newest)
		lap("read", err)
		check(c.Close())
	}
	for step, times := range took {
		slices.Sort(times)
		b.ReportMetric(times[len(times)/2].Seconds()*1000, step+"-p50-ms")
		b.ReportMetric(times[len(times)*99/100].Seconds()*1000, step+"-p99-ms")
	}
}
