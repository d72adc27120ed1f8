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
	numbers map[string]int32
	keys    []keyValue // by number
	turn    int        // counts the stretches that have been spelled out, each with its own values
	looks   int        // counts those that a LookBack has been shown
}

// keyValue is what the span that is being spelled out has under a key.
type keyValue struct {
	key   string
	value []byte
	turn  int // in which the value was set

	sought *soughtValue
	look   int // in which the key was last met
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

// IsAllIn reports whether the sound parts of the span have all its records.
func (s *Span) IsAllIn(sound []history.Span) bool {
	return len(sound) == 1 && len(sound[0].Records) == len(s.Records)
}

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
	clear(b.keys)
	clear(b.numbers)
	*b = Batch{Bodies: b.Bodies[:0], Spans: b.Spans[:0], models: b.models[:0], changes: b.changes[:0], numbers: b.numbers, keys: b.keys[:0]}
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
	for m.isEvent && m.unread > 0 {
		b.changes = append(b.changes, change{})
		c := &b.changes[len(b.changes)-1] // filled in place, since a copy would wait for its narrow stores
		if !m.next(c) {
			b.changes = b.changes[:len(b.changes)-1]
			break
		}
		c.number = b.numberOf(c.key)
	}
	m.changes, m.malformed = b.changes[start:], m.in.Failed() || m.short && !m.isEvent
	return m
}

func (b *Batch) numberOf(key string) int32 {
	number, known := b.numbers[key]
	if !known {
		if b.numbers == nil {
			b.numbers = make(map[string]int32, min(len(b.Bodies), Reach))
		}
		number, b.keys = int32(len(b.keys)), append(b.keys, keyValue{key: key})
		b.numbers[key] = number
	}
	return number
}

// NoteLeft adds to some values those that the last span to be spelled out has left, since it last passed a multiple of Reach.
func (b *Batch) NoteLeft(left Values) {
	for i := range b.keys {
		if k := &b.keys[i]; k.turn == b.turn {
			left[k.key] = k.value
		}
	}
}
