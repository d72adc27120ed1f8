package examine

import "example.com/splitpoint/history"

// Excuse drops a result's doubts about keys that were damaged already, where it is
// known that no drift was found at those positions. Tracing one of a cold key reads far back.
func (l *Ledger) Excuse(r *Result, sound func(key string, at [2]history.Pos) bool) {
	for _, s := range r.steps {
		if d := s.doubt; d != nil && d.mask&^l.owned(s.key) == 0 && sound(s.key, [2]history.Pos{d.trails[0].pos, d.trails[1].pos}) {
			s.doubt = nil
		}
	}
}
