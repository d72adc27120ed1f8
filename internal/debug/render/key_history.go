package render

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/inspect"
)

const (
	keyPageRows  = 50
	keyCellWidth = 48
)

// KeyTable writes a key's history in pages. Each has a column for the replicas that appear in it.
type KeyTable struct {
	Out io.Writer

	page    []keyLine
	written bool
}

type keyLine struct {
	label  string
	cells  map[string]string // by replica
	remark string
}

// Add takes the next row. The last ones are written by Flush.
func (t *KeyTable) Add(row *inspect.KeyRow) error {
	line := keyLine{label: "  " + keyRowName(row), cells: map[string]string{}}
	if row.Unequal() {
		line.label = "~ " + keyRowName(row)
	}
	drift := keyLine{label: "! drift", cells: map[string]string{}}
	for _, cell := range row.Cells {
		line.cells[cell.Replica] = keyCellText(row, cell)
		if cell.DriftedFrom != nil {
			drift.cells[cell.Replica] = keyDriftText(row, cell)
		}
	}
	first := len(t.page)
	if len(drift.cells) > 0 {
		t.page = append(t.page, drift)
	}
	t.page = append(t.page, line)
	if row.First != nil {
		t.page[first].label = ">" + t.page[first].label[1:]
		t.page[first].remark = "<- first difference"
	}
	if len(t.page) < keyPageRows {
		return nil
	}
	return t.Flush()
}

// Flush ends the page.
func (t *KeyTable) Flush() error {
	if len(t.page) == 0 {
		return nil
	}
	var replicas []string
	heading := keyLine{cells: map[string]string{}}
	for _, line := range t.page {
		for replica := range line.cells {
			if heading.cells[replica] == "" {
				replicas, heading.cells[replica] = append(replicas, replica), Name(replica)
			}
		}
	}
	slices.Sort(replicas)

	var text strings.Builder
	if t.written {
		text.WriteString("\n")
	}
	table := Table(&text)
	for _, line := range slices.Concat([]keyLine{heading}, t.page) {
		fmt.Fprint(table, line.label, "\t")
		for _, replica := range replicas {
			fmt.Fprint(table, line.cells[replica], "\t")
		}
		fmt.Fprintln(table, line.remark)
	}
	t.page, t.written = t.page[:0], true
	if err := table.Flush(); err != nil {
		return err
	}
	for line := range strings.Lines(text.String()) {
		if _, err := fmt.Fprintln(t.Out, strings.TrimRight(line, " \n")); err != nil {
			return err
		}
	}
	return nil
}

func keyRowName(row *inspect.KeyRow) string {
	switch row.Kind {
	case inspect.EventRow:
		return Name(row.ID.String())
	case inspect.RepeatRow:
		return Name(row.ID.String()) + " again"
	default:
		return string(row.Kind)
	}
}

// keyCellText cuts a long value down to where it differs from another replica's, or else to what the event changed.
func keyCellText(row *inspect.KeyRow, cell *inspect.KeyCell) string {
	switch {
	case cell.Missing != nil && cell.Missing.To == 0:
		return fmt.Sprintf("%d on (%s)", cell.Pos, cell.Missing.Reason)
	case cell.Missing != nil:
		return fmt.Sprintf("%d-%d (%s)", cell.Pos, cell.Missing.To, cell.Missing.Reason)
	case cell.Unexplained:
		return fmt.Sprintf("%d (hash only, and not its records')", cell.Pos)
	case !cell.Known:
		return fmt.Sprintf("%d (hash only)", cell.Pos)
	}
	against := cell.Before
	if other := row.Unlike(cell); other != nil {
		against = other.After
	}
	value, _ := Contrast(cell.After, against, keyCellWidth)
	return fmt.Sprintf("%d %s", cell.Pos, value)
}

func keyDriftText(row *inspect.KeyRow, cell *inspect.KeyCell) string {
	found := cell.After
	if row.HasEvent() {
		found = cell.Before
	}
	was, is := Contrast(cell.DriftedFrom.Value, found, keyCellWidth)
	return fmt.Sprintf("%s -> %s", was, is)
}

// FirstDifference says what the marked row of a key's history shows.
func FirstDifference(row *inspect.KeyRow) string {
	who := Names(row.First.Replicas)
	cell := row.Cells[max(0, slices.IndexFunc(row.Cells, func(c *inspect.KeyCell) bool { return slices.Contains(row.First.Replicas, c.Replica) }))]
	var what string
	switch row.First.Kind {
	case inspect.Drifted:
		what = fmt.Sprintf("%s has another value than position %d of %s left", who, cell.DriftedFrom.Pos, Name(cell.DriftedFrom.Replica))
	case inspect.Repeated:
		what = "it changed the key on " + who + ", whose cut already had it"
	case inspect.Parted:
		what = who + " have different values after the same events"
	case inspect.Altered:
		what = who + " have different payloads for it, and different values after it"
	case inspect.Omitted:
		what = "the saved log of " + who + " has events that follow it, but not this one"
	}
	return fmt.Sprintf("first difference at %s (position %d of %s): %s", keyRowName(row), cell.Pos, Name(cell.Replica), what)
}

type keyRowJSON struct {
	Kind     inspect.RowKind        `json:"kind"`
	ID       history.ID             `json:"id,omitzero"`
	Replicas map[string]any         `json:"replicas"`
	Unequal  bool                   `json:"unequal,omitempty"`
	First    *inspect.KeyDifference `json:"first_difference,omitempty"`
}

type keyCellJSON struct {
	Pos         history.Pos     `json:"pos"`
	Before      json.RawMessage `json:"before,omitempty"`
	After       json.RawMessage `json:"after,omitempty"`
	Time        time.Time       `json:"time,omitzero"`
	Build       string          `json:"reducer,omitempty"`
	DriftedFrom *heldValueJSON  `json:"drifted_from,omitempty"`
	Unexplained bool            `json:"unexplained,omitempty"`
}

type heldValueJSON struct {
	Replica string          `json:"replica"`
	Pos     history.Pos     `json:"pos"`
	Value   json.RawMessage `json:"value"`
}

// KeyRowJSON writes a row of a key's history as one line, with its values in full.
func KeyRowJSON(w io.Writer, row *inspect.KeyRow) error {
	line := keyRowJSON{Kind: row.Kind, ID: row.ID, Replicas: map[string]any{}, Unequal: row.Unequal(), First: row.First}
	for _, cell := range row.Cells {
		if cell.Missing != nil {
			line.Replicas[cell.Replica] = missingRow{cell.Missing.From, cell.Missing.To, cell.Missing.Reason}
			continue
		}
		c := keyCellJSON{Pos: cell.Pos, Build: cell.Build, Unexplained: cell.Unexplained}
		if cell.Time != 0 {
			c.Time = time.Unix(0, cell.Time).UTC()
		}
		if row.HasEvent() {
			c.Before = nullIfAbsent(cell.Before)
		}
		if cell.Known {
			c.After = nullIfAbsent(cell.After)
		}
		if from := cell.DriftedFrom; from != nil {
			c.DriftedFrom = &heldValueJSON{from.Replica, from.Pos, nullIfAbsent(from.Value)}
		}
		line.Replicas[cell.Replica] = c
	}
	return JSON(w, line)
}

func nullIfAbsent(value []byte) json.RawMessage {
	if len(value) == 0 {
		return json.RawMessage("null")
	}
	return value
}
