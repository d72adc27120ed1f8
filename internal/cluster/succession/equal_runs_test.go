package succession

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/pack/packtest"
)

// equalRuns is a Store in which every run has the records of one log.
type equalRuns struct{ *packtest.Log }

func (e equalRuns) Spans(_ context.Context, needs []Need) (spans []history.Span, _ error) {
	for _, n := range needs {
		for _, r := range n.Left {
			spans = append(spans, history.Span{Replica: e.Replica, Epoch: n.Run.Epoch, Prev: e.After[r.From-1].Chain, Chain: e.After[r.To].Chain, Records: e.Records[r.From : r.To+1]})
		}
	}
	return spans, nil
}

func (equalRuns) Checkpoint(context.Context, []Need, bool) (history.Checkpoint, error) {
	return history.Checkpoint{}, nil
}

// copyOf is what a node holds of a numbered run that follows the one before it at base.
func (e equalRuns) copyOf(epoch uint64, base, expired, last history.Pos) protocol.Run {
	epoch += 1 << 61 // a lower one would be the first release's
	r := protocol.Run{Claim: protocol.Claim{Epoch: epoch, Tag: epoch, Numbered: true}}
	if base > 0 {
		r.Claim.Base = protocol.Base{Pos: base, Chain: e.After[base].Chain, Epoch: epoch - 1}
	}
	if expired > base {
		r.Expired = expired
	}
	r.Extents = []protocol.Extent{{From: expired + 1, To: last, Prev: e.After[expired].Chain, Chain: e.After[last].Chain}}
	return r
}

func (e equalRuns) settle(nodes ...[]protocol.Run) *Log {
	log := resolve(nodes)[0]
	Check(log.Settle(context.Background(), e, e.Room))
	return log
}

// A frozen writer woke after its successor had sent 554 to 605 again. All but its last record have since expired.
func TestAFloorThatOneNodeCannotReadBreaksNoChain(t *testing.T) {
	e := equalRuns{packtest.NewLog("r", "a", 1, 901)}
	sound := []protocol.Run{e.copyOf(1, 0, 604, 605), e.copyOf(2, 553, 553, 901)}
	damaged := []protocol.Run{e.copyOf(1, 0, 604, 605), sound[1]}
	damaged[0].Extents[0].Prev = history.ChainHash{}
	for _, log := range []*Log{e.settle(sound, damaged), e.settle(damaged, sound)} {
		Equal(t, "the log", fmt.Sprint(log.Expired, log.End, log.Missing(true)), "553 901 []")
	}
}

func TestEqualRunsBreakNoChainHoweverTheyExpire(t *testing.T) {
	const end = 16
	e, random := equalRuns{packtest.NewLog("r", "a", 1, end)}, rand.New(rand.NewPCG(1, 2))
	between := func(from, to history.Pos) history.Pos { return from + history.Pos(random.IntN(int(to+1-from))) }
	for range 20000 {
		nodes := make([][]protocol.Run, 3)
		for epoch, base := uint64(1), history.Pos(0); epoch <= 3 && base < end; epoch++ {
			last := between(base+1, end)
			for i := range nodes {
				held := e.copyOf(epoch, base, between(base, last), last)
				if i > 0 { // the others may lag, have records that went with no floor, or be unable to read their floor
					to := between(base+1, last)
					held = e.copyOf(epoch, base, between(base, to), to)
					switch first := &held.Extents[0]; {
					case random.IntN(4) == 0 && first.From <= to:
						held.Damaged = Between(first.From, between(first.From, to))
					case random.IntN(4) == 0 && held.Expired > 0 && first.From <= to:
						first.Prev = history.ChainHash{}
					}
				}
				nodes[i] = append(nodes[i], held)
			}
			base = between(base+1, last)
		}
		log := e.settle(nodes...)
		masked := slices.ContainsFunc(log.Pieces, Piece.moved)
		if missing := log.Missing(true); len(missing) > 0 || masked {
			t.Fatalf("%v after %d, with moved pieces %v, from %s", missing, log.Expired, masked, describeCopies(nodes))
		}
	}
}

func describeCopies(nodes [][]protocol.Run) (text string) {
	for i, runs := range nodes {
		for _, r := range runs {
			first := r.Extents[0]
			text += fmt.Sprintf("\nnode %d, run %d after %d: %d-%d, damaged %v", i, r.Claim.Epoch-1<<61, r.Claim.Base.Pos, first.From, first.To, r.Damaged)
		}
	}
	return text
}
