package archive

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/format/block"
)

// appendParts appends the given parts of a span.
func appendParts(spans []history.Span, span *history.Span, parts succession.Set) []history.Span {
	for _, r := range parts {
		spans = append(spans, block.Trim(span, r.From, r.To))
	}
	return spans
}

// halve splits two or more records into two lots, keeping each replica in both where it can.
func halve(spans []history.Span) (early, late []history.Span) {
	for _, span := range spans {
		if len(span.Records) == 1 && len(early) > len(late) {
			late = append(late, span)
			continue
		}
		middle := span.First() + (span.Last()-span.First())/2
		early = appendParts(early, &span, succession.Between(span.First(), middle))
		late = appendParts(late, &span, succession.Between(middle+1, span.Last()))
	}
	return early, late
}
