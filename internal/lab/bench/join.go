package bench

import (
	"bytes"
	"errors"
	"runtime"
	"slices"
	"time"

	"example.com/splitpoint/internal/format/pack"
)

// A recorder whose acknowledgements are late sends more in its next pack, and so catches up. A sender of packs
// that are made ahead does the same by joining them. Otherwise it could never outrun a wait above its interval.

// longestJoin bounds the traffic in one shipment, as a recorder's next batch follows by then.
const longestJoin = 4 * time.Second

// roundQueue hands a sender its rounds one at a time.
type roundQueue struct {
	lane   <-chan []round
	rounds []round
}

// next waits for a round, and reports false once there is no other.
func (q *roundQueue) next() (r round, ok bool) {
	for len(q.rounds) == 0 {
		if q.rounds, ok = <-q.lane; !ok {
			return r, false
		}
	}
	r, q.rounds = q.rounds[0], q.rounds[1:]
	return r, true
}

// overdue takes the next rounds that are due, without waiting for any.
func (q *roundQueue) overdue(isDue func(*round) bool) (taken []round) {
	for {
		for len(q.rounds) == 0 && len(q.lane) > 0 {
			q.rounds = <-q.lane
		}
		if len(q.rounds) == 0 || !isDue(&q.rounds[0]) {
			return taken
		}
		if len(taken) > 0 && q.rounds[0].due-taken[0].due > longestJoin {
			return taken
		}
		taken, q.rounds = append(taken, q.rounds[0]), q.rounds[1:]
	}
}

// joiner is the memory for joining packs.
type joiner struct {
	packScratch
	decoders []*pack.Decoder // one for each pack, since its runs alias it
}

// joiners are those that are free. They may take two thirds of the cores, so that the other senders stay on time.
type joiners chan *joiner

func newJoiners() joiners {
	free := make(joiners, max(1, runtime.GOMAXPROCS(0)*2/3))
	for range cap(free) {
		free <- new(joiner)
	}
	return free
}

// join makes one round of a sender's consecutive ones, and says how long it waited for its turn.
func (free joiners) join(first round, later []round) (_ round, waited time.Duration, err error) {
	if len(later) == 0 {
		return first, 0, nil
	}
	asked := time.Now()
	j := <-free
	defer func() { free <- j }()
	waited = time.Since(asked)
	joined, err := j.join(first, later)
	return joined, waited, err
}

func (j *joiner) join(first round, later []round) (round, error) {
	joined, whole := round{due: first.due}, new(packedShipment)
	var byNode [][][]byte
	for _, r := range slices.Concat([]round{first}, later) {
		part, ok := r.shipment.(*packedShipment)
		if !ok {
			return round{}, errors.New("this target's shipments can't be joined")
		}
		if byNode == nil {
			byNode, whole.from = make([][][]byte, len(part.bodies)), part.from
		}
		for node, body := range part.bodies {
			byNode[node] = append(byNode[node], body)
		}
		joined.samples = append(joined.samples, r.samples...)
	}
	for node, packs := range byNode {
		if node > 0 && slices.EqualFunc(packs, byNode[node-1], bytes.Equal) {
			whole.bodies = append(whole.bodies, whole.bodies[node-1])
			continue
		}
		body, err := j.joinPacks(whole.from, packs)
		if err != nil {
			return round{}, err
		}
		whole.bodies = append(whole.bodies, body)
	}
	joined.shipment = whole
	return joined, nil
}

// joinPacks makes one pack of several, with one run for each log.
func (j *joiner) joinPacks(from *clusterShipper, packs [][]byte) ([]byte, error) {
	var runs []*pack.Run
	byLog := map[LogName]*pack.Run{}
	for i, packed := range packs {
		if i == len(j.decoders) {
			j.decoders = append(j.decoders, new(pack.Decoder))
		}
		decoded, err := j.decoders[i].Decode(packed)
		if err != nil {
			return nil, err
		}
		for n := range decoded {
			next := &decoded[n]
			if name := (LogName{next.Room, next.Replica}); byLog[name] == nil {
				byLog[name], runs = next, append(runs, next)
			} else {
				byLog[name].Extend(next)
			}
		}
	}
	return j.pack(from, runs), nil
}
