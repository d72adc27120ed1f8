package fleet

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"example.com/splitpoint/internal/lab/bench"
)

// ReadBack is what came of reading every log after the day. A read checks the hash chain, and this counts the records.
type ReadBack struct {
	Records uint64 `json:"records"`
	Faults  int    `json:"faults"` // logs of the wrong length, and reads that failed
	Example string `json:"example,omitempty"`
}

func (r *ReadBack) add(other ReadBack) {
	r.Records += other.Records
	r.Faults += other.Faults
	r.Example = cmp.Or(r.Example, other.Example)
}

func (r *ReadBack) err() error {
	if r.Faults == 0 {
		return nil
	}
	return fmt.Errorf("reading back found %d faults, such as: %s", r.Faults, r.Example)
}

// readBack reads all the rooms. The servers must have stopped.
func (d *day) readBack(ctx context.Context) (all ReadBack) {
	var rooms []string
	for room := range d.truths.Range {
		rooms = append(rooms, room.(string))
	}
	fmt.Fprintf(d.narration, "reading back %d rooms\n", len(rooms))
	read, err := d.cluster.ReadBack(ctx, rooms)
	if err != nil {
		return ReadBack{Faults: 1, Example: err.Error()}
	}
	for _, known := range d.truths.Range {
		all.add(known.(sharedTruth).compare(read))
	}
	return all
}

// compare holds each log to the records that its runs were given. A server
// whose spool is lost may have taken along those that weren't acknowledged.
func (t *truth) compare(read map[bench.LogName]*bench.Tally) (result ReadBack) {
	now := time.Now()
	given, owed := map[string]uint64{}, map[string]uint64{}
	for _, r := range t.Runs {
		given[r.Replica] += r.records
		if r.held(period{now, now}) {
			owed[r.Replica] = max(owed[r.Replica], uint64(r.savedAtDeath))
		} else {
			owed[r.Replica] += r.records
		}
	}
	for replica := range given {
		got := cmp.Or(read[bench.LogName{Room: t.Room, Replica: replica}], new(bench.Tally)).Records
		result.Records += got
		if got < owed[replica] || got > given[replica] {
			result.Faults++
			result.Example = fmt.Sprintf("replica %s of room %s was given %d records and must have %d, but has %d", replica, t.Room, given[replica], owed[replica], got)
		}
	}
	return result
}
