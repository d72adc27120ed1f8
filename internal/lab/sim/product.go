package sim

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

// State is all of a replica's keys, with their values as canonical JSON.
type State map[string][]byte

// Write gives keys their values after.
func (s State) Write(changes []history.Change) {
	for _, c := range changes {
		if s[c.Key] = c.After; len(c.After) == 0 {
			delete(s, c.Key)
		}
	}
}

// Equal reports whether two states are the same.
func (s State) Equal(other State) bool { return maps.EqualFunc(s, other, bytes.Equal) }

// Product is a reducer that also knows which keys an event needs, as a replica does.
type Product interface {
	reducer.Reducer
	// Keys returns those that a payload names, and those that it cascades to in a state.
	Keys(payload []byte, state State) (named, reached []string)
}

// Effect returns what an event does to a state, which it leaves alone.
func Effect(p Product, id history.ID, payload []byte, state State) []history.Change {
	named, reached := p.Keys(payload, state)
	changes := listing(nil, state, append(named, reached...)...)
	if err := p.Apply(reducer.Event{ID: id, Payload: payload}, changes); err != nil {
		panic(fmt.Sprintf("sim: %s rejects %s: %v", p.Name(), payload, err))
	}
	return changes
}

// listing returns changes with some more keys, which keep their values in a state.
func listing(changes []history.Change, state State, keys ...string) []history.Change {
	for _, key := range keys {
		c := history.Change{Key: key, Before: state[key], After: state[key]}
		if at, found := slices.BinarySearchFunc(changes, c, byKey); !found {
			changes = slices.Insert(changes, at, c)
		}
	}
	return changes
}

// Overwrites reports whether a payload has a put or a grab, the only operations that don't commute with all others.
func Overwrites(payload []byte) bool {
	return bytes.Contains(payload, []byte(`"op":"put"`)) || bytes.Contains(payload, []byte(`"op":"grab"`))
}

// KV is the stand-in reducer as a Product.
type KV struct{ kv.Reducer }

// Keys implements Product. No value that the generator writes looks like a member.
func (KV) Keys(payload []byte, _ State) (named, reached []string) {
	for _, rest := range bytes.Split(payload, []byte(`"key":"`))[1:] {
		named = append(named, string(rest[:bytes.IndexByte(rest, '"')]))
	}
	return named, nil
}

// Board is a kanban board, in which an event's keys depend on the state. Each
// card carries a copy of its list's name and of whether that is deleted. So a
// move reads the list, unless it loses, and a rename or a delete cascades to the
// cards that are in the list at the time. All but "grab" commute.
type Board struct{}

// BoardOp is an event of Board. Its fields are in canonical order.
type BoardOp struct {
	Card string `json:"card,omitempty"`
	List string `json:"list,omitempty"`
	N    int64  `json:"n,omitempty"` // add: the amount; rename: the name
	Op   string `json:"op"`          // "add", "move", "rename", "delete", or "grab": a move that always wins
	TS   int64  `json:"ts,omitempty"`
}

// boardValue is a card or a list.
type boardValue struct {
	Count   int64  `json:"count,omitempty"`
	Deleted bool   `json:"deleted,omitempty"`
	List    string `json:"list,omitempty"`
	Name    int64  `json:"name,omitempty"`
	TS      int64  `json:"ts,omitempty"`
}

// Payload spells the event.
func (op BoardOp) Payload() []byte { return encode(op) }

func encode(value any) []byte {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return text
}

// decode gives the zero value for an absent key.
func decode[T any](text []byte) (value T) {
	_ = json.Unmarshal(text, &value)
	return value
}

// Name implements reducer.Reducer.
func (Board) Name() string { return "board" }

// Keys implements Product.
func (Board) Keys(payload []byte, state State) (named, reached []string) {
	switch op := decode[BoardOp](payload); op.Op {
	case "add":
		return []string{op.Card}, nil
	case "move", "grab":
		if !op.wins(decode[boardValue](state[op.Card])) {
			return []string{op.Card}, nil
		}
		return []string{op.Card, op.List}, nil
	case "rename", "delete":
		for key, value := range state {
			if bytes.Contains(value, []byte(`"list":"`+op.List+`"`)) {
				reached = append(reached, key)
			}
		}
		return []string{op.List}, reached
	}
	return nil, nil
}

func (op BoardOp) wins(over boardValue) bool { return op.TS > over.TS || op.Op == "grab" }

