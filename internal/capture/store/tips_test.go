package store

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/field"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/pack/packtest"
)

func hasTip(s *Store, l *packtest.Log) bool {
	return s.drafter.tips.find(s.drafter.tips.hash(l.Room, l.Replica)) != nil
}

// Each change comes between two runs, of which the second would continue the tip.
func TestATipHeedsEveryChangeToItsRoom(t *testing.T) {
	l, fork := packtest.NewLog("r", "a", 1, 40), packtest.NewLog("r", "a", 2, 40)
	blocksOf := func(t *testing.T, run pack.Run) []Block {
		other := openOn(t, vfs.NewMem())
		put(t, other, run)
		return everything(other, l, 1)
	}
	for name, c := range map[string]struct {
		change  func(*testing.T, *Store)
		refused []Refusal
		held    []Stretch
	}{
		"none":      {func(*testing.T, *Store) {}, nil, []Stretch{{From: 1, To: 20}}},
		"claim":     {func(_ *testing.T, s *Store) { Check(s.Claim([]Claim{{idOf(l, 2), []byte("x")}})) }, nil, []Stretch{{From: 1, To: 20}}},
		"successor": {func(t *testing.T, s *Store) { put(t, s, fork.Run(2, 11, 12)) }, []Refusal{{Index: 0, Err: ErrSucceeded}}, []Stretch{{From: 1, To: 20}}},
		"later run": {func(t *testing.T, s *Store) { put(t, s, l.Run(1, 31, 40)) }, nil, []Stretch{{From: 1, To: 20}, {From: 31, To: 40}}},
		"import":    {func(t *testing.T, s *Store) { Check(s.Import(blocksOf(t, l.Run(1, 11, 30)))) }, nil, []Stretch{{From: 1, To: 30}}},
		"import of a fork": {
			func(t *testing.T, s *Store) { Check(s.Import(blocksOf(t, fork.Run(1, 15, 30)))) }, []Refusal{{Index: 0, Err: ErrConflict}}, []Stretch{{From: 1, To: 10}, {From: 15, To: 30}},
		},
		"expiry": {
			func(_ *testing.T, s *Store) { Check(s.Expire(l.Room, Floors{idOf(l, 1): {l.After[15]}})) },
			[]Refusal{{Err: ErrLapsed, Positions: Stretch{From: 11, To: 15}}}, []Stretch{{From: 16, To: 20}},
		},
		"drop": {func(_ *testing.T, s *Store) { Must(s.Drop("r", false, func(Room) bool { return true })) }, nil, []Stretch{{From: 11, To: 20}}},
	} {
		for _, wait := range []time.Duration{0, 61 * time.Second} { // which hands the tip on to a new draft
			t.Run(name+" after "+wait.String(), func(t *testing.T) {
				bubble(t, func(t *testing.T) {
					s := openOn(t, vfs.NewMem())
					put(t, s, l.Run(1, 1, 5))
					put(t, s, l.Run(1, 6, 10))
					for range wait / time.Second { // the room is in use, and stays in memory
						time.Sleep(time.Second)
						put(t, s, l.Run(1, 1, 1))
					}
					Equal(t, "has a tip", hasTip(s, l), true)
					c.change(t, s)
					Equal(t, "refused", timeless(Must(s.Append(t.Context(), packtest.Pack(l.Run(1, 11, 20))))), c.refused)
					for range 2 {
						var held []Stretch
						for _, e := range holdingOf(s, l, 1).Extents {
							held = append(held, Stretch{From: e.From, To: e.To})
						}
						if Equal(t, "held", held, c.held); name != "import of a fork" {
							readable(t, s, l, 1)
						}
						Check(s.Flush(t.Context()))
					}
				})
			})
		}
	}
}

func TestReplicasShareBodiesAndKeepTheirOwnTimes(t *testing.T) {
	const records = 300
	s := Must(Open(Options{Dir: "data", FS: vfs.NewMem(), Memory: 16 << 20}))
	defer s.Close()
	payload := bytes.Repeat([]byte("x"), 1500)
	sent := map[string][]byte{}
	var wants []Want
	for n, replica := range []string{"a", "b", "c"} {
		chain := history.ChainStart("r", replica)
		for pos := history.Pos(1); pos <= records; pos++ {
			record := history.Record{ID: history.ID{Origin: "o", Seq: uint64(pos)}, Payload: payload, Time: int64(pos)*10 + int64(n)}
			content := record.AppendContent(nil)
			run := pack.Run{Room: "r", Replica: replica, Epoch: 1, First: pos, Prev: chain, Contents: [][]byte{content}}
			chain = new(history.Chainer).Next(chain, pos, content)
			run.Chain, sent[replica] = chain, field.Text(sent[replica], content)
			put(t, s, run)
		}
		wants = append(wants, Want{replica, 1, 1, records})
	}
	if held := s.Stats().HeldBytes; held > int64(len(sent["a"])*3/2) { // the cache of models forgets a few
		t.Errorf("three copies of %d bytes take %d", len(sent["a"]), held)
	}
	var bodies [][]byte
	got := map[string][]byte{}
	Check(s.ReadLoose("r", wants, math.MaxInt, func(l Loose) {
		if l.Twin == 0 {
			bodies = append(bodies, bytes.Clone(l.Content))
			l.Twin = len(bodies)
		}
		_, stamp := history.SplitContent(bodies[l.Twin-1])
		binary.LittleEndian.PutUint64(stamp, uint64(l.Pos)*10+uint64(l.Want))
		got[wants[l.Want].Replica] = field.Text(got[wants[l.Want].Replica], bodies[l.Twin-1])
	}, func(blocks []Block) { Equal(t, "blocks", len(blocks), 0) }))
	Equal(t, "loose contents, given their times", got, sent)

	clear(got)
	for _, b := range Must(s.Read("r", wants, math.MaxInt)) {
		for _, span := range Must(block.Decode(b.Data)) {
			for i := range span.Records {
				got[span.Replica] = field.Text(got[span.Replica], span.Records[i].AppendContent(nil))
			}
		}
	}
	Equal(t, "contents", got, sent)
}

func TestAViewOutlastsItsDraft(t *testing.T) {
	s, l := openOn(t, vfs.NewMem()), packtest.NewLog("r", "a", 1, 400)
	put(t, s, l.Run(1, 1, 400))
	views := s.views("r", Want{"a", 1, 1, 400})
	defer s.drafter.closeViews(views)
	Check(s.Flush(t.Context()))
	put(t, s, packtest.NewLog("q", "a", 2, 400).Run(1, 1, 400)) // it would take the same chunks
	Check(l.Check(&Must(s.spelling("r", nil).drafted(new(expander), views[0]))[0]))
}
