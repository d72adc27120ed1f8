package bench

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/field"
	"example.com/splitpoint/internal/lab/sim"
)

// stretchRounds is how many of each sender's shipments are made at a time.
const stretchRounds = 8

// packedStretch is the next few shipments of every sender.
type packedStretch struct {
	rounds  [][]round                // for each sender
	tallies [][sim.MaxReplicas]Tally // of each room's logs, once these and all before them are sent
}

// round is a shipment with its schedule, by the rooms' clock.
type round struct {
	shipment Shipment
	due      time.Duration
	samples  []sample
}

// packer turns the rooms' records into shipments.
type packer struct {
	tracks    []*track
	queues    [][sim.MaxReplicas]logQueue // for each track
	senders   []*packingSender
	workers   int
	start     int64 // of the rooms' clock
	interval  time.Duration
	made      time.Duration // by that clock
	isDoubted func(time.Duration) bool
	// speedAt, if set, says how fast that clock runs at some time. Shipments then keep their real interval.
	speedAt func(time.Duration) float64
}

// logQueue holds the records that are simulated but not packed: for each, its time and its content.
type logQueue struct {
	records []byte
	taken   int           // bytes
	latest  time.Duration // of the last that was simulated
	tally   Tally         // of those that are packed
}

type packingSender struct {
	Shipper
	queues  []*logQueue
	logs    []*sentLog
	phase   float64 // a share of the interval, since real servers don't tick together
	sampler sampler
}

func (p *packer) length() time.Duration { return stretchRounds * p.interval }

// next makes a stretch.
func (p *packer) next() (*packedStretch, error) {
	from, interval := p.made, p.interval
	if p.speedAt != nil {
		interval = time.Duration(p.speedAt(from) * float64(interval))
	}
	p.made += stretchRounds * interval
	_ = inParallel(p.workers, len(p.tracks), func(room int) error { p.simulate(room); return nil })
	s := &packedStretch{rounds: make([][]round, len(p.senders)), tallies: make([][sim.MaxReplicas]Tally, len(p.tracks))}
	err := inParallel(p.workers, len(p.senders), func(i int) (err error) {
		s.rounds[i], err = p.senders[i].pack(from, interval, p.isDoubted)
		return err
	})
	for room := range p.queues {
		for replica := range p.queues[room] {
			s.tallies[room][replica] = p.queues[room][replica].tally
		}
	}
	return s, err
}

// simulate runs a room past the end of the stretch.
func (p *packer) simulate(room int) {
	queues, reached := &p.queues[room], time.Duration(0)
	for i := range queues {
		q := &queues[i]
		q.records, q.taken = slices.Delete(q.records, 0, q.taken), 0
		reached = max(reached, q.latest)
	}
	if reached >= p.made {
		return
	}
	content := make([]byte, 0, 1<<10)
	p.tracks[room].room.Generate(func(replica int, r *history.Record) bool {
		q := &queues[replica]
		q.latest, content = time.Duration(r.Time-p.start), r.AppendContent(content[:0])
		q.records = field.Text(field.Uints(q.records, uint64(q.latest)), content)
		return q.latest >= p.made
	})
}

// take returns the next record, if it came before some moment.
func (q *logQueue) take(before time.Duration) (came time.Duration, content []byte, ok bool) {
	if q.taken == len(q.records) {
		return 0, nil, false
	}
	in := field.NewReader(q.records[q.taken:])
	came = time.Duration(in.Uint())
	if came >= before {
		return 0, nil, false
	}
	content = in.Bytes()
	q.taken = len(q.records) - len(in.Rest())
	q.tally.Add(history.Pos(q.tally.Records+1), content)
	return came, content, true
}

// pack makes a sender's shipments of the stretch that begins at some moment.
func (s *packingSender) pack(from, interval time.Duration, isDoubted func(time.Duration) bool) (rounds []round, err error) {
	var runs []PackedRun
	var contents [][]byte
	firstCame := make([]time.Duration, len(s.queues))
	for i := range time.Duration(stretchRounds) {
		r := round{due: from + i*interval + time.Duration(s.phase*float64(interval))}
		runs, contents = runs[:0], contents[:0]
		for log, q := range s.queues {
			first, begin := history.Pos(q.tally.Records+1), len(contents)
			for came, content, ok := q.take(r.due); ok; came, content, ok = q.take(r.due) {
				if len(contents) == begin {
					firstCame[log] = came
				}
				contents = append(contents, content)
				if records := s.sampler.count(); records > 0 {
					r.samples = append(r.samples, sample{records: records, due: came})
				}
			}
			if len(contents) > begin {
				runs = append(runs, PackedRun{Log: log, First: first, Contents: contents[begin:], IsDoubted: isDoubted(r.due)})
			}
		}
		if len(runs) == 0 {
			continue
		}
		// As from a recorder. In the order of their names they would compress better.
		slices.SortFunc(runs, func(a, b PackedRun) int { return cmp.Compare(firstCame[a.Log], firstCame[b.Log]) })
		r.shipment, err = s.Pack(runs)
		if err != nil {
			return nil, err
		}
		rounds = append(rounds, r)
	}
	return rounds, nil
}

// inParallel calls do with each number below count, on so many goroutines.
func inParallel(workers, count int, do func(int) error) error {
	var group errgroup.Group
	var taken atomic.Int64
	for range workers {
		group.Go(func() error {
			for i := taken.Add(1); i <= int64(count); i = taken.Add(1) {
				if err := do(int(i - 1)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
