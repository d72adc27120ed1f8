package timeline

import (
	"context"
	"errors"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/source"
)

// oneSpan answers every read with the same span.
type oneSpan struct {
	source.Source
	epoch uint64
	span  history.Span
}

func (s *oneSpan) Head(context.Context, string) (source.Head, error) {
	return source.Head{Logs: []source.Log{{Replica: "a", Epoch: s.epoch, End: 9}}}, nil
}

func (s *oneSpan) Read(context.Context, string, []source.Range) ([]history.Span, error) {
	return []history.Span{s.span}, nil
}

func TestTwoReadsMustLieOnOneChain(t *testing.T) {
	span := func(first history.Pos, chain byte) history.Span {
		return history.Span{
			Replica: "a", Epoch: uint64(chain), Prev: history.ChainHash{chain, byte(first - 1)}, Chain: history.ChainHash{chain, byte(first + 1)},
			Records: []history.Record{{Pos: first, ID: history.ID{Origin: "u", Seq: 1}}, {Pos: first + 1, ID: history.ID{Origin: "u", Seq: 2}}},
		}
	}
	for name, c := range map[string]struct {
		pos   history.Pos
		span  history.Span
		epoch uint64
		want  source.Reason
	}{
		"they join":                {5, span(5, 1), 0, ""},
		"they overlap":             {5, span(4, 1), 0, ""},
		"the log has a new run":    {5, span(5, 1), 1, ""},
		"the later has moved":      {5, span(4, 2), 1, source.Unavailable},
		"the later has new hashes": {5, span(5, 2), 1, source.Unavailable},
		"the earlier has moved":    {2, span(2, 2), 1, source.Unavailable},
		"the chain is broken":      {5, span(5, 2), 0, source.Chain},
	} {
		src := &oneSpan{span: span(3, 1)}
		room, err := Open(t.Context(), src, "r")
		if err == nil {
			_, err = room.Logs[0].chunkAt(3, 4)
		}
		if err != nil {
			t.Fatal(err)
		}
		src.span, src.epoch = c.span, c.epoch
		_, err = room.Logs[0].chunkAt(c.pos, c.pos)
		var got source.Reason
		if lacking, ok := errors.AsType[*source.MissingError](err); ok {
			got = lacking.Missing[0].Reason
		}
		if got != c.want || errors.Is(err, ErrRearranged) != (c.want == source.Unavailable) {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
	}
}
