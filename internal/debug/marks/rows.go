package marks

import (
	"encoding/binary"
	"errors"
	"iter"
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/field"
)

// What a book has of each log and of each life is stored as rows, each a length and then bytes. Numbers are varints.
//
//	a log     parts replica, then by the bits of parts:
//	  anchor    pos chain(16) epoch
//	  clock     through latest, count × (from to earliest lag), count × (from to)
//	  done      count × (from to)
//	a life    0, and its link as in lineage.Links

const (
	hasAnchor = 1 << iota
	hasClock
	hasDone
)

var errBadRows = errors.New("the rows of the logs are malformed")

// logs is the part of a book that grows with a room's logs.
type logs struct {
	anchors map[string]Anchor
	clocks  map[string]*timeline.Clock
	done    map[string]history.Positions // as in pass.Tally
	links   lineage.Links
}

// rows spells the logs in order of replica, and then the links.
func (l logs) rows() []byte {
	replicas := slices.AppendSeq(make([]string, 0, len(l.anchors)), maps.Keys(l.anchors))
	for _, others := range [...]iter.Seq[string]{maps.Keys(l.clocks), maps.Keys(l.done)} {
		for replica := range others {
			if _, isListed := l.anchors[replica]; !isListed {
				replicas = append(replicas, replica)
			}
		}
	}
	slices.Sort(replicas)
	rows := make([]byte, 0, 80*(len(replicas)+len(l.links)))
	var row []byte
	for _, replica := range slices.Compact(replicas) {
		row = l.appendLog(row[:0], replica)
		rows = field.Text(rows, row)
	}
	for i := range l.links {
		row = l.links[i].AppendTo(append(row[:0], 0))
		rows = field.Text(rows, row)
	}
	return rows
}

func (l logs) appendLog(row []byte, replica string) []byte {
	row = field.Text(append(row, 0), replica)
	if a, has := l.anchors[replica]; has {
		row[0] |= hasAnchor
		row = field.Uints(append(field.Uints(row, uint64(a.Pos)), a.Chain[:]...), a.Epoch)
	}
	if c := l.clocks[replica]; c != nil {
		row[0] |= hasClock
		row = field.Uints(binary.AppendVarint(field.Uints(row, uint64(c.Through)), c.Latest), uint64(len(c.Setbacks)))
		for _, s := range c.Setbacks {
			row = field.Uints(binary.AppendVarint(field.Uints(row, uint64(s.From), uint64(s.To)), s.Earliest), s.Lag)
		}
		row = field.Uints(row, uint64(len(c.Unseen)))
		for _, unseen := range c.Unseen {
			row = field.Uints(row, uint64(unseen[0]), uint64(unseen[1]))
		}
	}
	if done := l.done[replica]; len(done) > 0 || row[0] == 0 {
		row[0] |= hasDone
		row = field.Uints(row, uint64(len(done)))
		for _, part := range done {
			row = field.Uints(row, uint64(part.From), uint64(part.To))
		}
	}
	return row
}

// readLogs is the inverse of rows. The names share the rows' memory.
func readLogs(rows []byte) (logs, error) {
	const usualBytes = 160 // of a log and its life
	size := len(rows) / usualBytes
	l := logs{anchors: make(map[string]Anchor, size), clocks: make(map[string]*timeline.Clock, size), done: make(map[string]history.Positions, size)}
	var links []byte
	count, all := uint64(0), field.NewReader(rows)
	for len(all.Rest()) > 0 {
		row := field.NewReader(all.Bytes())
		if parts := row.Byte(); parts == 0 && !row.Failed() {
			links, count = append(links, row.Rest()...), count+1
		} else if l.readLog(&row, parts); !row.Done() {
			return logs{}, errBadRows
		}
	}
	if err := l.links.UnmarshalBinary(append(field.Uints(nil, count), links...)); err != nil {
		return logs{}, err
	}
	return l, nil
}

func (l logs) readLog(row *field.Reader, parts byte) {
	replica := row.View()
	pos := func() history.Pos { return history.Pos(row.Uint()) }
	if parts&hasAnchor != 0 {
		l.anchors[replica] = Anchor{Pos: pos(), Chain: row.Hash(), Epoch: row.Uint()}
	}
	if parts&hasClock != 0 {
		c := &timeline.Clock{Through: pos(), Latest: row.Int()}
		for n := row.Count(); n > 0 && !row.Failed(); n-- {
			c.Setbacks = append(c.Setbacks, timeline.Setback{From: pos(), To: pos(), Earliest: row.Int(), Lag: row.Uint()})
		}
		for n := row.Count(); n > 0 && !row.Failed(); n-- {
			c.Unseen = append(c.Unseen, [2]history.Pos{pos(), pos()})
		}
		l.clocks[replica] = c
	}
	if parts&hasDone != 0 {
		for n := row.Count(); n > 0 && !row.Failed(); n-- {
			l.done[replica] = append(l.done[replica], history.Interval{From: pos(), To: pos()})
		}
	}
}
