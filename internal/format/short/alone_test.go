package short

import (
	"bytes"
	"testing"

	"example.com/splitpoint/history"
)

func TestAnyStretchOfALogCanStandAlone(t *testing.T) {
	var s Shortener
	var all Batch
	var records []Record
	whole := contents(3, Reach+200)
	for i, content := range whole {
		records, all.Bodies = append(records, Record{Body: i}), append(all.Bodies, s.Append(nil, history.Pos(i+1), content, new(Scratch)))
	}
	for first := 1; first < len(whole)-50; first += 37 {
		b := Batch{Bodies: append([][]byte(nil), all.Bodies...)}
		for _, from := range []int{first, first, first + 3} {
			b.Spans = append(b.Spans, Span{First: history.Pos(from + 1), Records: append([]Record(nil), records[from:first+50]...)})
		}
		err := b.StandAlone(func(l *LookBack, span *Span) error {
			l.Earlier(&all, records[Earliest(span.First)-1:span.First-1])
			return nil
		})
		if err != nil || b.Spans[0].Records[0] != b.Spans[1].Records[0] {
			t.Fatalf("from %d, replicas that agree share no body: %v", first, err)
		}
		for _, span := range b.Spans {
			values := Values{}
			for i, r := range span.Records {
				if spelled, err := values.Spell(nil, b.Bodies[r.Body]); err != nil || !bytes.Equal(spelled, whole[int(span.First)-1+i]) {
					t.Fatalf("record %d of a span from %d isn't spelled out: %v", i, span.First, err)
				}
			}
		}
	}
}