// Apply implements reducer.Reducer. A key that it isn't given reads as absent.
func (Board) Apply(event reducer.Event, keys []history.Change) error {
	op := decode[BoardOp](event.Payload)
	var list boardValue
	if at := slices.IndexFunc(keys, func(c history.Change) bool { return c.Key == op.List }); at >= 0 {
		list = decode[boardValue](keys[at].Before)
	}
	if op.Op == "rename" && op.wins(list) {
		list.Name, list.TS = op.N, op.TS
	}
	list.Deleted = list.Deleted || op.Op == "delete"
	for i, c := range keys {
		was := decode[boardValue](c.Before)
		v := was
		switch {
		case c.Key == op.List:
			v = list
		case c.Key == op.Card && op.Op == "add":
			v.Count += op.N
		case c.Key == op.Card && op.wins(v):
			v.List, v.TS, v.Name, v.Deleted = op.List, op.TS, list.Name, list.Deleted
		case op.Card == "" && op.List != "" && v.List == op.List:
			v.Name, v.Deleted = list.Name, list.Deleted
		}
		if v != was {
			keys[i].After = encode(v)
		}
	}
	return nil
}

// OnBoard returns a kv story with each payload made into one of Board.
func (story Story) OnBoard(cards, lists uint64) Story {
	story = slices.Clone(story)
	for p := range story {
		story[p].Acts = slices.Clone(story[p].Acts)
		for i := range story[p].Acts {
			a := &story[p].Acts[i]
			if a.Payload == nil {
				continue
			}
			r := random(xxh3.HashString(a.ID.String()))
			// No two events tie, and later ones mostly win.
			op := BoardOp{Op: [...]string{"add", "move", "move", "rename"}[r.below(4)], TS: int64(a.ID.Seq<<32 | r.next()>>32)}
			if bytes.Contains(a.Payload, []byte(`"op":"put"`)) {
				op.Op = "grab"
			} else if r.chance(deletes) {
				op.Op = "delete"
			}
			card, list := fmt.Sprint("c", r.next()%cards), fmt.Sprint("l", r.next()%lists)
			switch op.Op {
			case "add":
				op.Card, op.N, op.TS = card, 1+op.TS%9, 0
			case "rename", "delete":
				op.List, op.N = list, 1+op.TS%1000
			default:
				op.Card, op.List = card, list
			}
			wrong := op
			wrong.N, wrong.TS = op.N+1, op.TS+1
			switch a.Payload = op.Payload(); {
			case a.Kind != Apply: // a count, since any other change would keep sound events from commuting
				a.Payload = BoardOp{Op: "add", Card: card, N: 1000}.Payload()
			case a.Slip == Corrupt:
				a.Payload, a.Other = wrong.Payload(), a.Payload
			case a.Slip == Mistaken:
				a.Other = wrong.Payload()
			}
		}
	}
	return story
}

// whole is a product as a reducer that can't be split by key.
type whole struct{ Product }

func (w whole) Name() string { return "whole " + w.Product.Name() }

// Apply gets the state as its first key, and the state's hash as its second.
func (w whole) Apply(event reducer.Event, keys []history.Change) error {
	state := State{}
	for key, value := range decode[map[string]json.RawMessage](keys[0].Before) {
		state[key] = value
	}
	state.Write(Effect(w.Product, event.ID, event.Payload, state))
	keys[0].After, keys[1].After = state.text(), state.WholeHash()
	return nil
}

// text is the product's keys as one canonical object.
func (s State) text() []byte {
	text := []byte{'{'}
	for _, c := range s.listed() {
		if c.Key != history.WholeKey {
			text = append(append(append(canon.AppendText(text, c.Key), ':'), c.After...), ',')
		}
	}
	return append(bytes.TrimSuffix(text, []byte{','}), '}')
}

// WholeHash is the value that a room of whole records gives for the state.
func (s State) WholeHash() []byte { return fmt.Appendf(nil, `"%x"`, xxh3.Hash(s.text())) }

// listed returns the keys that a replica records, as a check lists them.
func (s State) listed() (changes []history.Change) {
	for key, value := range s {
		if key != Unrecorded {
			changes = append(changes, history.Change{Key: key, After: value})
		}
	}
	slices.SortFunc(changes, byKey)
	return changes
}

// badBuild is a product that makes the same slip whenever it applies certain events.
type badBuild struct {
	Product
	bugs map[history.ID]*Act
}

func (b badBuild) Apply(event reducer.Event, keys []history.Change) error {
	switch bug := cmp.Or(b.bugs[event.ID], new(Act)); bug.Slip {
	case Ignored:
		return nil
	case Mistaken:
		event.Payload = bug.Other
	default:
	}
	return b.Product.Apply(event, keys)
}
