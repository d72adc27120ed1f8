package verdict

import (
	"cmp"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/marks"
)

// A room may have a million findings, so a thread reads only the sweeper's pages that its answer depends on.

// eagerPages is how many pages of unhealed findings a query reads as a matter
// of course. With more, it first tries to do with the earliest.
const eagerPages = 3

// errPartial says that a thread must be examined again, with all its unhealed findings.
var errPartial = errors.New("the answer depends on findings that weren't read")

// unhealed reports whether a page has damage that the examination may yet heal.
func (t *thread) unhealed(page marks.Page) bool { return page.First < t.upTo && page.Healed >= t.upTo }

func (t *thread) unhealedPages() (pages []int) {
	for i, page := range t.saved.Pages {
		if t.unhealed(page) {
			pages = append(pages, i)
		}
	}
	return pages
}

// load reads pages, and winds their findings back to where the examination starts.
func (t *thread) load(pages []int) error {
	loaded := make([][]*examine.Finding, len(pages))
	var group errgroup.Group
	group.SetLimit(16)
	for n, i := range pages {
		group.Go(func() (err error) {
			loaded[n], err = t.in.book.Findings(t.in.ctx, t.saved.Pages[i])
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for n, i := range pages {
		t.noteLaterHurt(loaded[n])
		t.pages[i] = slices.DeleteFunc(loaded[n], func(f *examine.Finding) bool { return f.Clock >= t.swept() })
		if t.recalledTo > 0 {
			t.pages[i] = t.recalled(t.pages[i])
		}
		for _, f := range t.pages[i] {
			if t.upTo != examine.Never {
				f.Rewind(t.swept())
			}
		}
	}
	return nil
}

// filter picks findings, and says which pages can hold any.
type filter struct {
	page    func(*thread, marks.Page) bool
	finding func(*thread, *examine.Finding) bool
	lasting bool // no finding that has healed passes
}

// earliest returns the findings that pass a filter and rank no later than a
// position, in order. If the position is zero it stops at the first rank found.
func (t *thread) earliest(want filter, through history.Pos) ([]*examine.Finding, error) {
	var found []*examine.Finding
	asked, narrowing := through, through == 0
	through = cmp.Or(through, history.MaxPos)
	consider := func(findings []*examine.Finding) {
		for _, f := range findings {
			if f.Rank.Pos <= through && want.finding(t, f) {
				if found = append(found, f); narrowing {
					through = f.Rank.Pos
				}
			}
		}
	}
	consider(t.fresh)
	consider(t.own)
	var pages []int
	for i := 0; t.upTo > 0 && i < len(t.saved.Pages); i++ {
		if page := t.saved.Pages[i]; page.First < t.swept() && want.page(t, page) {
			pages = append(pages, i)
		}
	}
	slices.SortStableFunc(pages, func(i, j int) int { return cmp.Compare(t.saved.Pages[i].Rank, t.saved.Pages[j].Rank) })
	for _, i := range pages {
		if t.saved.Pages[i].Rank > through {
			break
		}
		if _, loaded := t.pages[i]; !loaded {
			if t.partial && t.unhealed(t.saved.Pages[i]) {
				return nil, errPartial
			}
			if err := t.load([]int{i}); err != nil {
				return nil, err
			}
		}
		consider(t.pages[i])
	}
	found = slices.DeleteFunc(found, func(f *examine.Finding) bool { return f.Rank.Pos > through })
	if err := t.settleAstride(through); err != nil {
		return nil, err
	}
	if settled, err := t.settleUnsure(found); err != nil {
		return nil, err
	} else if settled {
		return t.earliest(want, asked)
	}
	if t.partial && slices.ContainsFunc(found, func(f *examine.Finding) bool { return f.Clock >= t.upTo }) {
		return nil, errPartial
	}
	if t.ledger != nil && !t.partial {
		if resolved, err := t.ledger.ResolveThrough(through, want.lasting); err != nil {
			return nil, err
		} else if resolved {
			t.fresh = t.ledger.Found
			return t.earliest(want, asked)
		}
	}
	slices.SortFunc(found, (*examine.Finding).Compare)
	return found, t.failure
}

// find is earliest, reading more of the sweeper's findings if that is what it takes.
func (t *thread) find(want filter, through history.Pos) ([]*examine.Finding, error) {
	found, err := t.earliest(want, through)
	if !errors.Is(err, errPartial) {
		return found, err
	}
	if t.worthAWait() {
		return nil, errCrowded
	}
	t.crowded = t.showsOnlyDamage()
	if err := t.examine(true); err != nil {
		return nil, err
	}
	if t.crowded && t.recalledTo > 0 {
		return t.find(want, through) // it may need replay after all
	}
	return t.earliest(want, through)
}
