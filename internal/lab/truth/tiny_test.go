package truth_test

import (
	"context"
	"flag"
	"fmt"
	"math/big"
	"math/bits"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/truth"
)

var (
	shareFlag = flag.Float64("share", 0, "the share of each family of tiny rooms to run, up to 1")
	mostFlag  = flag.Uint64("most", 0, "the most numbers to try in each family; 4,000 unless -share is given")
	partsFlag = flag.Uint64("parts", 1, "how many machines share the sample")
	partFlag  = flag.Uint64("part", 0, "which of them this is, from 0")
	roomFlag  = flag.Int64("room", -1, "run only the tiny room with this number")
)

// family is all the rooms with so many replicas and events, in every causal shape and every order.
type family struct {
	name             string
	replicas, events int
	// ops has a letter for each payload. In kv: a adds to k, and b to j; s sets k, l does with a
	// low time, and p puts it. On a board: m and n move a card to one list and the other, o moves
	// another card, g grabs the first, r and q rename the lists, d deletes one, and a adds to the card.
	ops     string
	restore bool // replica a restores, at any point, any state that a replica held
	moves   bool // and goes on as a2
	chained bool // an event has the origin of its parent, where that is the event before it
	loss    loss
	styles  []sim.Style
}

type loss int

const (
	nothing   loss = iota
	retention      // each log begins anywhere
	gap            // one has a gap anywhere, and the range is everything or what follows the gap
)

var (
	plain = []sim.Style{{}, {Listed: true}}
	// snapshots is each way to record a restore.
	snapshots = []sim.Style{{}, {Listed: true}, {From: true}, {From: true, Listed: true}, {From: true, Checked: true}, {From: true, Checked: true, Listed: true}}
)

// with returns each style with each change.
func with(styles []sim.Style, changes ...func(*sim.Style)) (all []sim.Style) {
	for _, change := range changes {
		for _, style := range styles {
			change(&style)
			all = append(all, style)
		}
	}
	return all
}

func asIs(*sim.Style)      {}
func onBoard(s *sim.Style) { s.Product = sim.Board{} }

var families = []family{
	{name: "plain", replicas: 2, events: 3, ops: "aspbl", styles: plain},
	{name: "restore", replicas: 2, events: 3, ops: "ap", restore: true, styles: snapshots},
	{name: "restore_all_ops", replicas: 2, events: 3, ops: "aspb", restore: true, styles: snapshots},
	{name: "move", replicas: 2, events: 3, ops: "ap", restore: true, moves: true, styles: with(snapshots, asIs, func(s *sim.Style) { s.Members = true })},
	{name: "one_origin", replicas: 2, events: 3, ops: "as", restore: true, chained: true, styles: snapshots},
	{name: "three_replicas", replicas: 3, events: 3, ops: "aspb", styles: plain},
	{name: "three_replicas_restore", replicas: 3, events: 3, ops: "ap", restore: true, styles: snapshots},
	{name: "four_events", replicas: 2, events: 4, ops: "aspb", styles: plain},
	{name: "four_events_restore", replicas: 2, events: 4, ops: "ap", restore: true, styles: snapshots},
	{name: "cascade", replicas: 2, events: 3, ops: "mnogrqda", styles: with(plain, onBoard)},
	{name: "cascade_restore", replicas: 2, events: 3, ops: "mnrd", restore: true, styles: with(snapshots, onBoard)},
	{name: "retention", replicas: 2, events: 3, ops: "aspb", loss: retention, styles: plain},
	{name: "retention_restore", replicas: 2, events: 3, ops: "ap", restore: true, loss: retention, styles: snapshots},
	{name: "gap", replicas: 2, events: 3, ops: "aspb", loss: gap, styles: plain},
	{name: "gap_restore", replicas: 2, events: 3, ops: "ap", restore: true, loss: gap, styles: snapshots},
	{name: "two_builds", replicas: 2, events: 3, ops: "aspb", styles: []sim.Style{{TwoBuilds: true}}},
	{name: "own_hash", replicas: 2, events: 3, ops: "aspb", styles: []sim.Style{{OwnHash: true}}},
	{name: "whole", replicas: 2, events: 3, ops: "aspb", styles: []sim.Style{{Whole: 1}, {Whole: 9}}},
	{name: "whole_restore", replicas: 2, events: 3, ops: "ap", restore: true, styles: with(snapshots[:4], func(s *sim.Style) { s.Whole = 9 })},
}

