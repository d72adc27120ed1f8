package fleet

import (
	"fmt"
	"sync"
	"time"

	"github.com/spf13/pflag"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/lab/bench"
	"example.com/splitpoint/internal/lab/table"
	"example.com/splitpoint/internal/send/registrar"
)

// commitTakes is about what a durable write takes in a database that has a standby in another zone.
const commitTakes = 2 * time.Millisecond

// AddRegistryFlag adds the flag for Options.Registry.
func AddRegistryFlag(flags *pflag.FlagSet, on *bool, byDefault bool) {
	flags.BoolVar(on, "registry", byDefault, "give the servers a registry: a table in memory whose calls take 2 ms, and which sick servers still reach")
}

// registry is the product's, with what its loads have waited.
type registry struct {
	*table.Table
	mu    sync.Mutex
	waits []time.Duration
}

func newRegistry() *registry {
	r := &registry{Table: table.New()}
	r.Set(commitTakes, false)
	return r
}

// noteWait does nothing without a registry.
func (r *registry) noteWait(took time.Duration) {
	if r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.waits = append(r.waits, took)
	}
}

// RegistryUse is what a registry has cost since the fleet began.
type RegistryUse struct {
	Runs  int     `json:"runs"`
	Rows  int64   `json:"rows"` // that were written
	Reads int64   `json:"reads"`
	P50   float64 `json:"wait_p50_ms"`
	P99   float64 `json:"wait_p99_ms"`
	Max   float64 `json:"wait_max_ms"`
}

// use is nil without a registry.
func (r *registry) use() *RegistryUse {
	if r == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	waits, ms := bench.SpreadOf(r.waits), func(d time.Duration) float64 { return d.Seconds() * 1e3 }
	return &RegistryUse{len(r.waits), r.Adds.Load(), r.Lists.Load(), ms(waits.P50), ms(waits.P99), ms(waits.Max)}
}

func (u *RegistryUse) String() string {
	return fmt.Sprintf("%d rows for %d runs, %d reads; a load waits %.1f / %.1f / %.0f ms (p50 / p99 / max)", u.Rows, u.Runs, u.Reads, u.P50, u.P99, u.Max)
}

// RegistryID is for other senders that stand for the product's servers. It is zero without a registry.
func (f *Fleet) RegistryID() protocol.RegistryID {
	if f.day.registry == nil {
		return 0
	}
	return registrar.IDOf(f.day.registry.Generation())
}
