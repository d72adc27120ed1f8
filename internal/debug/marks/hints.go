package marks

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/pass"
)

// mostHints bounds the stored hints of each sort. One that is forgotten is learned again.
const mostHints = 1024

// Hints returns what earlier passes have learned by guessing wrong.
func (b *Book) Hints(origins *history.Origins) *pass.Hints {
	dots := func(ids []history.ID) map[history.Dot]bool {
		dots := map[history.Dot]bool{}
		for _, id := range ids {
			dots[origins.Dot(id)] = true
		}
		return dots
	}
	return &pass.Hints{Late: dots(b.Late), Tying: dots(b.Tying)}
}

// KeepHints takes the place of those that the book had.
func (b *Book) KeepHints(hints *pass.Hints, origins *history.Origins) {
	ids := func(dots map[history.Dot]bool) (ids []history.ID) {
		for dot := range dots {
			ids = append(ids, origins.ID(dot))
		}
		return ids[:min(len(ids), mostHints)]
	}
	b.Late, b.Tying = ids(hints.Late), ids(hints.Tying)
}