// schedule is a causal graph, and the order in which each replica is given the events.
type schedule struct {
	ancestors []uint // of each event, as bits
	orders    [][]int
}

func (f *family) schedules() (all []schedule) {
	for code := range uint(1) << (f.events * (f.events - 1) / 2) {
		ancestors, closed := make([]uint, f.events), true
		for e := range ancestors {
			ancestors[e], code = code&(1<<e-1), code>>e
			for p := range e {
				closed = closed && (ancestors[e]>>p&1 == 0 || ancestors[p]&^ancestors[e] == 0)
			}
		}
		if !closed {
			continue
		}
		chosen := [][][]int{nil}
		for range f.replicas {
			var longer [][][]int
			for _, order := range causalOrders(ancestors, 0) {
				for _, orders := range chosen {
					longer = append(longer, append(slices.Clip(orders), order))
				}
			}
			chosen = longer
		}
		for _, orders := range chosen {
			all = append(all, schedule{ancestors, orders})
		}
	}
	return all
}

func causalOrders(ancestors []uint, held uint) (orders [][]int) {
	if bits.OnesCount(held) == len(ancestors) {
		return [][]int{nil}
	}
	for e := range ancestors {
		if held>>e&1 == 0 && ancestors[e]&^held == 0 {
			for _, rest := range causalOrders(ancestors, held|1<<e) {
				orders = append(orders, append([]int{e}, rest...))
			}
		}
	}
	return orders
}

// digits reads a room's number, one choice at a time. The radixes don't depend on the choices.
type digits struct{ rest, size uint64 }

func (d *digits) next(radix int) int {
	digit := d.rest % uint64(radix)
	d.rest, d.size = d.rest/uint64(radix), d.size*uint64(radix)
	return int(digit)
}

// tiny is a room's choices.
type tiny struct {
	*family
	schedule
	sim.Style
	payloads           []byte // of each event
	behind             bool   // the last replica never gets its last event
	at, source, copied int    // a restores after so many events, what the source held after so many
	faulty, place      int
	fault              int
	lost               [3]int
}

func (f *family) choose(schedules []schedule, d *digits) *tiny {
	y := &tiny{family: f, schedule: schedules[d.next(len(schedules))], Style: f.styles[d.next(len(f.styles))]}
	for range f.events {
		y.payloads = append(y.payloads, f.ops[d.next(len(f.ops))])
	}
	places := f.events + 1
	if f.restore {
		y.at, y.source, y.copied = d.next(places), d.next(f.replicas), d.next(places)
		places = 2*f.events + 2
	} else {
		y.behind = d.next(2) == 1
	}
	y.faulty, y.place, y.fault = d.next(f.replicas), d.next(places), d.next(len(plantings)+f.events)
	switch f.loss {
	case retention:
		y.lost = [3]int{d.next(places), d.next(f.events + 1)}
	case gap:
		y.lost = [3]int{d.next(2 * f.replicas), d.next(f.events), d.next(f.events)}
	case nothing:
	}
	return y
}

func (y *tiny) board() bool { return y.Product == sim.Board{} }

func (y *tiny) id(e int) history.ID {
	if y.chained && e > 0 && y.ancestors[e]>>(e-1)&1 == 1 {
		id := y.id(e - 1)
		return history.ID{Origin: id.Origin, Seq: id.Seq + 1}
	}
	return history.ID{Origin: string(rune('p' + e)), Seq: 1}
}

