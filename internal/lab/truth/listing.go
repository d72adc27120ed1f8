package truth

import (
	"example.com/splitpoint/internal/debug/verdict"
)

// CheckListing returns the first mistake in what a sweeper lists once it has read all of a view, or nil.
// It demands no split: which of them the records decide is for the verdict to say.
func (j *Judge) CheckListing(listing verdict.Listing, view View) (m *Mistake) {
	h := j.hear(new(verdict.Report), view)
	if listing.WrongReducer {
		h.report.Reason = "reducer"
		if !h.mayRefuse() {
			return mistake("listing: the right reducer is called wrong", "")
		}
	}
	for _, c := range listing.Splits {
		m = worst(m, h.checkNamed(c, nil))
	}
	if listing.Unexplained != "" && h.allEndEqual() {
		m = worst(m, mistake("equal replicas are said to differ", "%s", listing.Unexplained))
	}
	return m.about("listing")
}

// CheckEarlyListing is CheckListing for logs that have yet to grow. Each split is then a lead: real, as of some earlier end.
func (j *Judge) CheckEarlyListing(listing verdict.Listing, view View) (m *Mistake) {
	for _, c := range listing.Splits {
		h := j.hear(&verdict.Report{Lead: c}, view)
		h.growing = true
		if listing.WrongReducer {
			h.report.Reason = "reducer"
		}
		_, wrong := h.recognize(c)
		m = worst(m, wrong)
	}
	if listing.Unexplained != "" && j.hear(new(verdict.Report), view).flawless() {
		m = worst(m, mistake("equal replicas are said to differ", "%s", listing.Unexplained))
	}
	return m.about("early listing")
}
