package lines

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"regexp"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/canon"
)

// MaxBytes is the longest line that is read, not counting what Append adds for a state.
const MaxBytes = 32 << 20

// added matches that at a line's end. It is shorter than slack, even with the line's other trimmings.
var added = regexp.MustCompile(`,"hash":"\w*"(,"captured":"[^"]*")?}$`)

const slack = 256

func tooLong(text []byte) bool {
	return len(text) > MaxBytes && len(text)-len(added.Find(text[len(text)-slack:]))+len("}") > MaxBytes
}

var errTooLong = fmt.Errorf("longer than the limit of %d MiB", MaxBytes>>20)

// Error is a line that can't be recorded.
type Error struct {
	Line  uint64 // from 1, counting blank lines
	Cause error
	// What the line was meant for. The names are empty if it is too broken to
	// tell, and Pos is zero then, or if the input ended inside the line.
	Room, Replica string
	Pos           history.Pos
	Stray         bool   // it surely was for no log
	OnlyRoom      string // the room of a line that doesn't tell its log, if it tells that
}

func (e *Error) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Cause) }
func (e *Error) Unwrap() error { return e.Cause }

// Reader reads history lines as they arrive. It takes LF and CRLF, blank lines,
// a missing last newline, and UTF-8 or, with its byte-order mark, UTF-16.
// It reads from its input only when it holds no whole line.
type Reader struct {
	scanner  *bufio.Scanner
	searched int      // of the unfinished line, so that a long one is searched only once
	overlong *salvage // what is kept of the unfinished line, if that is past the limit
	cut      bool     // the input ended inside the line
	blank    bool     // the last line was
	parser   Parser
	number   uint64
}

// NewReader reads from in.
func NewReader(in io.Reader) *Reader {
	r := &Reader{scanner: bufio.NewScanner(&decoder{in: bufio.NewReader(in)})}
	r.scanner.Buffer(make([]byte, 128<<10), MaxBytes+slack+1)
	r.scanner.Split(r.split)
	return r
}

// decoder reads UTF-8 as it is, which spares two copies, and transforms UTF-16.
type decoder struct {
	in      *bufio.Reader
	decoded io.Reader
}

func (d *decoder) Read(b []byte) (int, error) {
	if d.decoded == nil {
		first, err := d.in.Peek(1)
		if err != nil {
			return 0, err
		}
		if d.decoded = d.in; first[0] >= 0xfe { // which UTF-8 never has
			d.decoded = transform.NewReader(d.in, unicode.BOMOverride(transform.Nop))
		}
	}
	return d.decoded.Read(b)
}

func (r *Reader) split(data []byte, atEOF bool) (advance int, token []byte, err error) {
	r.cut = bytes.IndexByte(data[r.searched:], '\n') < 0
	switch r.searched = 0; {
	case atEOF || !r.cut:
		return bufio.ScanLines(data, atEOF)
	case len(data) > MaxBytes+slack:
		r.overlong = cmp.Or(r.overlong, new(salvage))
		r.overlong.scan(data[:MaxBytes]) // the rest stays, so that the line still ends in a token
		return MaxBytes, nil, nil
	}
	r.searched = len(data)
	return 0, nil, nil
}

// InDialogue has it read what only a host that answers questions writes.
func (r *Reader) InDialogue() { r.parser.dialogue = true }

// WithExactDecimals has it round no decimal, and mark each record so.
func (r *Reader) WithExactDecimals() { r.parser.form = canon.Exact }

// ReadAs has it take numbers as another reader does.
func (r *Reader) ReadAs(other *Reader) { r.parser.form = other.parser.form }

// EndsBlank reports whether the last line so far was empty.
func (r *Reader) EndsBlank() bool { return r.blank }

// Number is the number of the line that Next last returned, or is now reading.
func (r *Reader) Number() uint64 { return r.number }

// Text is the line that Next last returned, in UTF-8. It is valid until the next call.
func (r *Reader) Text() []byte { return r.scanner.Bytes() }

// Begun reports whether Next, while it waits for input, has some of its line.
func (r *Reader) Begun() bool { return r.searched > 0 || r.overlong != nil }

// Next returns the next line, which is valid until the next call. After an
// *Error it goes on with the line after. At the end of the input it returns io.EOF.
func (r *Reader) Next() (*Line, error) {
	for r.number++; r.scanner.Scan(); r.number++ {
		// Files that were joined with cat have a mark on later lines too.
		text := bytes.TrimPrefix(r.scanner.Bytes(), []byte("\ufeff"))
		r.blank = len(text) == 0
		if r.overlong != nil || tooLong(text) {
			return nil, r.reject(text, errTooLong)
		}
		if len(bytes.TrimSpace(text)) == 0 {
			continue
		}
		line, err := r.parser.Parse(text)
		if err != nil {
			return nil, r.reject(text, err)
		}
		return line, nil
	}
	return nil, cmp.Or(r.scanner.Err(), io.EOF)
}

func (r *Reader) reject(text []byte, cause error) *Error {
	s, failure := cmp.Or(r.overlong, new(salvage)), &Error{Line: r.number, Cause: cause}
	// A line that was cut short may have run into the next, which is then lost with it.
	if s.scan(text); s.balanced() || r.overlong == nil && !namesTwoLogs(text) {
		failure.Room, failure.Replica, failure.Pos = s.place()
		failure.Stray = s.stray()
	}
	if failure.Room == "" && !failure.Stray {
		s.endMember() // the line may end with the name
		failure.OnlyRoom = s.room()
	}
	if r.overlong = nil; r.cut {
		failure.Pos = 0 // its writer may yet give it whole
	}
	return failure
}

func namesTwoLogs(text []byte) bool {
	return bytes.Count(text, []byte(`"room"`)) > 1 && bytes.Count(text, []byte(`"replica"`)) > 1
}
