package short

import "example.com/splitpoint/history"

// Batch is spans of one room whose records may be short, as a draft or a fresh block holds them. It has no
// history.Record, so nothing can hash or show one before a Speller has spelled it out and checked its chain.
// It serves one goroutine.
type Batch struct {
	Bodies [][]byte // contents without their times; replicas that agree share one
	Spans  []Span

	models  []model // of each body, once it has been read
	changes []change
}

// Span is history.Span for such records. It is never moved.
type Span struct {
	Replica     string
	Epoch, Gap  uint64
	First       history.Pos
	Prev, Chain history.ChainHash
	Records     []Record // never empty
	Checkpoints []history.Checkpoint
}

// Record is one of a span's.
type Record struct {
	Body int
	Time int64
}

// Last is the position of the span's last record.
func (s *Span) Last() history.Pos { return s.First + history.Pos(len(s.Records)) - 1 }

// After returns what follows one of the span's positions but its last, where the chain hash is given.
func (s Span) After(pos history.Pos, chain history.ChainHash) Span {
	s.Gap, s.First, s.Prev, s.Records = 0, pos+1, chain, s.Records[pos+1-s.First:]
	for len(s.Checkpoints) > 0 && s.Checkpoints[0].Pos <= pos {
		s.Checkpoints = s.Checkpoints[1:]
	}
	return s
}

// Reset empties the batch, and keeps its space.
func (b *Batch) Reset() {
	clear(b.models)
	*b = Batch{Bodies: b.Bodies[:0], Spans: b.Spans[:0], models: b.models[:0], changes: b.changes[:0]}
}

// model is a body that has been read.
type model struct {
	read, isEvent, malformed bool
	event
	changes []change

	// As it was last spelled out, which another replica is likely to share.
	whole *history.Record
	hash  history.BodyHash
}

func (b *Batch) model(r Record) *model {
	if len(b.models) < len(b.Bodies) {
		b.models = append(b.models, make([]model, len(b.Bodies)-len(b.models))...)
	}
	m := &b.models[r.Body]
	if m.read {
		return m
	}
	start := len(b.changes)
	m.read, m.isEvent = true, m.open(b.Bodies[r.Body])
	for c := new(change); m.isEvent && m.next(c); {
		b.changes = append(b.changes, *c)
	}
	m.changes, m.malformed = b.changes[start:], m.in.Failed() || m.short && !m.isEvent
	return m
}
