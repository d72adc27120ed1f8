package verdict

import (
	"context"
	"maps"
	"slices"

	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/marks"
)

// tally is the sweeper's ledger for one stretch, with the pages that its findings are stored in.
type tally struct {
	ledger *examine.Ledger
	pages  map[int][]*examine.Finding
	pageOf map[*examine.Finding]int
	dirty  map[int]bool
}

// tallyFor sets where a thread goes on from, and returns a tally that knows all the damage there.
func (v *visit) tallyFor(t *thread) (*tally, error) {
	var kept *tally
	if t.saved != nil {
		v.locked(func() { kept = v.tallies[t.saved.Generation] })
	}
	if kept != nil {
		kept.ledger.Rebind(&t.Stretch)
		_, err := t.resume()
		return kept, err
	}
	ledger, _, err := t.prepare(true)
	if err != nil {
		return nil, err
	}
	fresh := &tally{ledger: ledger, pages: map[int][]*examine.Finding{}, pageOf: map[*examine.Finding]int{}, dirty: map[int]bool{}}
	for i, findings := range t.pages {
		fresh.hold(i, findings)
	}
	ledger.Changed = func(f *examine.Finding) {
		if i, filed := fresh.pageOf[f]; filed {
			fresh.dirty[i] = true
		}
	}
	return fresh, nil
}

func (t *tally) hold(page int, findings []*examine.Finding) {
	t.pages[page] = append(t.pages[page], findings...)
	for _, f := range findings {
		t.pageOf[f] = page
	}
}

// file adds the new findings to the stretch's pages, and rewrites those that changed.
func (t *tally) file(ctx context.Context, book *marks.Book, s *marks.Stretch) error {
	found := slices.DeleteFunc(t.ledger.Found, func(f *examine.Finding) bool {
		return f.Standing == examine.Void || f.Standing == examine.Tentative && f.Healed()
	})
	t.ledger.Found = nil
	page := len(s.Pages)
	if len(found) > 0 && page > 0 && s.Pages[page-1].Count < marks.PageSize {
		if page--; t.pages[page] == nil {
			findings, err := book.Findings(ctx, s.Pages[page])
			if err != nil {
				return err
			}
			t.hold(page, findings)
		}
	}
	for ; len(found) > 0; page++ {
		n := min(len(found), marks.PageSize-len(t.pages[page]))
		t.hold(page, found[:n])
		t.dirty[page], found = true, found[n:]
	}
	for _, i := range slices.Sorted(maps.Keys(t.dirty)) {
		if err := book.Write(s, i, t.pages[i]); err != nil {
			return err
		}
		if s.Pages[i].Healed != examine.Never {
			for _, f := range t.pages[i] {
				delete(t.pageOf, f)
			}
			delete(t.pages, i)
		}
	}
	clear(t.dirty)
	return nil
}
