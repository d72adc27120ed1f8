package store

import (
	"math"
	"slices"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/short"
	"example.com/splitpoint/internal/format/source"
)

// Drafts and fresh blocks may hold short records. The store takes one only if it holds what that rests on, so it can
// spell out all of its own, and it does so here: what it returns is whole, with its chain checked.
// Only those who can do the same get short blocks: a sweeper's stream (newblocks.go), peers (copy_short.go), and readers that ask (read_short.go).
// Two things could break that later. Expiry keeps the values that are still needed (spell_floors.go), and
// what damage leaves without its values counts as damaged too (spell_damage.go).

// spelling serves one call's reads of one room. While a run's spans come in order, it looks back once.
type spelling struct {
	store     *Store
	room      string
	hand      *hand
	runs      map[RunID]*spelledRun
	allowance int            // what is left of the weight after which a read should stop
	cache     *spelledBlocks // nil unless it may join blocks, and answer from that
	// leavesShort has reads give blocks as they are stored.
	leavesShort bool
	// unfiled are blocks that are about to be stored, and that a look back takes as it does drafts.
	unfiled []*short.Decoded
	// followed is nil unless it is for a follower. It has where each run's records are wanted from.
	followed map[RunID]history.Pos
	// It has no memory until it meets a short record.
	*spellingMemory
}

// spellingMemory holds all that a spelling has decoded and spelled out.
type spellingMemory struct {
	speller   short.Speller
	decoded   map[location]*short.Decoded // which a look back may need, for this run or another
	weight    int                         // of those
	batches   []*block.BatchMemory
	used      int         // of those
	expanders []*expander // that are in use
	records   block.Memory
	joined    joinedSpans // for a reply
}

var spellingMemories = sync.Pool{New: func() any { return &spellingMemory{decoded: map[location]*short.Decoded{}} }}

func (sp *spelling) needMemory() {
	if sp.spellingMemory == nil {
		sp.spellingMemory = spellingMemories.Get().(*spellingMemory)
	}
}

// expander returns one that is its caller's for as long as the spans so far live.
func (sp *spelling) expander() *expander {
	const mostHeld = 8 // a crowded room's are garbage sooner
	if sp.needMemory(); len(sp.expanders) == mostHeld {
		return new(expander)
	}
	x := expanders.Get().(*expander)
	sp.expanders = append(sp.expanders, x)
	return x
}

// release ends the spelling, and the life of its spans. One that isn't released only leaves garbage.
func (sp *spelling) release() {
	if sp.spellingMemory != nil {
		sp.spellingMemory.release()
	}
	sp.runs, sp.spellingMemory = nil, nil
}

func (m *spellingMemory) release() {
	const mostBatchesKept = 64
	if m.weight < source.ReadBytes {
		m.reset()
		m.batches = slices.Delete(m.batches, min(len(m.batches), mostBatchesKept), len(m.batches))
		spellingMemories.Put(m)
	}
}

func (m *spellingMemory) reset() {
	m.speller.Reset()
	m.records.Reset()
	for _, x := range m.expanders {
		expanders.Put(x)
	}
	m.expanders = slices.Delete(m.expanders, 0, len(m.expanders))
	m.joined.reset()
	clear(m.decoded)
	m.weight, m.used = 0, 0
}

// recycleFrom is the weight from which that is worth it.
const recycleFrom = 2 << 20

// recycle may end the life of the spans so far, which bounds the memory of a long read.
func (sp *spelling) recycle() {
	if sp.spellingMemory == nil || sp.weight < recycleFrom {
		return
	}
	sp.keepValues()
	sp.reset()
}

// takeMemory is recycle for a caller that needs the spans so far, and releases them itself.
func (sp *spelling) takeMemory() *spellingMemory {
	sp.keepValues()
	taken := sp.spellingMemory
	sp.spellingMemory = nil
	return taken
}

// keepValues copies those that the runs' next spans may need.
func (sp *spelling) keepValues() {
	for _, run := range sp.runs {
		run.KeepValues()
	}
}

// spelledRun is how far a run has been spelled out.
type spelledRun struct {
	short.Run
	chain      history.ChainHash // before Next, if all of the last span was sound, and else zero
	floor      history.Pos       // Holding.Expired, once that has turned out to matter
	floorChain history.ChainHash
	filed      []entry // that a look back has listed
}

// spelling begins one, which reads blocks with a hand that its caller closes.
func (s *Store) spelling(room string, h *hand) *spelling {
	return &spelling{store: s, room: room, hand: h, allowance: math.MaxInt}
}

// whole returns a stored block as readers get it. That has no data if none of its records can be spelled out.
func (sp *spelling) whole(b Block, at location) (Block, error) {
	if !block.IsShort(b.Data) {
		return b, nil
	}
	opened, err := block.Open(b.Data)
	if err != nil {
		return Block{}, err
	} else if sp.leavesShort {
		b.Opened, sp.allowance = opened, sp.allowance-opened.Weight()
		return b, nil
	}
	defer sp.recycle()
	spans, err := sp.shelved(opened, at, nil)
	if len(spans) == 0 || err != nil {
		return Block{}, err
	}
	b.Data, err = block.Append(nil, sp.room, spans)
	return b, err
}

