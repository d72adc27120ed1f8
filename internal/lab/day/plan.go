package day

import (
	"math"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"example.com/splitpoint/internal/lab/bench"
	"example.com/splitpoint/internal/lab/fleet"
)

const (
	skew        = 0.7 // the Zipf exponent of the rooms' rates
	sampleEvery = 40  // one in so many of the busy rooms has real recorders too, so that pages meet rooms of all sizes

	fewestRooms         = 100
	fewestPackedServers = 5 // two replicas of a room in one pack would compress too well
	fewestRealServers   = 8 // a room's five, and some to spare

	// checksOfAStore are a check, and a snapshot in the four rooms of five that follow the guide.
	checksOfAStore = 1.8
	sickFor        = 20 * time.Second
	recoveryTime   = 30 * time.Second // that is watched after a surge
	never          = 10_000 * time.Hour
)

// plan divides a day between real recorders and packs that are made beforehand.
//
// The busy rooms are packed, and the many quiet ones and a sample of the busy ones are real. The servers are divided
// as the rooms are, so each has as many logs as in the whole fleet. The real ones then make all of that fleet's loads,
// checks, deploys and sicknesses, and so each of them has more of those than it would.
type plan struct {
	fleet                  fleet.Options
	backdrop               bench.BackdropOptions // with no Rates if nothing is packed
	realRooms, realRecords float64               // loaded at any time, and a second
	packedRecords          float64               // a second
}

func (o *Options) scaled(count int) int { return int(math.Round(float64(count) * o.Scale)) }

func (o *Options) recovery() time.Duration {
	if o.Surge > 1 {
		return recoveryTime
	}
	return 0
}

func (o *Options) plan() *plan {
	p := new(plan)
	real, packed := o.divideRooms()
	p.realRooms, p.realRecords, p.packedRecords = float64(len(real)), sum(real), sum(packed)
	realShare := p.realRooms / float64(o.scaled(o.Rooms))
	servers := o.scaled(o.Servers)
	// A lane of sickness has a sick server for half of the time, but the first always has one.
	lanes := 0
	if o.Sick > 0 {
		lanes = max(1, int(math.Round(2*o.Sick*float64(servers)))-1)
	}
	realServers := max(fewestRealServers+lanes, int(math.Round(realShare*float64(servers))))
	values := bench.LargeValues
	if o.Payloads == smallPayloads {
		values = bench.SmallValues
	}
	questions := int(o.Pages * o.Duration.Seconds())
	p.fleet = fleet.Options{
		Seed: o.Seed, Shards: 1, Servers: realServers, Rates: withUnloaded(real), Rooms: len(real), Rate: p.realRecords,
		Keys: values.Keys, Small: values.Small, Pages: questions, Healthy: questions, Forms: o.Forms, Registry: o.Registry,
		Sick: lanes, SickFor: sickFor, Deploy: time.Duration(realShare * float64(o.Deploy)),
		Session: meanGap(o.Loads * o.Scale / p.realRooms), StoreEvery: meanGap(o.Checks * o.Scale / checksOfAStore / p.realRooms),
		WarmUp: o.WarmUp, Duration: o.Duration, Surge: o.Surge, Patience: o.Patience,
		Program: o.Program, BisectFlags: []string{"--timing"}, ExportMissedTo: o.ExportMissedTo,
		Past: fleet.Past{Rooms: o.scaled(o.OldRooms), Age: o.Age}, Retention: o.Retention,
	}
	p.backdrop = bench.BackdropOptions{
		Seed: o.Seed, Rates: packed, Senders: max(fewestPackedServers, servers-realServers), Small: values.Small,
		WarmUp: o.WarmUp, Duration: o.Duration, Recovery: o.recovery(), Surge: o.Surge, Ahead: o.ahead(p.packedRecords),
	}
	if o.NodeDown {
		p.backdrop.NodeReturns = o.Duration / 4 * 3
	}
	return p
}

// divideRooms returns the rooms' records a second, busiest first.
func (o *Options) divideRooms() (real, packed []float64) {
	rates := make([]float64, o.scaled(o.Rooms))
	for rank := range rates {
		rates[rank] = math.Pow(float64(rank+1), -skew)
	}
	rate, weight := o.Rate*o.Scale, sum(rates)
	mayPack := o.Packed * rate
	for rank := range rates {
		r := rates[rank] * rate / weight
		if rank%sampleEvery == sampleEvery/2 {
			real = append(real, r)
		} else if mayPack -= r; mayPack >= 0 {
			packed = append(packed, r)
		} else {
			real = append(real, r)
		}
	}
	return real, packed
}

// withUnloaded adds the rooms that a fleet needs to keep the given ones loaded.
func withUnloaded(rates []float64) (all []float64) {
	const loadedForEachUnloaded = int(fleet.LoadedShare / (1 - fleet.LoadedShare))
	for i, rate := range rates {
		if all = append(all, rate); (i+1)%loadedForEachUnloaded == 0 {
			all = append(all, rate)
		}
	}
	return all
}

// ahead is how much is packed before the start: all of it, if that fits a third of the memory.
func (o *Options) ahead(recordsASecond float64) time.Duration {
	const least = 10 * time.Second
	recordBytes := map[string]float64{smallPayloads: 150, jsonPayloads: 600}[o.Payloads]
	memory, _ := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)() // with none, it packs the least
	fits := float64(memory) / 3 / recordBytes / recordsASecond
	whole := (o.WarmUp + o.recovery()).Seconds() + o.Surge*o.Duration.Seconds()
	return max(least, time.Duration(min(fits, whole, time.Hour.Seconds())*float64(time.Second)))
}

// meanGap is the time between things that happen so often a second.
func meanGap(perSecond float64) time.Duration {
	return time.Duration(min(1/perSecond, never.Seconds()) * float64(time.Second))
}

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}
