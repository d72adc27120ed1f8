package lookup

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// A segment's records have all been read once, a few at a time, before it is due. To read them again for the index would
// cost as much as the pass, and the nodes more. So the sweeper digests them as they go by, for as long as it has the room in memory.

// Lead is the segments that follow an index, as far as their records have come. It holds only while the log has simply grown.
type Lead struct {
	segments []*segment // the last is open
	next     history.Pos
}

// NewLead returns one that begins at an index's end, or nil if a gap still hides the state there.
func (x *Index) NewLead(l *timeline.Log) (*Lead, error) {
	start, err := l.ProgressAt(x.Through)
	if err != nil || start.Blind {
		return nil, err
	}
	first := emptySegment(x.Through+1, x.Through+x.Segment, fingerprintBits(x.Segment), start.State.Lo)
	return &Lead{segments: []*segment{first}, next: first.from}, nil
}

// Next is the position of the record that it is to take.
func (d *Lead) Next() history.Pos { return d.next }

// Take digests the next record, whose own position may be arbitrary.
func (d *Lead) Take(record *history.Record) {
	open, placed := d.segments[len(d.segments)-1], *record
	placed.Pos = d.next
	open.take(&placed)
	if d.next++; d.next > open.to {
		open.Close()
		d.segments = append(d.segments, emptySegment(d.next, 2*open.to+1-open.from, open.width, open.running))
	}
}

// CatchUp takes the rest of a log, which must lack none of it.
func (d *Lead) CatchUp(l *timeline.Log) error {
	for e, err := range l.Scan(d.next, l.End) {
		if err != nil {
			return err
		}
		d.Take(e.Record)
	}
	return nil
}

// Weight is about the bytes that it takes in memory.
func (d *Lead) Weight() (bytes int) {
	for _, s := range d.segments {
		bytes += 4*cap(s.terms) + 80*cap(s.uses)
	}
	return bytes
}

// takeLead adds those of a lead's whole segments that the draft goes on with.
func (d *draft) takeLead(lead *Lead) error {
	for lead != nil && len(lead.segments) > 1 && lead.segments[0].to <= d.to {
		s := lead.segments[0]
		lead.segments[0], lead.segments = nil, lead.segments[1:]
		if s.log = d.log; s.from != d.Through+1 || s.from <= d.log.Expired {
			continue
		} else if err := d.add(s); err != nil {
			return err
		}
	}
	return nil
}
