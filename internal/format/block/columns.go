package block

import (
	"time"

	"example.com/splitpoint/history"
)

// Records are stored span by span, spread over columns of like things. Events,
// origins, keys and templates are numbered as they first appear, and spelled
// out only there. All numbers are varints.
//
//	clock         time unit<<1 | 1 if times follow their events
//	sizes         events, parents, changes and bytes of values, for the decoder to allocate
//	columns       a section each, in the order below
const (
	// For each record its flags, and a byte of change flags for each change but its first.
	flagsColumn = iota
	// For a record that is eventElsewhere, its event's number less that of the record before.
	orderColumn
	// For each record but a span's last, whose time is in the header: see clock.
	timesColumn
	// For each event: parents<<4 | keys, where 15 means that the count follows.
	countsColumn
	// For each event, and each parent outside the block: 0 for a new origin, or
	// else (origin+1)<<1, plus 1 if the seq is not the one after the origin's
	// last. Then, if so or if new, the difference.
	idsColumn
	// For each parent, how many events ago it was, or 0 if it is outside the block.
	parentsColumn
	// For each key of an event, 0 for a new one, or else its number+1.
	keysColumn
	// For each payload and spelled value, 0 for a new template, or else its number+1.
	formsColumn
	// What fills the templates' slots: numbers in payloads and in values after
	// an event, numbers in values before one, and the lengths of all text.
	numbersColumn
	oldNumbersColumn
	lengthsColumn
	// Text: origins, keys and templates; and strings and extras.
	namesColumn
	textColumn

	columnCount
)

// A record's flags, and in the same byte its first change's.
const (
	eventNew       = 0 // spelled out in the columns
	eventNext      = 1 // numbered one higher than the event of the record before
	eventElsewhere = 2
	eventMask      = 3

	stamped = 1 << 2
	unusual = 1 << 3 // the kind, or the extra, is not that of the record before

	// Unless spelled, a value before is the one that the span last left under
	// its key, or else the first that the block saw there.
	beforeSpelled = 1 << 4

	afterUnchanged = 0 << 5
	afterAsFirst   = 1 << 5 // as in the event's first record
	afterSpelled   = 2 << 5
	afterMask      = 3 << 5
)

// An unusual record has these flags, and its kind above them, in the lengths
// column. An extra follows: build, own hash, snapshot and cut as text, and the
// state hash as two old numbers.
const (
	hasExtra = 1 << iota
	extraWhole
	extraListed
	kindShift  = iota
	extraFrom  = 1 << (kindShift + 2) // above the kind, where version 1 has a zero
	extraTaken = extraFrom << 1
)

const manyItems = 15

// event is what the records of one event have in common.
type event struct {
	first *history.Record
	keys  uint32 // where its keys' numbers start in a shared list
}

// keyValues predicts a key's value before an event.
type keyValues struct {
	name        string
	first, last []byte
	span        int // that left last, from 1
}

func (k *keyValues) before(span int) []byte {
	if k.span == span {
		return k.last
	}
	return k.first
}

func (k *keyValues) note(span int, c *history.Change) {
	if k.span == 0 {
		k.first = c.Before
	}
	k.span, k.last = span, c.After
}

// origin predicts an origin's next seq.
type origin struct {
	name string
	seq  uint64
}

// clock predicts times. In a busy room a record's time is close to that of the
// record before. In a quiet one it is closer to its event's time on another
// replica, shifted as the last such record was.
type clock struct {
	unit          int64 // divides all differences
	followsEvents bool
	last, shift   int64
}

// quietInterval is the mean time between records from which times follow their events.
const quietInterval = int64(30 * time.Millisecond)

// newClock picks the coarsest unit and the better prediction for the spans.
func newClock(spans []history.Span) clock {
	c := clock{unit: millisecond}
	var elapsed, steps int64
	for _, span := range spans {
		for i := range span.Records {
			c.fit(span.Records[i].Time)
		}
		elapsed += span.Records[len(span.Records)-1].Time - span.Records[0].Time
		steps += int64(len(span.Records) - 1)
	}
	c.followsEvents = elapsed > steps*quietInterval
	return c
}

func (c *clock) word() uint64 { return uint64(c.unit)<<1 | uint64(flagIf(c.followsEvents, 1)) }

func readClock(word uint64) clock { return clock{unit: int64(word >> 1), followsEvents: word&1 != 0} }

// fit makes the unit fine enough for a time.
func (c *clock) fit(t int64) {
	if t%millisecond != 0 && c.unit > 1 {
		c.unit = 1000
		if t%1000 != 0 {
			c.unit = 1
		}
	}
}

// startSpan takes the time of the span's last record, which is near enough to its first.
func (c *clock) startSpan(lastTime int64) { c.last, c.shift = lastTime/c.unit, 0 }

// predict returns a time in units. First is the first record of the same
// event, or nil if this is it.
func (c *clock) predict(first *history.Record) int64 {
	if c.followsEvents && first != nil {
		return first.Time/c.unit + c.shift
	}
	return c.last
}

func (c *clock) note(units int64, first *history.Record) {
	c.last = units
	if c.followsEvents && first != nil {
		c.shift = units - first.Time/c.unit
	}
}