// payload spells an event, or a wrong version of it.
func (y *tiny) payload(e int, wrongBy int64, elsewhere bool) []byte {
	op, n, ts := y.payloads[e], 1<<e+wrongBy, int64(10+e)
	if y.board() {
		return map[byte]sim.BoardOp{
			'm': {Op: "move", Card: "c0", List: "l0", TS: ts + wrongBy}, 'n': {Op: "move", Card: "c0", List: "l1", TS: ts + wrongBy},
			'o': {Op: "move", Card: "c1", List: "l0", TS: ts + wrongBy}, 'g': {Op: "grab", Card: "c0", List: "l1", TS: ts + wrongBy},
			'r': {Op: "rename", List: "l0", N: n, TS: ts}, 'q': {Op: "rename", List: "l1", N: n, TS: ts},
			'd': {Op: "delete", List: "l0"}, 'a': {Op: "add", Card: "c0", N: n},
		}[op].Payload()
	}
	key := "k"
	if (op == 'b') != elsewhere {
		key = "j"
	}
	switch op {
	case 'a', 'b':
		return fmt.Appendf(nil, `{"key":%q,"n":%d,"op":"add"}`, key, n)
	case 'p':
		return fmt.Appendf(nil, `{"key":%q,"op":"put","ts":%d,"value":%d}`, key, ts, n)
	case 'l':
		ts = int64(9 - e)
	}
	return fmt.Appendf(nil, `{"key":%q,"op":"set","ts":%d,"value":%d}`, key, ts, n)
}

func (y *tiny) acts(order []int) (acts []sim.Act) {
	for _, e := range order {
		a := sim.Act{ID: y.id(e), Payload: y.payload(e, 0, false), Time: int64(1+e) * 1e9}
		for p := range e {
			if y.ancestors[e]>>p&1 == 1 {
				a.Parents = append(a.Parents, y.id(p))
			}
		}
		acts = append(acts, a)
	}
	return acts
}

// story returns nil where the choices don't fit together.
func (y *tiny) story() sim.Story {
	story := make(sim.Story, y.replicas)
	for r, order := range y.orders {
		if y.behind && r == y.replicas-1 {
			order = order[:y.events-1]
		}
		story[r] = sim.Part{Replica: string(rune('a' + r)), Acts: y.acts(order)}
	}
	if y.restore {
		if y.source == 0 && y.copied > y.at {
			return nil
		}
		rest := slices.DeleteFunc(slices.Clone(y.orders[0]), func(e int) bool { return slices.Contains(y.orders[y.source][:y.copied], e) })
		story[0].Acts = slices.Concat(story[0].Acts[:y.at], []sim.Act{{Kind: sim.Load}}, y.acts(rest))
		story[y.source].Acts = slices.Insert(story[y.source].Acts, y.copied, sim.Act{Kind: sim.Save})
	}
	if y.place > len(story[y.faulty].Acts) || !y.plant(story) {
		return nil
	}
	for r := range story {
		if y.board() { // the card begins in a list
			first := sim.Act{ID: history.ID{Origin: "o", Seq: 1}, Payload: sim.BoardOp{Op: "move", Card: "c0", List: "l0", TS: 1}.Payload(), Time: 1}
			story[r].Acts = slices.Insert(story[r].Acts, 0, first)
		}
	}
	return story.Moved(func() bool { return y.moves })
}

// plantings lists the faults but for duplicates, of which there is one for each event.
var plantings = []string{
	"none", "mistaken", "ignored", "skipped", "skipped, unaware", "content", "content elsewhere", "shallow", "unlisted",
	"count drifts", "value drifts", "other key drifts", "count drifts, checked", "value drifts, checked", "other key drifts, checked",
	"spoiled count", "spoiled value", "unrecorded",
}

