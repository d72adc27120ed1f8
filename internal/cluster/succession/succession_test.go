package succession

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
)

func TestSetsAgreeWithBitmaps(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() (set Set, bits uint64) {
		for range random.IntN(5) {
			from := history.Pos(random.IntN(50))
			to := from + history.Pos(random.IntN(12))
			set, bits = set.Union(Between(from, to)), bits|(1<<(to+1)-1<<from)
		}
		return set, bits
	}
	for range 5000 {
		a, aBits := draw()
		b, bBits := draw()
		for want, got := range map[uint64]Set{aBits | bBits: a.Union(b), aBits &^ bBits: a.Without(b), aBits & bBits: a.Intersect(b)} {
			for pos := range history.Pos(64) {
				if got.Has(pos) != (want>>pos&1 == 1) || !slices.Equal(got, SetOf(slices.Clone(got))) {
					t.Fatalf("%v and %v gave %v, want %b", a, b, got, want)
				}
			}
		}
	}
}

// chain stands for the hash after a position, whoever wrote it.
func chain(pos history.Pos) history.ChainHash { return history.ChainHash{byte(pos)} }

// run holds the positions between each pair of bounds, as a release that fenced wrote it.
func run(epoch, parent uint64, base history.Pos, bounds ...history.Pos) protocol.Run {
	r := protocol.Run{Claim: protocol.Claim{Epoch: epoch, Fencing: true, Base: protocol.Base{Pos: base, Chain: chain(base), Epoch: parent}}}
	for pair := range slices.Chunk(bounds, 2) {
		r.Extents = append(r.Extents, protocol.Extent{From: pair[0], To: pair[1], Prev: chain(pair[0] - 1), Chain: chain(pair[1])})
	}
	return r
}

func with(r protocol.Run, change func(*protocol.Run)) protocol.Run {
	change(&r)
	return r
}

func resolve(nodes [][]protocol.Run) []*Log {
	var answers []Answer
	for i, runs := range nodes {
		answers = append(answers, Answer{Node: fmt.Sprint(i), Holding: protocol.Holding{Logs: []protocol.Log{{Replica: "a", Runs: runs}}}})
	}
	return Resolve(answers)
}

func TestResolve(t *testing.T) {
	type nodes = [][]protocol.Run
	for name, c := range map[string]struct {
		nodes nodes
		want  string
	}{
		"holes fill each other": {nodes{{run(1, 0, 0, 1, 5, 9, 12)}, {run(1, 0, 0, 4, 9)}}, "1:1-12 end 12"},
		"a hole on all nodes":   {nodes{{run(1, 0, 0, 1, 5, 9, 12)}, {run(1, 0, 0, 1, 6)}}, "1:1-12 gap7-8 end 12"},
		"a superseded tail":     {nodes{{run(1, 0, 0, 1, 12)}, {run(2, 1, 10, 11, 11)}}, "1:1-10 2:11-11 end 11"},
		"a claim alone":         {nodes{{run(1, 0, 0, 1, 12), run(2, 0, 0)}}, "1:1-12 end 12"},
		"a base alone":          {nodes{{run(1, 0, 0, 1, 12), run(2, 1, 10)}}, "1:1-10 end 10"},
		"the base, not the epoch, picks between two tails": {
			nodes{{run(1, 0, 0, 1, 15), run(3, 1, 15, 16, 20)}, {run(1, 0, 0, 1, 10), run(2, 1, 10, 11, 13)}}, "1:1-15 3:16-20 end 20",
		},
		"a base in a run that nobody has": {nodes{{run(2, 1, 10, 11, 12)}}, "1:1-10 2:11-12 gap1-10 end 12"},
		"a lost tail outlives its run": {
			nodes{{with(run(1, 0, 0, 1, 10), func(r *protocol.Run) { r.Claim.End = 14 }), run(2, 1, 10)}}, "1:1-10 gap11-14 end 14",
		},
		"copies that contradict each other": {
			nodes{{run(1, 0, 0, 1, 10)}, {with(run(1, 0, 0, 1, 10), func(r *protocol.Run) { r.Extents[0].Chain[1]++ })}}, "1:1-10 chain1-10 end 10",
		},
		"a base off its parent's chain": {
			nodes{{run(1, 0, 0, 1, 10), with(run(2, 1, 10), func(r *protocol.Run) { r.Claim.Base.Chain[1]++ })}}, "1:1-10 chain1-10 end 10",
		},
		"damage with no other copy": {
			nodes{{with(run(1, 0, 0, 1, 10), func(r *protocol.Run) { r.Damaged = Between(3, 6) })}, {run(1, 0, 0, 1, 4)}}, "1:1-10 chain5-6 end 10",
		},
		"forgotten runs have expired, also for a node that has yet to expire the next": {
			nodes{{run(2, 1, 10, 11, 20), with(run(3, 2, 20, 21, 22), func(r *protocol.Run) { r.Claim.Spent.Oldest = 2 })}}, "2:11-20 3:21-22 end 22 expired 20",
		},
		"one node's clock expires too much": {
			nodes{{with(run(1, 0, 0, 9, 10), func(r *protocol.Run) { r.Expired = 8 })}, {with(run(1, 0, 0, 5, 10), func(r *protocol.Run) { r.Expired = 4 })}, {run(1, 0, 0)}},
			"1:1-10 end 10 expired 4",
		},
	} {
		t.Run(name, func(t *testing.T) {
			for range 2 {
				log := resolve(c.nodes)[0]
				var got strings.Builder
				for _, p := range log.Pieces {
					fmt.Fprintf(&got, "%d:%d-%d ", p.Run.Epoch, p.From, p.To)
				}
				for _, m := range log.Missing(true) {
					fmt.Fprintf(&got, "%s%d-%d ", m.Reason, m.From, m.To)
				}
				if fmt.Fprintf(&got, "end %d", log.End); log.Expired > 0 {
					fmt.Fprintf(&got, " expired %d", log.Expired)
				}
				if got.String() != c.want {
					t.Errorf("got %q, want %q", got.String(), c.want)
				}
				slices.Reverse(c.nodes)
			}
		})
	}
}

