package short

import (
	"bytes"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/field"
)

// StandAlone has a batch rest on no record outside it: where a span first meets a key, the value before is written out.
// The records stay short, and nothing is hashed. LookBack is to show a span's earlier records, as by LookBack.Walk.
// A value that it doesn't find stays left out. The spans' records are changed in place.
func (b *Batch) StandAlone(lookBack func(*LookBack, *Span) error) error {
	var given []givenBody
	var lacking LookBack
	var body []byte
	last, values := map[int]int{}, Values{} // for each body, the last that was made of it
	bodies := b.Bodies
	for i := range b.Spans {
		span := &b.Spans[i]
		records := span.Records[:min(history.Pos(len(span.Records)), Earliest(span.First)+Reach-span.First)]
		if lacking.Need(b, records); !lacking.Done() {
			if err := lookBack(&lacking, span); err != nil {
				return err
			}
		}
		clear(values)
		lacking.Finish(values)
		for n := 0; n < len(records) && len(values) > 0; n++ {
			old := records[n].Body
			if body = b.model(records[n]).appendGiven(body[:0], bodies[old], values); len(body) == 0 {
				continue
			}
			if made, ok := last[old]; !ok || !bytes.Equal(bodies[made], body) { // replicas that agree share it
				last[old], bodies = len(bodies), append(bodies, bytes.Clone(body))
			}
			given = append(given, givenBody{&records[n], last[old]})
		}
	}
	for _, g := range given {
		g.record.Body = g.body
	}
	if len(given) > 0 {
		b.renumber(bodies)
	}
	return nil
}

// givenBody is a record's new one.
type givenBody struct {
	record *Record
	body   int
}

// appendGiven appends a body with those of the values that it leaves out, and deletes those. If there are none it appends nothing.
func (m *model) appendGiven(b, body []byte, values Values) []byte {
	gives := false
	for i := range m.changes {
		gives = gives || m.changes[i].asLeft && len(values[m.changes[i].key]) > 0
	}
	if !gives || m.malformed {
		return b
	}
	b = append(append(b, body[:2]...), m.head...)
	for i := range m.changes {
		c := &m.changes[i]
		if b = field.Text(b, c.key); !c.asLeft {
			b = appendOptional(b, c.before)
		} else if value := values[c.key]; len(value) > 0 {
			b = appendOptional(b, value)
		} else {
			b = append(b, 0)
		}
		if delete(values, c.key); c.unchanged {
			b = append(b, 0)
		} else {
			b = appendOptional(b, c.after)
		}
	}
	return append(b, m.in.Rest()...)
}

// renumber leaves the batch those of some bodies that its records have, in the order of their first use.
func (b *Batch) renumber(bodies [][]byte) {
	numbers, used, spans := make([]int, len(bodies)), make([][]byte, 0, len(bodies)), b.Spans
	for _, span := range spans {
		for i := range span.Records {
			r := &span.Records[i]
			if numbers[r.Body] == 0 {
				used = append(used, bodies[r.Body])
				numbers[r.Body] = len(used)
			}
			r.Body = numbers[r.Body] - 1
		}
	}
	b.Reset()
	b.Bodies, b.Spans = used, spans
}