// shelved returns a stored block's spans. Those of a short one may lack what has expired, and what is now noted as damaged.
func (sp *spelling) shelved(b *block.Block, at location, memory *block.Memory) (spans []history.Span, _ error) {
	if !b.IsShort() {
		return b.SpansIn(memory)
	}
	decoded, err := sp.decode(b, at)
	if err != nil {
		return nil, err
	}
	for i, span := range decoded.Batch.Spans {
		sound, complete, err := sp.spell(decoded.Batch, span)
		if err == nil && !complete {
			err = sp.store.loseUnspelled(RunID{sp.room, span.Replica, span.Epoch}, &b.Extents[i], at, sound)
		}
		if spans = append(spans, sound...); err != nil {
			return nil, err
		}
	}
	return spans, nil
}

// drafted returns a view's spans, which are valid until the expander's next use. They may lack what shelved's do.
func (sp *spelling) drafted(x *expander, v view) (spans []history.Span, _ error) {
	if !x.load(v) {
		return x.expand()
	}
	for _, span := range x.batch.Spans {
		sound, complete, err := sp.spell(&x.batch, span)
		if spans = append(spans, sound...); err != nil {
			return nil, err
		}
		id := RunID{sp.room, span.Replica, span.Epoch}
		if sp.followed != nil {
			sp.runs[id].KeepValues()
		} else {
			delete(sp.runs, id) // its keys lie in the expander
		}
		if !complete {
			sp.store.doubtDraft(v.draft, id, Stretch{From: span.First, To: span.Last()})
		}
	}
	return spans, nil
}

// all returns a batch's spans, or none unless all its records are sound. It notes no damage.
func (sp *spelling) all(b *short.Batch) (spans []history.Span, _ error) {
	for _, span := range b.Spans {
		sound, _, err := sp.spell(b, span)
		if err != nil || !span.IsAllIn(sound) {
			return nil, err
		}
		spans = append(spans, sound[0])
	}
	return spans, nil
}

// spell returns what is sound of a span, and whether that is all that hasn't expired.
// It asks where the run's floor lies only after a failure, and gives up once it has failed twice with the same.
func (sp *spelling) spell(b *short.Batch, span short.Span) (sound []history.Span, complete bool, _ error) {
	sp.needMemory()
	id := RunID{sp.room, span.Replica, span.Epoch}
	run := sp.runs[id]
	if run == nil {
		if run = new(spelledRun); sp.runs == nil {
			sp.runs = map[RunID]*spelledRun{}
		}
		sp.runs[id] = run
	}
	if sound := sp.resume(id, run, b, span); sound != nil {
		return sound, true, nil
	}
	for retried := false; run.floor < span.Last(); retried = true {
		if run.floor >= span.First {
			span = span.After(run.floor, run.floorChain)
		}
		sound, err := sp.spellOnce(id, run, b, &span)
		if err != nil {
			return nil, false, err
		}
		if span.IsAllIn(sound) {
			return sound, true, nil
		}
		floor := run.floor
		if err := sp.learnFloor(id, run); err != nil || (retried && run.floor == floor) {
			return sound, false, err
		}
		run.Forget()
	}
	return nil, true, nil
}

func (sp *spelling) spellOnce(id RunID, run *spelledRun, b *short.Batch, span *short.Span) ([]history.Span, error) {
	sound, err := run.Spell(&sp.speller, b, span, func(l *short.LookBack, before history.Pos) error { return sp.lookBack(id, run, l, before) })
	if run.chain = span.Chain; !span.IsAllIn(sound) {
		run.chain = history.ChainHash{}
	}
	return sound, err
}

// floorOf returns the last of a run's positions that it has left out as expired, if any.
func (sp *spelling) floorOf(id RunID) history.Pos {
	if run := sp.runs[id]; run != nil {
		return run.floor
	}
	return 0
}

func (sp *spelling) learnFloor(id RunID, run *spelledRun) error {
	held, err := sp.store.runOf(id)
	if run.floor = held.Expired; len(held.Extents) > 0 {
		run.floorChain = held.Extents[0].Prev
	}
	return err
}

func (sp *spelling) decode(b *block.Block, at location) (_ *short.Decoded, err error) {
	sp.needMemory()
	if known := sp.decoded[at]; known != nil {
		return known, nil
	}
	decoded := new(short.Decoded)
	if b.IsShort() {
		if sp.used == len(sp.batches) {
			sp.batches = append(sp.batches, new(block.BatchMemory))
		}
		decoded.Batch, err = b.BatchIn(sp.batches[sp.used])
		sp.used++
	} else {
		decoded.Spans, err = b.SpansIn(&sp.records)
	}
	if err == nil {
		sp.decoded[at], sp.weight = decoded, sp.weight+b.Weight()
	}
	return decoded, err
}
