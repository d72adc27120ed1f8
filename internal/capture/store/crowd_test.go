package store

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/pack/packtest"
)

func TestALogOfACrowdSharesItsBlockWithFewOthers(t *testing.T) { bubble(t, checkACrowdsBlocks) }

// checkACrowdsBlocks needs a clock that stands still, since drafts also end with age.
func checkACrowdsBlocks(t *testing.T) {
	const records = 5
	s := openOn(t, vfs.NewMem())
	logs := make([]*packtest.Log, 10*crowd)
	for i := range logs {
		logs[i] = packtest.NewLog("r", fmt.Sprint(i), 1, records)
	}
	for pos := range history.Pos(records) {
		for i, l := range logs {
			put(t, s, l.Run(uint64(1+i), pos+1, pos+1))
		}
	}
	for i, l := range logs {
		wantWhole(t, s, l, uint64(1+i))
	}
	Check(s.Flush(t.Context()))
	for i, l := range logs {
		blocks := everything(s, l, uint64(1+i))
		Equal(t, "its blocks", len(blocks), 1)
		Equal(t, "the logs in it", len(Must(block.Open(blocks[0].Data)).Extents), crowd)
	}
}

func TestAMergeJoinsNoCrowdInOneBlock(t *testing.T) {
	var blocks []usedBlock
	for i := range 3 * crowd {
		l := packtest.NewLog("r", fmt.Sprint(i), 1, 1)
		data := blockOf(l, 1, 1, 1).Data
		entries := []runEntry{{idOf(l, 1), entry{Stretch: Stretch{From: 1, To: 1}}}}
		blocks = append(blocks, usedBlock{storedBlock{Block: Block{Data: data, Arrived: time.Now(), Opened: Must(block.Open(data))}}, entries})
	}
	Equal(t, "joined", fitInOne(blocks), crowd)
}

func TestRunsThatAreAddedTogetherLieAsIfAddedInTurn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var together, inTurn room
	for range 200 {
		claims := make([]Claim, 1+random.IntN(12))
		for i := range claims {
			claims[i].RunID = RunID{"r", fmt.Sprint(random.IntN(30)), random.Uint64N(30)}
			inTurn.run(claims[i].Replica, claims[i].Epoch)
		}
		together.addRuns(claims)
		Equal(t, "runs", together.runs, inTurn.runs)
	}
}
