package listing

import (
	"slices"

	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// A snapshot with no `from` may arrive before the records that led to it. If those add no event, as a repeat doesn't,
// it seems to drift from its source's last state. So such a drift is first listed only on that source's recorder's word.

// holdForSources leaves out the drifts whose guessed sources have more to read, until the next visit.
// It returns apart those whose sources are silent.
func (r *lister) holdForSources(current []*finding.Finding) (kept, unheard []*finding.Finding, _ error) {
	var awaited []string
	for _, found := range current {
		if log := r.openSourceOf(found); log != nil && !slices.Contains(awaited, log.Replica) {
			awaited = append(awaited, log.Replica)
		}
	}
	if len(awaited) == 0 {
		return current, nil, nil
	}
	head, err := r.FreshHead(awaited)
	if err != nil {
		return nil, nil, err
	}
	for _, found := range current {
		log := r.openSourceOf(found)
		i := slices.IndexFunc(head.Logs, func(l source.Log) bool { return log != nil && l.Replica == log.Replica })
		switch {
		case i >= 0 && head.Logs[i].End > log.End:
			r.listed.HoleDue = r.Now()
		case i >= 0 && head.Logs[i].Tail != source.Live && !head.Logs[i].Ended():
			unheard, r.listed.VouchDue = append(unheard, found), r.Now().Add(facts.HoleGrace)
		default:
			kept = append(kept, found)
		}
	}
	return kept, unheard, nil
}

// openSourceOf returns the open log whose last record is the guessed source of a drift that has yet to be listed, or nil.
func (r *lister) openSourceOf(found *finding.Finding) *timeline.Log {
	guessed := r.GuessUnder(found.Named())
	if guessed == nil || r.listed.named[found.ListedAs()] != nil {
		return nil
	} else if log := guessed.Source.Log; !log.Ended() && guessed.From.Pos == log.End {
		return log
	}
	return nil
}