// plant reports whether the fault fits its place.
func (y *tiny) plant(story sim.Story) bool {
	acts := &story[y.faulty].Acts
	if y.fault >= len(plantings) {
		again := y.acts([]int{y.fault - len(plantings)})[0]
		*acts = slices.Insert(*acts, y.place, again)
		before := (*acts)[:y.place]
		if load := slices.IndexFunc(before, func(a sim.Act) bool { return a.Kind == sim.Load }); load >= 0 {
			before = append(y.acts(y.orders[y.source][:y.copied]), before[load:]...)
		}
		return slices.ContainsFunc(before, func(a sim.Act) bool { return a.ID == again.ID })
	}
	drifts := [][]byte{[]byte(`{"key":"k","n":1000,"op":"add"}`), []byte(`{"key":"k","op":"put","ts":0,"value":"D"}`), []byte(`{"key":"j","n":1000,"op":"add"}`)}
	if y.board() {
		drifts = [][]byte{
			sim.BoardOp{Op: "add", Card: "c0", N: 1000}.Payload(), sim.BoardOp{Op: "grab", Card: "c0", List: "l9", TS: 2}.Payload(),
			sim.BoardOp{Op: "rename", List: "l1", N: 1000, TS: 2}.Payload(),
		}
	}
	hidden, name := history.ID{Origin: "z", Seq: 1}, plantings[y.fault]
	switch which := y.fault - slices.Index(plantings, "count drifts"); {
	case name == "none":
		return y.faulty == 0 && y.place == 0
	case name == "unrecorded":
		*acts = slices.Insert(*acts, y.place, sim.Act{Kind: sim.Mutate})
		return y.OwnHash
	case which >= 0 && which < 2*len(drifts):
		*acts = slices.Insert(*acts, y.place, sim.Act{Kind: sim.Mutate, ID: hidden, Payload: drifts[which%len(drifts)], Slip: sim.Unlisted})
		for r := 0; r < len(story) && which >= len(drifts); r++ {
			story[r].Acts = append(story[r].Acts, sim.Act{Kind: sim.Inspect})
		}
		return which < len(drifts) || y.Whole == 0
	case y.place == len(*acts):
		return false
	case which >= 0:
		(*acts)[y.place].ID, (*acts)[y.place].Payload = hidden, drifts[which%len(drifts)]
		return (*acts)[y.place].Kind == sim.Load
	}
	a := &(*acts)[y.place]
	if a.Kind != sim.Apply {
		return false
	}
	e := int(a.Time/1e9) - 1
	switch name {
	case "mistaken":
		a.Slip, a.Other = sim.Mistaken, y.payload(e, 100, false)
	case "ignored":
		a.Slip = sim.Ignored
	case "skipped", "skipped, unaware":
		*acts, y.Unaware = slices.Delete(*acts, y.place, y.place+1), name != "skipped"
		return y.restore || !y.Unaware
	case "content":
		a.Slip, a.Payload, a.Other = sim.Corrupt, y.payload(e, 100, false), a.Payload
	case "content elsewhere":
		a.Slip, a.Payload, a.Other = sim.Corrupt, y.payload(e, 0, true), a.Payload
		return !y.board()
	default:
		a.Slip = map[string]sim.Slip{"shallow": sim.Shallow, "unlisted": sim.Unlisted}[name]
		return y.board()
	}
	return true
}

// view reports whether the loss fits the room. A log always keeps its last record.
func (y *tiny) view(room *sim.Reality) (view truth.View, fits bool) {
	switch y.loss {
	case retention:
		view.Expired = map[string]history.Pos{"a": history.Pos(y.lost[0]), "b": history.Pos(y.lost[1])}
		return view, y.lost[0]+y.lost[1] > 0 && y.lost[0] < len(room.Log("a")) && y.lost[1] < len(room.Log("b"))
	case gap:
		lost := source.Range{Replica: room.Replicas[y.lost[0]/2], From: history.Pos(1 + y.lost[1]), To: history.Pos(1 + y.lost[2])}
		if view.Gaps = []source.Range{lost}; y.lost[0]%2 == 1 {
			view.Since = verdict.Bound{Replica: lost.Replica, Pos: lost.To + 1}
		}
		return view, lost.From <= lost.To && int(lost.To) < len(room.Log(lost.Replica))
	default:
		return view, true
	}
}