// writer is a run by number, which holds the positions after expired.
func writer(epoch uint64, base, expired, last history.Pos) protocol.Run {
	r := run(epoch, epoch-1, base, expired+1, last)
	r.Claim.Fencing, r.Claim.Tag, r.Claim.Numbered = false, epoch, true
	if expired > base {
		r.Expired = expired
	}
	return r
}

// Two writers' records arrive at different times, so they expire apart.
func TestAForkIsRefusedUntilEitherSideHasExpired(t *testing.T) {
	const base, end = 3, 8
	for first := history.Pos(0); first <= end; first++ {
		for last := history.Pos(base + 1); last <= end+2; last++ {
			for second := history.Pos(base); second <= last; second++ {
				runs := []protocol.Run{writer(1, 0, first, end), writer(2, base, second, last)}
				log := resolve([][]protocol.Run{runs, runs})[0]
				unchecked := Between(max(base, log.Expired)+1, min(end, last))
				for _, o := range log.overlaps {
					unchecked = unchecked.Without(o.positions)
				}
				if len(unchecked) > 0 {
					t.Errorf("expired to %d and %d of %d: %v is served, and never compared", first, second, last, unchecked)
				}
				if want := max(first, runs[1].Expired); log.Expired != want {
					t.Errorf("expired to %d and %d of %d: the log has expired to %d, want %d", first, second, last, log.Expired, want)
				} else if want > 0 && log.pieceAt(want).Run.Expired() != want {
					t.Errorf("expired to %d and %d of %d: the run that supplies %d has no checkpoint there", first, second, last, want)
				}
			}
		}
	}
}

// floors is a Store that has only the checkpoints at which runs have expired, or later ones begin.
type floors struct{ Store }

func (floors) Checkpoint(_ context.Context, needs []Need, _ bool) (history.Checkpoint, error) {
	return history.Checkpoint{Pos: min(needs[0].Run.Expired(), needs[0].Left[0].From)}, nil
}

func TestOneSideOfAForkDoesNotStartFromTheOthersCheckpoint(t *testing.T) {
	for _, forked := range []bool{false, true} {
		for short := range 2 {
			runs := []protocol.Run{writer(1, 0, 3, 9), writer(2, 3, 3, 9)}
			runs[1-short].Extents = run(0, 0, 0, 4, 6, 7, 9).Extents
			runs[short] = writer(runs[short].Claim.Epoch, runs[short].Claim.Base.Pos, 6, 6)
			if e := &runs[short].Extents[0]; forked {
				e.Prev[1], e.Chain[1] = 1, 1
			}
			log := resolve([][]protocol.Run{runs, runs})[0]
			if err := log.Settle(t.Context(), floors{}, "r"); err != nil {
				t.Fatal(err)
			}
			begins := map[bool]history.Pos{true: 6, false: 3}[forked] // the same records last as long as their last copy
			if c, err := log.Checkpoint(t.Context(), floors{}, 6); err != nil || c.Pos != begins || log.Expired != begins || c.Blind != forked {
				t.Errorf("run %d has expired, forked %v: the checkpoint is %+v, %v", short+1, forked, c, err)
			}
		}
	}
}

func TestAnUnfencedBaseKeepsItsRivalsWhenItIsHandedOn(t *testing.T) {
	unfenced := with(run(2, 1, 10), func(r *protocol.Run) { r.Claim.Unfenced = true })
	runs := []protocol.Run{run(1, 0, 0, 1, 15), unfenced, run(3, 1, 10), run(4, 1, 10, 11, 12)}
	log := resolve([][]protocol.Run{runs, runs})[0]
	if len(log.overlaps) != 1 || !slices.Equal(log.overlaps[0].positions, Between(11, 12)) || log.End != 15 {
		t.Errorf("the log ends at %d, with the overlaps %v", log.End, log.overlaps)
	}
	if spent := log.Spent(); spent.Oldest > 1 || (spent.After < 2 && spent.Before > 1) {
		t.Errorf("the spent runs are %+v", spent)
	}
}

// FuzzResolve decodes any bytes as two nodes' answers, which must never crash or hang a reader.
func FuzzResolve(f *testing.F) {
	f.Add(protocol.Encode([][]protocol.Run{{run(1, 0, 0, 1, 15), run(3, 1, 15, 16, 20)}, {run(1, 0, 0, 1, 10), run(2, 1, 10, 11, 13)}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var nodes [][]protocol.Run
		if protocol.Decode(encoded, &nodes) != nil {
			return
		}
		for _, log := range resolve(nodes) {
			last := history.Pos(0)
			for _, p := range log.Pieces {
				if p.From <= last || p.To < p.From {
					t.Fatalf("the pieces %v overlap", log.Pieces)
				}
				last = p.To
			}
			unlisted := Between(log.Expired+1, log.End)
			for _, m := range log.Describe(true, nil).Missing {
				unlisted = unlisted.Without(Between(m.From, m.To))
			}
			for _, p := range log.Pieces {
				unlisted = unlisted.Without(p.Positions())
			}
			if len(unlisted) > 0 {
				t.Fatalf("%v is in none of the pieces %v, and isn't missing", unlisted, log.Pieces)
			}
			log.Spent()
		}
	})
}
