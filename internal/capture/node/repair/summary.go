package repair

import (
	"slices"

	"github.com/fxamacker/cbor/v2"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/capture/node/internal/holdings"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/format/field"
)

func summarize(name string, room store.Room) protocol.Summary {
	return summarizeExcerpt(name, store.Excerpt{Room: room, Digest: room.Digest()})
}

func summarizeExcerpt(name string, x store.Excerpt) protocol.Summary {
	held, n := make([]byte, 0, 128), 0
	for _, log := range x.Logs {
		for i := range log.Runs {
			if run := &log.Runs[i]; len(run.Extents) > 0 || run.Expired > 0 {
				stretches := readable(run)
				held = field.Uints(held, x.Place(n), uint64(run.Expired), uint64(len(stretches)))
				for _, s := range stretches {
					held = field.Uints(held, uint64(s.From), uint64(s.To))
				}
			}
			n++
		}
	}
	return protocol.Summary{Room: name, Runs: x.Digest, Held: cbor.ByteString(held)}
}

// placesIn appends those of the runs that a summary describes.
func placesIn(places []uint64, summary protocol.Summary) []uint64 {
	for in := field.NewReader([]byte(summary.Held)); len(in.Rest()) > 0; {
		places = append(places, in.Uint())
		in.Uint()
		for range 2 * in.Count() {
			in.Uint()
		}
	}
	return places
}

// readable returns the positions of a run that this node can serve.
func readable(run *store.Run) succession.Set {
	held := make([]protocol.Interval, len(run.Extents))
	for i := range run.Extents {
		held[i] = protocol.Interval{From: run.Extents[i].From, To: run.Extents[i].To}
	}
	set := succession.SetOf(held)
	for _, d := range run.Damaged {
		set = set.Without(succession.Between(d.From, d.To))
	}
	return set
}

// nearby is how few records may lie between two holes that are fetched as one. A
// slow node misses every other pack, and a peer looks up each hole by itself.
const nearby = 256

// lackedOf returns those of some positions that have neither expired here nor are
// held, and the short stretches between them.
func lackedOf(run *store.Run, from, to history.Pos) succession.Set {
	if e := run.Extents; len(e) == 1 && len(run.Damaged) == 0 && e[0].From <= from && to <= e[0].To {
		return nil
	}
	holes := succession.Between(max(from, run.Expired+1), to).Without(readable(run))
	for i := 1; i < len(holes); i++ {
		if holes[i].From-holes[i-1].To <= nearby {
			holes[i-1].To = holes[i].From
		}
	}
	return succession.SetOf(holes)
}

// isOldest reports whether one of some runs has the log begin at the first.
func isOldest(runs []store.Run) bool {
	return slices.ContainsFunc(runs, func(later store.Run) bool {
		claim, err := protocol.DecodeClaim(later.Claim)
		return err == nil && claim.Spent.Oldest == runs[0].Epoch
	})
}

// lackedBySummary lists the records that a peer has and this node lacks. It
// reports false if there may be more to copy than records, which takes a Head, or all the room's runs.
func lackedBySummary(theirs protocol.Summary, mine store.Excerpt) (parts []protocol.Part, ok bool) {
	in, n := field.NewReader([]byte(theirs.Held)), 0
	for _, log := range mine.Logs {
		for i := range log.Runs {
			peek := in
			if n++; in.Done() || peek.Uint() != mine.Place(n-1) {
				continue
			}
			in = peek
			run, expired := &log.Runs[i], history.Pos(in.Uint())
			if expired > run.Expired {
				if _, base := holdings.ClaimBase(run.Claim); mine.Places != nil || !readable(run).Covers(max(run.Expired, base)+1, expired) || isOldest(log.Runs[i:]) {
					return nil, false
				}
			}
			for range in.Count() {
				lacked := lackedOf(run, history.Pos(in.Uint()), min(history.Pos(in.Uint()), history.MaxPos))
				parts = append(parts, protocol.PartsOf(protocol.LogID{Room: theirs.Room, Replica: log.Replica}, run.Epoch, lacked)...)
			}
		}
	}
	return parts, in.Done()
}