// enact returns a nil room if the number stands for none.
func (f *family) enact(schedules []schedule, number uint64, opened bool) (*sim.Reality, truth.View) {
	y := f.choose(schedules, &digits{rest: number})
	if story := y.story(); story != nil {
		if opened {
			story = story.Opened(nil)
		}
		room := sim.Enact(story, y.Style)
		if view, fits := y.view(room); fits {
			return room, view
		}
	}
	return nil, truth.View{}
}

// sample returns how many of the family's numbers the flags ask for, and the i-th. They
// lie a golden section apart, so any share is spread evenly, and holds each smaller one.
func (f *family) sample(schedules []schedule) (uint64, func(i uint64) uint64) {
	if *roomFlag >= 0 {
		return 1, func(uint64) uint64 { return uint64(*roomFlag) }
	}
	d := digits{size: 1}
	f.choose(schedules, &d)
	stride := uint64(float64(d.size) * 0.6180339887)
	for new(big.Int).GCD(nil, nil, new(big.Int).SetUint64(stride), new(big.Int).SetUint64(d.size)).Uint64() != 1 {
		stride++
	}
	count := min(d.size, uint64(*shareFlag*float64(d.size)))
	switch {
	case *shareFlag == 0 && *mostFlag == 0:
		count = 4000
	case *shareFlag == 0 || *mostFlag > 0 && *mostFlag < count:
		count = min(d.size, *mostFlag)
	}
	return count, func(i uint64) uint64 {
		high, low := bits.Mul64(i, stride)
		return bits.Rem64(high, low, d.size)
	}
}

func TestTinyRooms(t *testing.T) {
	all := newTally(t)
	for _, f := range families {
		t.Run(f.name, func(t *testing.T) {
			schedules := f.schedules()
			count, number := f.sample(schedules)
			part := func(i uint64) uint64 { return number(i**partsFlag + *partFlag) }
			all.each(t, (count+*partsFlag-1-*partFlag) / *partsFlag, part, "-room %d", func(number uint64) *failure {
				return f.examine(t.Context(), schedules, number)
			})
		})
	}
}

// examine asks about a room twice: as its logs begin with an event, and as each opens with a restore of the empty state.
func (f *family) examine(ctx context.Context, schedules []schedule, number uint64) *failure {
	room, view := f.enact(schedules, number, false)
	if room == nil {
		return noRoom
	}
	opened, openedView := f.enact(schedules, number, true)
	return worse(f.ask(ctx, room, view), f.ask(ctx, opened, openedView))
}

func (f *family) ask(ctx context.Context, room *sim.Reality, view truth.View) *failure {
	src := &memory.Source{}
	if f.loss == retention {
		src.Interval = 1
	}
	for _, replica := range room.Replicas {
		if err := src.Append(roomName, replica, captured(room, replica, view)...); err != nil {
			return fail(room, view, "an error", "%v", err)
		}
	}
	src.SetMembers(roomName, room.Members...)
	expire(src, view)
	_, failed := ask(ctx, src, query(room, view), room, truth.NewJudge(room), view)
	return failed
}

// These tiny rooms once failed.
func TestPinnedTinyRooms(t *testing.T) {
	for name, numbers := range map[string][]uint64{"retention_restore": {989876056, 69489253}, "gap_restore": {712024120}} {
		f := families[slices.IndexFunc(families, func(f family) bool { return f.name == name })]
		for _, number := range numbers {
			if failed := f.examine(t.Context(), f.schedules(), number); failed != nil {
				t.Error(failed.String())
			}
		}
	}
}
