package bench

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/lab/sim"
)

// Facts is all that answers about a big room are held to. It comes from the generator, and never from the debugger.
type Facts struct {
	sim.Truth
	Live    bool                `json:"live,omitempty"`    // the room goes on past the logs' ends
	Reducer string              `json:"reducer,omitempty"` // its name, unless it is kv
	Recent  history.Pos         `json:"recent"`            // where the history's last minutes begin
	Logs    map[string]LogFacts `json:"logs"`
}

// LogFacts is what one replica did, up to the end of the room's history.
type LogFacts struct {
	End       history.Pos       `json:"end"`
	State     history.StateHash `json:"state"`  // of what it really held at End
	Values    map[string]string `json:"values"` // at End, of the hottest key and of all that a fault hit
	Sightings []Sighting        `json:"sightings"`
	// Partitioned holds the ranges of positions in which it was cut off from some replica.
	Partitioned [][2]history.Pos `json:"partitioned,omitempty"`
}

// Sighting is the event at a landmark.
type Sighting struct {
	Pos     history.Pos       `json:"pos"`
	ID      history.ID        `json:"id"`
	Hash    history.StateHash `json:"hash"`
	OwnHash string            `json:"own_hash,omitempty"`
	Held    [2]history.Pos    `json:"held"`   // the first and last of the neighbouring positions with this hash
	Digest  uint64            `json:"digest"` // the sum of eventDigest up to here
}

const hottestKey = "k0"

// eventDigest stands for what cat and replay both print of an event.
func eventDigest(pos history.Pos, id history.ID, hash history.StateHash) uint64 {
	return xxh3.HashStringSeed(id.Origin, uint64(pos)<<32^id.Seq^hash.Hi) ^ hash.Lo
}

// witness follows one log as it is generated.
type witness struct {
	landmarks []history.Pos // still to come
	sightings []Sighting
	last      history.Pos
	hash      history.StateHash
	heldSince history.Pos
	digest    uint64
	_         [64]byte // the replicas' goroutines would otherwise share a cache line
}

func newWitnesses(config sim.Config) []witness {
	return slices.Repeat([]witness{{landmarks: config.Landmarks}}, config.Replicas)
}

func (w *witness) see(r *history.Record) {
	w.last = r.Pos
	if hash := w.hash.After(r); hash != w.hash {
		w.hash, w.heldSince = hash, r.Pos
	}
	for i := len(w.sightings) - 1; i >= 0 && w.sightings[i].Pos >= w.heldSince; i-- {
		w.sightings[i].Held[1] = r.Pos
	}
	atLandmark := len(w.landmarks) > 0 && w.landmarks[0] == r.Pos
	if atLandmark {
		w.landmarks = w.landmarks[1:]
	}
	if r.Kind != history.Event {
		return
	}
	w.digest += eventDigest(r.Pos, r.ID, w.hash)
	if atLandmark {
		s := Sighting{Pos: r.Pos, ID: r.ID, Hash: w.hash, Held: [2]history.Pos{w.heldSince, r.Pos}, Digest: w.digest}
		if r.Extra != nil {
			s.OwnHash = r.Extra.OwnHash
		}
		w.sightings = append(w.sightings, s)
	}
}

// gatherFacts sums up a room that has run to the end of its history.
func gatherFacts(big BigRoom, config sim.Config, room *sim.Room, witnesses []witness) *Facts {
	f := &Facts{Truth: *room.Truth(), Live: big.Live > 0, Reducer: big.Reducer(), Logs: map[string]LogFacts{}}
	f.Recent = history.Pos(big.Events - recentEvents(big.Events))
	f.Points = slices.DeleteFunc(slices.Clone(f.Points), func(p sim.Point) bool { return uint64(p.Pos) > big.Events })
	product := big.product()
	watched := map[string]bool{hottestKey: true}
	for _, s := range f.Splits {
		for _, key := range s.Keys {
			watched[key] = true
		}
	}
	for i, replica := range f.Replicas {
		log := LogFacts{End: witnesses[i].last, Sightings: witnesses[i].sightings, Values: map[string]string{}, Partitioned: partitioned(config, i)}
		for key, value := range room.State(i) {
			log.State = log.State.Add(product.keyHash(key, value))
			if watched[key] {
				log.Values[strings.Clone(key)] = string(product.value(key, value))
			}
		}
		f.Logs[replica] = log
	}
	return f
}

// partitioned returns the middle of each partition on a replica's log, which meanwhile gets only its side's share of the events.
func partitioned(config sim.Config, replica int) (ranges [][2]history.Pos) {
	for _, p := range config.Partitions {
		share := float64(len(p.Side)) / float64(config.Replicas)
		if !slices.Contains(p.Side, replica) {
			share = 1 - share
		}
		from, length := history.Pos(p.Event), history.Pos(p.Lasts.Seconds()*config.Rate*share)
		ranges = append(ranges, [2]history.Pos{from + length/10, from + length*9/10})
	}
	return ranges
}
