package sim

import (
	"math"
	"strconv"
	"strings"

	"example.com/splitpoint/internal/format/canon"
)

const (
	maxPayload   = 1_000_000
	leastText    = 4
	counterEvery = 5
	deletes      = 0.02
)

// writer spells events' payloads.
type writer struct {
	config  *Config
	payload []byte
	keys    [][]byte // those that the payload names, perhaps twice
	names   []byte
}

// write spells an event's payload. A non-zero wrongBy gives a corrupt version of
// it, with other texts and with counts that are off by so much.
func (w *writer) write(config *Config, zipf *zipf, e *event, wrongBy int64) {
	w.config = config
	w.payload, w.keys, w.names = reuse(w.payload), w.keys[:0], w.names[:0]
	r := random(mix(w.config.Seed, uint64(e.number)))
	op := operation{rank: int(e.key), ts: e.clock.size(), wrongBy: wrongBy}
	if e.plant != nil {
		op.key, op.name = e.plant.key, e.plant.op
	}
	if op.key != "" || op.name != "" || !r.chance(w.config.Batches) {
		w.operation(&r, op)
		return
	}
	w.payload = append(w.payload, `{"op":"batch","ops":[`...)
	for range 2 + r.below(3) {
		w.operation(&r, op)
		w.payload, op.rank = append(w.payload, ','), zipf.draw(&r)
	}
	w.payload = append(w.payload[:len(w.payload)-1], "]}"...)
}

// operation is what is settled before the dice are thrown. Its ts is a Lamport
// clock: later than every ancestor's, and often tied with concurrent events'.
type operation struct {
	name, key string
	rank      int
	ts        uint64
	wrongBy   int64
}

func (w *writer) operation(r *random, op operation) {
	switch {
	case op.name != "":
	case op.key == "" && op.rank%counterEvery == counterEvery-1:
		op.name = "add"
	case op.key == "" && r.chance(w.config.Puts):
		op.name = "put"
	case op.key == "" && r.chance(deletes):
		op.name = "del"
	default:
		op.name = "set"
	}
	at := len(w.names)
	if w.names = append(w.names, op.key...); op.key == "" {
		w.names = appendKey(w.names, op.rank)
	}
	w.keys = append(w.keys, w.names[at:])

	start := len(w.payload)
	b := canon.AppendText(append(w.payload, `{"key":`...), w.names[at:])
	if op.name == "add" {
		b = strconv.AppendInt(append(b, `,"n":`...), int64(1+r.below(9))+op.wrongBy, 10)
		w.payload = append(b, `,"op":"add"}`...)
		return
	}
	size := w.size(r)
	if op.name == "del" && op.wrongBy != 0 {
		op.name = "set"
	}
	b = strconv.AppendUint(append(append(append(b, `,"op":"`...), op.name...), `","ts":`...), op.ts, 10)
	if op.name != "del" {
		b = append(b, `,"value":"`...)
		if op.wrongBy != 0 {
			b = strconv.AppendInt(append(b, '#'), op.wrongBy, 10)
		}
		b = append(appendProse(b, random(mix(uint64(*r), 0)), max(leastText, size-(len(b)-start)-len(`"}`))), '"')
	}
	w.payload = append(b, '}')
}

func (w *writer) size(r *random) int {
	sizes := &w.config.Sizes
	if r.chance(sizes.Tail) {
		return int(float64(sizes.Max) * math.Pow(maxPayload/float64(sizes.Max), r.float()))
	}
	return sizes.Min + r.below(sizes.Max-sizes.Min+1)
}

func appendKey(b []byte, rank int) []byte { return strconv.AppendInt(append(b, 'k'), int64(rank), 10) }

// appendProse appends n bytes of words, the common ones more often, among
// numbers and made-up names that no dictionary can predict.
func appendProse(b []byte, r random, n int) []byte {
	end := len(b) + n
	for len(b) < end {
		switch dice := r.next(); dice % 10 {
		case 0:
			b = strconv.AppendUint(b, dice>>50, 10)
		case 1:
			for ; dice > 1<<24; dice >>= 8 {
				b = append(b, letters[dice>>4%uint64(len(letters))])
			}
		default:
			b = append(b, words[r.below(1+r.below(len(words)))]...)
		}
		b = append(b, ' ')
	}
	return b[:end]
}

// reuse empties a buffer, and lets go of one that a rare large value stretched.
func reuse(b []byte) []byte {
	if cap(b) > 16<<10 {
		return nil
	}
	return b[:0]
}

const letters = "eeetttaaooiinnssrrhhldcumfpgwybv"

var words = strings.Fields(`the to and of a in is for we it on that this with be as are not can you will if at or from
	by have should all new when need but so more one was has next our after before about up out do add use team
	draft review plan design meeting notes update change move check fix page link title list item task done open
	today tomorrow week month Monday Friday launch budget customer feedback question answer idea goal risk owner
	status ready blocked later first second last final version comment reply thanks please agree maybe because
	between without section table image chart figure summary detail example problem solution result report data
	number price order invoice account email phone address schedule deadline priority estimate sprint release
	feature request support ticket search filter export import share invite member guest editor viewer folder
	document board card column label colour layout header footer button screen mobile desktop browser server
	network storage privacy security contract legal finance hiring interview training research survey market
	product quality testing staging rollout metric growth revenue quarter target roadmap strategy decision
	proposal outline chapter paragraph sentence spelling translate archive restore delete rename duplicate`)
