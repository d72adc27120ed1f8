package memory_test

import (
	"errors"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
)

func span(from, to history.Pos) source.Range { return source.Range{Replica: "a", From: from, To: to} }

// gapped holds positions 1-100 without 21-30.
func gapped(t *testing.T) *memory.Source {
	logs, _, _ := sim.Generate(sim.Config{Replicas: 1, Events: 100})
	s := &memory.Source{Interval: 8, SpanSize: 16}
	if err := s.Append("r", "a", slices.Delete(logs[0], 20, 30)...); err != nil {
		t.Fatal(err)
	}
	return s
}

func TestSpansChainAcrossAGap(t *testing.T) {
	spans, err := gapped(t).Read(t.Context(), "r", []source.Range{span(1, 20), span(31, 100)})
	if err != nil {
		t.Fatal(err)
	}
	chain, last := history.ChainStart("r", "a"), history.Pos(0)
	for _, s := range spans {
		if s.Prev != chain || s.First() != last+history.Pos(s.Gap)+1 || s.ChainAt(s.Last()) != s.Chain {
			t.Fatalf("the span %d-%d doesn't follow position %d", s.First(), s.Last(), last)
		}
		for _, c := range s.Checkpoints {
			if c.Pos%8 != 0 || c.Chain != s.ChainAt(c.Pos) || c.Blind != (c.Pos > 20) || c.Gapped != c.Blind {
				t.Errorf("wrong checkpoint %+v", c)
			}
		}
		chain, last = s.Chain, s.Last()
	}
	if last != 100 {
		t.Errorf("the spans end at %d", last)
	}
}

func TestReadNamesAllThatItLacks(t *testing.T) {
	s := gapped(t)
	s.Expire("r", "a", 12)
	s.Lose("r", span(50, 51), source.Chain)
	want := []source.Missing{
		{Range: span(2, 8), Reason: source.Expired}, {Range: span(21, 30), Reason: source.Gap},
		{Range: span(50, 51), Reason: source.Chain}, {Range: span(101, 105), Reason: source.Unflushed},
	}
	var lacks *source.MissingError
	if _, err := s.Read(t.Context(), "r", []source.Range{span(2, 105)}); !errors.As(err, &lacks) || !slices.Equal(lacks.Missing, want) {
		t.Errorf("got %v, want %v", err, want)
	}
}
