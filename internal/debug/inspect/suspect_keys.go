package inspect

import (
	"maps"
	"slices"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lookup"
)

// Two states mostly differ in a few keys, and the sweeper has seen which. A state hash is a sum over the keys, so if
// those account for the difference between the hashes, no other key differs. A running hash misses drifts,
// so that is proof only where the indexes list every drift, and the drifted keys are among those that are read.

const (
	// roundsBeforeSuspects find the differences that are too new for the sweeper.
	roundsBeforeSuspects = 2
	mostSuspectKeys      = 1 << 10
	suspectPages         = 16 // of the sweeper's newest incidents
)

// driftsBefore returns a ledger's drifts in a point's lineage, if that began empty and is all of its log.
func driftsBefore(p *Point, ledgerOf func() *lookup.Ledger) (_ []lookup.Drift, known bool) {
	life := p.life
	for life.Restarts() {
		life = life.Source
	}
	if life.Source != nil || life.FirstRecord() != 1 || !p.forest.Beginning(p.Place).Complete {
		return nil, false
	}
	ledger := ledgerOf()
	if ledger == nil {
		return nil, false
	}
	return slices.DeleteFunc(slices.Clone(ledger.Drifts), func(d lookup.Drift) bool { return d.Pos > p.Pos }), true
}

// account is how a point's hash differs from that of the values which its records leave.
type account struct {
	missed  uint64   // by the low half of the hash
	drifted []string // at least the keys that have drifted
}

// accountFor returns nil unless the drifts before a point are known, and events have found just what checks have shown.
func accountFor(p *Point) *account {
	return accountBy(p, func() *lookup.Ledger { return p.guide.Index(p.life.Log).Ledger(p.Pos) })
}

// accountsBeside is accountFor, but may miss a drift in a key that both points' newest records leave alike. That is no difference.
func accountsBeside(x, y *Point) [2]*account {
	ledgers := sync.OnceValue(func() [2]*lookup.Ledger {
		projected := slices.AppendSeq(slices.Collect(maps.Keys(x.Keys)), maps.Keys(y.Keys))
		return lookup.LedgersBeside([2]*lookup.Reader{x.guide.Index(x.life.Log), y.guide.Index(y.life.Log)}, projected, [2]history.Pos{x.Pos, y.Pos})
	})
	return [2]*account{accountBy(x, func() *lookup.Ledger { return ledgers()[0] }), accountBy(y, func() *lookup.Ledger { return ledgers()[1] })}
}

func wholeAccounts(x, y *Point) (accounts [2]*account) {
	var reading sync.WaitGroup
	reading.Go(func() { accounts[0] = accountFor(x) })
	reading.Go(func() { accounts[1] = accountFor(y) })
	reading.Wait()
	return accounts
}

func accountBy(p *Point, ledgerOf func() *lookup.Ledger) *account {
	drifts, known := driftsBefore(p, ledgerOf)
	if !known {
		return nil
	}
	for _, drift := range drifts {
		p.life.Log.Expect(drift.Pos, drift.Pos)
	}
	a, checked := new(account), false
	for _, drift := range drifts {
		e, err := p.life.Log.At(drift.Pos)
		switch {
		case err != nil: // whoever reads on meets it again
			return nil
		case e.Kind == history.Event:
			a.missed += drift.Added
			for _, c := range e.Changes {
				a.drifted = append(a.drifted, c.Key)
			}
		case e.Kind == history.Check && hashOnly(e):
			a.missed, checked = a.missed-drift.Added, true
		default:
			return nil
		}
	}
	if checked && a.missed != 0 {
		return nil
	}
	return a
}

// diffOfSuspects tries the keys that two gatherers have found to differ so far, and those that the sweeper has. It reports whether they are all.
func diffOfSuspects(begun [2]*gatherer, quick bool) (_ []Difference, all bool) {
	x, y := begun[0].point, begun[1].point
	if !x.Sure || !y.Sure || slices.ContainsFunc(begun[:], (*gatherer).hasUnsureKeys) {
		return nil, false
	}
	var damaged []string
	var reading sync.WaitGroup
	reading.Go(func() { damaged = damagedKeys(x, y) })
	accounts := accountsBeside(x, y)
	reading.Wait()
	if !slices.Contains(accounts[:], nil) {
		if found, all := diffByAccounts(begun, damaged, accounts, quick); all {
			return found, true
		}
	}
	return diffByAccounts(begun, damaged, wholeAccounts(x, y), quick)
}

func diffByAccounts(begun [2]*gatherer, damaged []string, accounts [2]*account, quick bool) (_ []Difference, all bool) {
	keys, ours, theirs := slices.Clone(damaged), accounts[0], accounts[1]
	accounted := ours != nil && theirs != nil
	if accounted {
		keys = slices.Concat(keys, ours.drifted, theirs.drifted)
	} else if !quick || len(keys) == 0 {
		return nil, false
	}
	for _, d := range differences(begun[0], begun[1]) {
		keys = append(keys, d.Key)
	}
	if len(keys) > mostSuspectKeys {
		return nil, false
	}
	a, b := begun[0].narrowedTo(keys), begun[1].narrowedTo(keys)
	if finishBoth(a, b, nil) != nil || a.shortfall() != nil || b.shortfall() != nil { // reading all says what that means
		return nil, false
	} else if !accounted {
		return differences(a, b), len(a.doubted)+len(b.doubted) == 0 && addUp(a, b)
	}
	return differences(a, b), hashWithDifferences(a, b).Lo+ours.missed == b.point.Hash.Lo+theirs.missed
}

// damagedKeys lists those in which the sweeper has seen two replicas differ, at about two points.
func damagedKeys(x, y *Point) []string {
	keys := map[string]bool{}
	for _, incident := range x.guide.Incidents(suspectPages) {
		if healedBefore(incident, x) && healedBefore(incident, y) {
			continue
		}
		for _, key := range incident.Damage {
			keys[key] = true
		}
		for _, split := range incident.Splits {
			for _, key := range split.Keys {
				keys[key] = true
			}
		}
	}
	return slices.Collect(maps.Keys(keys))
}

// healedBefore takes one log's positions for another's. A wrong guess only costs time.
func healedBefore(incident *judge.Incident, p *Point) bool {
	return incident.Healed() && max(incident.By[0].Pos, incident.By[1].Pos) < p.Pos
}

func (g *gatherer) hasUnsureKeys() bool {
	return g.unsplit || slices.ContainsFunc(slices.Collect(maps.Keys(g.point.Keys)), g.unsure)
}

// narrowedTo returns a gatherer that goes on from where this one stands, for some keys alone.
func (g *gatherer) narrowedTo(keys []string) *gatherer {
	narrow := *g
	narrow.wanted, narrow.values, narrow.doubted = map[string]bool{}, map[string][]byte{}, map[string]bool{}
	for _, key := range keys {
		narrow.wanted[key] = true
		if value, met := g.values[key]; met {
			narrow.values[key] = value
		}
		if g.doubted[key] {
			narrow.doubted[key] = true
		}
	}
	narrow.judge()
	return &narrow
}
