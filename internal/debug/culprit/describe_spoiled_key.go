package culprit

import (
	"iter"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
)

// nameSpoiledKey gives its key to the drift of a restore by hash. A state's hash is the sum of its keys'. So if what
// the loader first finds in a key differs from a value on another lineage by just what the snapshot's hash does, the load changed that key alone.
func (d *Describer) nameSpoiledKey(found *finding.Finding, c *report.Culprit) error {
	if d.Thrifty || len(c.Keys) > 0 || found.Load == nil { // the search reads the whole room
		return nil
	}
	life := found.Load.Life
	if life.Source == nil || life.Guessed || found.Blamed != life.Begins {
		return nil
	}
	check, err := d.CheckAtSource(life)
	if check == nil || check.Whole() {
		return err
	}
	restore, err := d.Extent.Entry(life.Begins)
	if err != nil {
		return err
	}
	added := restore.Extra.State.Sub(check.Extra.State)
	if added == (history.StateHash{}) {
		return nil
	}
	unspoiled, err := termsBefore(life, added)
	if err != nil || len(unspoiled) == 0 {
		return err
	}
	// The pass has held the loader to each value that its source's records give. So those keys count only if the source had drifted unseen.
	var unrecorded []string
	for key := range unspoiled {
		if left, err := d.Extent.Left(key, life.From); err != nil {
			return err
		} else if left.At.Pos == 0 {
			unrecorded = append(unrecorded, key)
		}
	}
	c.Keys, err = keyFoundAs(unspoiled, life.Source.Log.Scan(life.From.Pos+1, life.Source.Stop))
	for _, other := range d.Extent.Lives {
		if other.Needed && other != life && len(unrecorded) > 0 && len(c.Keys) == 0 && err == nil {
			c.Keys, err = keyFoundAs(unspoiled, other.Log.ScanFor(other.FirstRecord(), other.Stop, func() []string { return unrecorded }))
		}
	}
	return err
}

// keyFoundAs returns the first key in which one of some records finds a value with that key's term, or none.
func keyFoundAs(terms map[string]history.StateHash, records iter.Seq2[*timeline.Entry, error]) ([]string, error) {
	for e, err := range records {
		if err != nil {
			return nil, err
		}
		for _, change := range e.Changes {
			if term, known := terms[change.Key]; known && term == history.KeyHash(change.Key, change.Before) {
				return []string{strings.Clone(change.Key)}, nil
			}
		}
	}
	return []string{}, nil // which is no null in JSON
}

// termsBefore returns, for each key that a life or its heirs have touched, its part of the snapshot's hash if all that the load added lay there.
func termsBefore(life *lineage.Life, added history.StateHash) (map[string]history.StateHash, error) {
	terms := map[string]history.StateHash{}
	for queue := []*lineage.Life{life}; len(queue) > 0; queue = queue[1:] {
		next := queue[0]
		if !next.Needed {
			continue
		}
		queue = append(queue, next.Copies...)
		for e, err := range next.Log.Scan(next.Base+1, next.Stop) {
			if err != nil {
				return nil, err
			}
			for _, change := range e.Changes {
				if _, known := terms[change.Key]; !known && e.Kind == history.Event {
					terms[strings.Clone(change.Key)] = history.KeyHash(change.Key, change.Before).Sub(added)
				}
			}
		}
	}
	return terms, nil
}
