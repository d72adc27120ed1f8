package typing

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"unicode/utf8"
)

// Trace is people's editing, as edits to one paragraph each. It is never empty.
type Trace []stroke

type stroke struct {
	splice
	paragraph int
	previous  int // the paragraph's stroke before this one, or -1
	after     string
}

// maxAgents bounds the people in a trace.
const maxAgents = 8

// version counts the transactions of each agent.
type version [maxAgents]int32

type transaction struct {
	Parents []int
	Agent   int
	Patches []patch
}

// patch counts in characters.
type patch struct {
	at, deleted int
	inserted    string
}

func (p *patch) UnmarshalJSON(text []byte) error {
	return json.Unmarshal(text, &[]any{&p.at, &p.deleted, &p.inserted})
}

// ReadTrace reads a concurrent trace in the format of github.com/josephg/editing-traces:
//
//	{"txns": [{"agent": 0, "parents": [INDEX…], "patches": [[POSITION, DELETED, "INSERTED"]…]}…]}
//
// A position refers to the text as of the transaction's parents.
func ReadTrace(r io.Reader) (Trace, error) {
	d, err := readDocument(r)
	if err != nil {
		return nil, err
	}
	return d.trace, nil
}

func readDocument(r io.Reader) (*document, error) {
	var file struct{ Txns []transaction }
	if err := json.NewDecoder(r).Decode(&file); err != nil {
		return nil, err
	}
	d := &document{paragraphs: []paragraph{{last: -1}}}
	for i, txn := range file.Txns {
		if err := d.take(txn); err != nil {
			return nil, fmt.Errorf("transaction %d: %w", i, err)
		}
	}
	if len(d.trace) == 0 {
		return nil, errors.New("the trace has no keystrokes")
	}
	return d, nil
}

// document merges concurrent edits into one text, and notes what each does to its paragraphs.
type document struct {
	versions   []version // after each transaction
	characters []character
	paragraphs []paragraph // in the text's order, each with its line break
	trace      Trace
}

// character stays in its place once it is deleted, for those who haven't heard of that.
type character struct {
	agent, typed int32    // by whom, and in which of that agent's transactions
	deleted      *version // in which of each agent's, if in any
}

func (c character) showsIn(v *version) bool {
	if c.deleted != nil {
		for agent, in := range c.deleted {
			if in > 0 && in <= v[agent] {
				return false
			}
		}
	}
	return c.typed <= v[c.agent]
}

type paragraph struct {
	number, last int // last is its latest stroke, or -1
	text         []rune
}

func (d *document) take(txn transaction) error {
	if txn.Agent < 0 || txn.Agent >= maxAgents {
		return fmt.Errorf("agents count from 0 to %d", maxAgents-1)
	}
	var v version
	for _, parent := range txn.Parents {
		if parent < 0 || parent >= len(d.versions) {
			return fmt.Errorf("its parent %d doesn't come before it", parent)
		}
		for agent, count := range d.versions[parent] {
			v[agent] = max(v[agent], count)
		}
	}
	v[txn.Agent]++
	d.versions = append(d.versions, v)
	for _, p := range txn.Patches {
		if err := d.patch(p, txn.Agent, &v); err != nil {
			return err
		}
	}
	return nil
}

func (d *document) patch(p patch, agent int, v *version) error {
	if p.at < 0 || p.deleted < 0 {
		return errors.New("a patch has a negative number")
	}
	// The agent sees so many of the first i characters, and the merged text has so many.
	i, seen, merged := 0, 0, 0
	for ; seen-p.at < p.deleted; i++ {
		if i == len(d.characters) {
			return errors.New("a patch lies outside the text")
		}
		c := &d.characters[i]
		if c.showsIn(v) {
			seen++
			if seen > p.at {
				d.delete(c, merged)
				c.deleted[agent] = v[agent]
			}
		}
		if c.deleted == nil {
			merged++
		}
	}
	if count := utf8.RuneCountInString(p.inserted); count > 0 {
		d.characters = slices.Insert(d.characters, i, slices.Repeat([]character{{agent: int32(agent), typed: v[agent]}}, count)...)
		d.insert(merged, []rune(p.inserted))
	}
	return nil
}

func (d *document) delete(c *character, position int) {
	if c.deleted == nil { // or else another agent was quicker
		c.deleted = new(version)
		index, at := d.find(position)
		d.edit(index, at, 1, nil)
	}
}

// insert moves what follows a new line break to a new paragraph.
func (d *document) insert(position int, text []rune) {
	index, at := d.find(position)
	if text[len(text)-1] != '\n' {
		d.edit(index, at, 0, text)
		return
	}
	rest := slices.Clone(d.paragraphs[index].text[at:])
	d.edit(index, at, len(rest), text)
	d.paragraphs = slices.Insert(d.paragraphs, index+1, paragraph{number: len(d.paragraphs), last: -1})
	d.edit(index+1, 0, 0, rest)
}

// find returns the paragraph that a position of the merged text lies in, and the place there.
func (d *document) find(position int) (index, at int) {
	for index < len(d.paragraphs)-1 && position >= len(d.paragraphs[index].text) {
		position -= len(d.paragraphs[index].text)
		index++
	}
	return index, position
}

func (d *document) edit(index, at, deleted int, inserted []rune) {
	p := &d.paragraphs[index]
	s := splice{At: len(string(p.text[:at])), Delete: len(string(p.text[at : at+deleted])), Insert: string(inserted)}
	p.text = slices.Replace(p.text, at, at+deleted, inserted...)
	d.trace = append(d.trace, stroke{splice: s, paragraph: p.number, previous: p.last, after: string(p.text)})
	p.last = len(d.trace) - 1
}
