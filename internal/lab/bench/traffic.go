// Package bench measures splitpoint from outside: it offers simulated traffic
// to a cluster through real recorders, times cold debugger processes, asks the
// operating system what they cost, and checks every answer against what it sent.
package bench

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"example.com/splitpoint/internal/lab/sim"
)

// Traffic describes the live load of many rooms.
type Traffic struct {
	Rate     float64 // records a second in all; zero is as many as get saved
	Senders  int
	Rooms    int
	Replicas []int // the rooms take these counts in turn
	Keys     int
	Skew     float64 // the rooms' Zipf exponent
	Small    bool    // payloads of about 48 bytes, not 20-200 with a tail to 1 MB
	Seed     uint64

	Payloads string        // by default the generator's
	Trace    string        // the file that keystrokes come from
	Surge    float64       // unless zero, the rate during Duration
	Ahead    time.Duration // unless zero, so much is packed before the start, and no recorders are used

	// This process offers one of so many equal shares, counted from 0.
	Shard, Shards int
	Workers       int // goroutines that generate it

	WarmUp, Duration time.Duration

	flatOutRate float64       // takes the place of peakRate in a load that is scaled
	nodeReturns time.Duration // unless zero, how far into Duration a node that was killed is started again

	// These are for a Backdrop.
	roomRates []float64     // records a second, in place of the Zipf law's
	ends      time.Duration // by the rooms' clock; zero is never
	joins     bool          // a sender that is late sends all its overdue shipments as one, and a surge makes them larger, not more
}

// peakRate is today's peak, in records a second.
const peakRate = 1_250_000

// AddFlags sets the defaults, which are today's peak but for the rate, and lets flags change them.
func (t *Traffic) AddFlags(flags *pflag.FlagSet) {
	flags.Float64Var(&t.Rate, "rate", 0, "records a second to offer, over all shards (default: as many as get saved)")
	flags.IntVar(&t.Senders, "senders", 400, "servers that send, over all shards")
	flags.IntVar(&t.Rooms, "rooms", 60_000, "rooms, over all shards")
	flags.IntSliceVar(&t.Replicas, "replicas", []int{4}, "replicas in a room; rooms take a list's values in turn")
	flags.IntVar(&t.Keys, "keys", 200, "keys in a room")
	flags.Float64Var(&t.Skew, "skew", 0.7, "the Zipf exponent of the rooms' rates")
	flags.BoolVar(&t.Small, "small", false, "payloads of about 48 bytes, in place of 20-200 with a thin tail to 1 MB")
	flags.Uint64Var(&t.Seed, "seed", 1, "the seed of all that is generated")
	flags.IntVar(&t.Shard, "shard", 0, "which share of the traffic this process offers, from 0")
	flags.IntVar(&t.Shards, "shards", 1, "how many processes share the traffic")
	flags.IntVar(&t.Workers, "workers", max(1, runtime.GOMAXPROCS(0)*3/4), "goroutines that generate the traffic")
	flags.DurationVar(&t.WarmUp, "warm-up", 5*time.Second, "how long the load runs, while logs open, before it is measured")
	flags.DurationVar(&t.Duration, "duration", 20*time.Second, "how long the load is measured")
}

func (t *Traffic) validate() error {
	switch {
	case t.Shard < 0 || t.Shard >= t.Shards:
		return fmt.Errorf("there is no shard %d among %d, which count from 0", t.Shard, t.Shards)
	case t.Senders < t.Shards || t.Rooms < t.Shards:
		return errors.New("each shard needs a sender and a room")
	case t.Workers < 1 || len(t.Replicas) == 0 || !(t.Rate >= 0) || t.Duration <= 0:
		return errors.New("the workers, replicas, rate and duration must be positive")
	case t.Ahead < 0 || t.Ahead > time.Hour:
		return errors.New("--ahead must lie between 0 and an hour")
	case t.Surge != 0 && !(t.Rate > 0 && t.Surge > t.Rate):
		return errors.New("--surge needs a lower --rate to go back to")
	}
	return nil
}

// simulatedRate is the rate by the rooms' clock, which decides how concurrent
// their events are. A load that runs flat out is today's peak, sped up.
func (t *Traffic) simulatedRate() float64 { return cmp.Or(t.Rate, t.flatOutRate, peakRate) }

// speed is how much faster the rooms' clock runs during Duration.
func (t *Traffic) speed() float64 {
	if t.Surge == 0 {
		return 1
	}
	return t.Surge / t.Rate
}

// speedAt is how fast the rooms' clock runs when it shows some time.
func (t *Traffic) speedAt(shown time.Duration) float64 {
	if shown < t.WarmUp || float64(shown-t.WarmUp) >= t.speed()*float64(t.Duration) {
		return 1
	}
	return t.speed()
}

// isDoubted is PackedRun.IsDoubted at some time by the rooms' clock. Packs that are made ahead can't wait to hear
// when a node is back. So their logs forget again and again for a while, where a recorder's would once.
func (t *Traffic) isDoubted(shown time.Duration) bool {
	const soonest, latest = 5 * time.Second, 30 * time.Second
	since := time.Duration(float64(shown-t.WarmUp)/t.speed()) - t.nodeReturns
	return t.nodeReturns > 0 && soonest <= since && since < latest
}

// rooms returns this shard's rooms, busiest first.
func (t *Traffic) rooms(start time.Time) []sim.Config {
	base := sim.Config{Room: uniqueName("r"), Seed: t.Seed, Start: start, Keys: t.Keys, Sizes: sim.Mixed}
	if t.Small {
		base.Sizes = sim.Small
	}
	var mine []sim.Config
	records := 0.0
	for i, config := range sim.Zipf(base, t.Rooms, t.Skew) {
		config.Replicas = t.Replicas[i%len(t.Replicas)]
		records += config.Rate * float64(config.Replicas)
		if i%t.Shards == t.Shard {
			mine = append(mine, config)
		}
	}
	for i := range mine {
		mine[i].Rate *= t.simulatedRate() / records
	}
	for i, rate := range t.roomRates {
		mine[i].Rate = rate / float64(mine[i].Replicas)
	}
	return mine
}

// uniqueName keeps a run's rooms apart from those of earlier runs on the same cluster.
func uniqueName(prefix string) string { return prefix + strings.ToLower(rand.Text()[:6]) }
