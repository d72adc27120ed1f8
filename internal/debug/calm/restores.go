package calm

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/block"
)

const (
	errStated    Alarm = "a check or a restore isn't what the records give"
	errOldCut    Alarm = "a snapshot is older than the events at hand"
	errAbandoned Alarm = "a restore has replaced a state that no log goes on from"
)

func (c *comparison) readCut(encoded []byte) (tops, error) {
	cut, err := history.ReadCut(&c.origins, encoded)
	if err != nil {
		return nil, errUnreadable
	}
	return topsOf(cut)
}

func (c *comparison) check(l *lane, x *block.OutlineExtra) error {
	if x.State.Lo != l.state {
		return errStated
	}
	if len(x.Cut) > 0 {
		if cut, err := c.readCut(x.Cut); err != nil || !cut.equals(l.cut) {
			return errStated
		}
	}
	l.checked = true
	return nil
}

// restore moves a lane to a snapshot's cut. It changes nothing if it has to wait.
func (c *comparison) restore(l *lane, x *block.OutlineExtra) error {
	cut, err := c.readCut(x.Cut)
	if err != nil {
		return err
	}
	isFirst := len(c.lanes) == 1 && l.pos == 0 && c.seeded.IsZero()
	switch {
	case isFirst:
		c.base, c.known = slices.Clone(cut), slices.Clone(cut)
	case c.warming || !cut.contains(c.base):
		return errOldCut
	case !c.known.contains(cut):
		return errWaits
	case !l.retired && !l.stateless && !l.continued && !cut.equals(l.cut):
		// Only replays can compare the last state of such a lineage with others that never pass through its cut.
		return errAbandoned
	case c.isMasked(): // the logs' hashes differ
		c.out.Doubt = MaskedRestore
	default:
		if state, err := c.stateAt(cut); err != nil {
			return err
		} else if state != x.State.Lo {
			return errStated
		}
	}
	for _, other := range c.lanes {
		other.continued = other.continued || !other.stateless && other.cut.equals(cut)
	}
	l.cut, l.state, l.stateless, l.retired, l.checked, l.continued = cut, x.State.Lo, false, false, false, false
	l.bit = 0 // where it has been says nothing of its new lineage
	delete(c.sums, l)
	return nil
}

// stateAt works out the hash of the state at a cut, from another log's and from the values in which the two differ.
func (c *comparison) stateAt(cut tops) (uint64, error) {
	i := slices.IndexFunc(c.lanes, func(l *lane) bool { return !l.retired && !l.stateless })
	if i < 0 {
		return 0, errOldCut
	}
	state, from, to := c.lanes[i].state, c.sumsOf(c.lanes[i]), c.sumsAt(cut)
	c.spare = append(c.spare, to)
	for number := wholeState + 1; number < len(to); number++ {
		if from[number].sum == to[number].sum {
			continue
		}
		key := c.keyIndex.hashes[number]
		was, wasShown := c.pointIndex.find(key + from[number].sum)
		is, isShown := c.pointIndex.find(key + to[number].sum)
		if !wasShown || !isShown {
			return 0, errWaits
		}
		state += c.points[is].value - c.points[was].value
	}
	return state, nil
}
