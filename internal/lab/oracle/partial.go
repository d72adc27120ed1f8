package oracle

import (
	"errors"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// CheckPartial is Check for a query that can't know the earliest split, since it
// only bisects or the room's start has expired. It must still name no false
// culprit, and not agree while the replicas differ.
func (r *Ruling) CheckPartial(report *verdict.Report) error {
	whole := !slices.ContainsFunc(r.pairs, func(p *pair) bool { return p.final() && !r.retained(p) })
	switch {
	case report.Outcome == verdict.Split:
		culprit, err := r.recognize(report.Culprit, report.Quick)
		if err != nil {
			return fmt.Errorf("the culprit %w", err)
		}
		if older := r.expiredDamage(culprit); older != nil {
			return fmt.Errorf("it names a culprit, though %v has expired and never heals", older)
		}
	case report.Outcome == verdict.Agree && r.differAtEnd == yes && slices.ContainsFunc(r.pairs, r.showsDifference):
		return errors.New("it agrees, though the replicas differ at the end")
	case report.Outcome == verdict.Refused && (report.Reason != source.Expired || whole && !r.mayHaveDiffered()):
		return fmt.Errorf("it refuses a whole history: %s", report.Reason)
	}
	return nil
}

// mayHaveDiffered reports whether there is any ground for the refusal that the replicas differed where
// retention begins. An event that went wrong after it is none, unless a snapshot may have carried it.
func (r *Ruling) mayHaveDiffered() bool {
	restores := slices.ContainsFunc(r.Replicas, func(replica string) bool { return slices.ContainsFunc(r.Logs[replica], isRestore) })
	expired := func(s *step) bool { return s != nil && s.Pos <= r.Expired[s.replica] }
	early := func(s *split) bool {
		return restores || s.kind == verdict.Drift || expired(s.step) || expired(s.pair.sides[1-s.side].event[s.ID])
	}
	return slices.ContainsFunc(r.splits, early) || r.hasOrderSplit() || slices.ContainsFunc(r.pairs, r.unevenAtExpiry)
}

// expiredDamage returns a split that can't go unreported, whose record has
// expired on the replica at fault, and whose damage lasts to the end. It passes
// over the culprit itself, and over what the culprit's rollback brought back.
func (r *Ruling) expiredDamage(culprit *split) *split {
	for _, s := range r.splits {
		if s.kind == verdict.Content && culprit.kind == s.kind && culprit.ID == s.ID || culprit.bringsBack(s) {
			continue
		}
		own := s.what != skipping && s.Pos <= r.Expired[s.replica]
		if own && s.real == yes && s.pair.final() && r.retained(s.pair) && s.healed() == no {
			return s
		}
	}
	return nil
}

// bringsBack reports whether a split is a rollback to a state that held another split's record.
func (s *split) bringsBack(older *split) bool {
	entries := s.pair.sides[s.side].entries
	return s.from > 0 && slices.ContainsFunc(entries[:slices.Index(entries, s.entry)], func(e entry) bool {
		return e == older.entry || older.kind == verdict.Content && e.ID == older.ID
	})
}

// unexcused lists what retention has left no excuse for: an overwritten drift whose twin has expired,
// a repeat that an expired restore copied, and a rollback into a life that an expired restore had ended.
func (r *Ruling) unexcused() []*split {
	return slices.DeleteFunc(slices.Clone(r.excused), func(s *split) bool {
		if s.shared && s.what == repeating && s.twin.entry == s.entry { // the restore that copied it
			other := s.pair.sides[1-s.side].replica
			return !slices.ContainsFunc(r.Logs[other][:r.Expired[other]], isRestore)
		} else if s.shared {
			return s.what != drifting || s.twin.Pos > r.Expired[s.twin.replica] || !s.pair.erasedAtEnd(s.wounds[0])
		}
		expired := r.Expired[s.replica]
		return s.Pos <= expired || s.from >= expired || !slices.ContainsFunc(r.Logs[s.replica][s.from:expired], isRestore)
	})
}

func isRestore(record history.Record) bool { return record.Kind == history.Restore }

// unevenAtExpiry reports whether a fault that a pair shares may part it just where
// retention begins: one side has made a repeat by that cut and the other not, or a
// drift has left a trace in a running hash that only an expired record explains.
func (r *Ruling) unevenAtExpiry(p *pair) bool {
	start, traced := &bound{events: events{}, replica: "retention"}, false
	for _, side := range p.sides {
		for _, s := range side.steps {
			start.events[s.ID] = start.events[s.ID] || s.what == applying && s.Pos <= r.Expired[s.replica]
			traced = traced || s.what == drifting && max(1, s.since) <= r.Expired[s.replica]
		}
	}
	return r.Expired != nil && (traced || p.differAt(p.cutAt(start)) != no)
}

// showsDifference reports whether a pair differs at the end in a way that retention leaves any sign of.
func (r *Ruling) showsDifference(p *pair) bool {
	return p.final() && slices.ContainsFunc(p.keys, func(key string) bool {
		return p.matchAt(p.end, key).differs() == yes && !r.traceless(p, 0, key) && !r.traceless(p, 1, key)
	})
}

// traceless reports whether a key differs only by a drift that is in no hash,
// since no event or check came upon it to any effect, and that no two retained records show.
func (r *Ruling) traceless(p *pair, side int, key string) bool {
	kept := func(t *touch) bool { return t.Pos > r.Expired[t.replica] }
	own := p.sides[side]
	for _, t := range slices.Backward(own.keys[key]) {
		if t.before == t.after {
			continue
		} else if t.what != drifting {
			break
		}
		checked := slices.ContainsFunc(own.entries[slices.Index(own.entries, t.entry):], func(e entry) bool { return e.Kind != history.Event })
		compared := slices.ContainsFunc(own.keys[key], kept) && slices.ContainsFunc(p.sides[1-side].keys[key], kept)
		return t.before == p.sides[1-side].value(key) && max(1, t.since) <= r.Expired[t.replica] && !checked && !compared
	}
	return false
}

// retained reports whether a pair's last cut holds all that has expired, and so can still be constructed.
func (r *Ruling) retained(p *pair) bool {
	for _, side := range p.sides {
		for _, s := range side.steps {
			expired := s.Pos <= r.Expired[s.replica] && s.replica == side.replica || !p.recorded(slices.Index(p.sides[:], side), s)
			if s.what == applying && expired && r.Expired != nil && !p.end.events[s.ID] {
				return false
			}
		}
	}
	return true
}

// hasOrderSplit reports whether there is any split of order, however faint.
func (r *Ruling) hasOrderSplit() bool {
	for _, p := range r.pairs {
		for _, key := range p.keys {
			for i := 1; i < len(p.matches[key]); i++ {
				if len(p.orderSplits(key, i)) > 0 {
					return true
				}
			}
		}
	}
	return false
}
