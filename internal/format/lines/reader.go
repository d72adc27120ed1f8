package lines

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxBytes is the longest line that is read.
const MaxBytes = 32 << 20

// Error is a line that can't be recorded.
type Error struct {
	Line  uint64 // from 1, counting blank lines
	Cause error
}

func (e *Error) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Cause) }
func (e *Error) Unwrap() error { return e.Cause }

// Reader reads history lines as they arrive. It takes LF and CRLF, blank lines,
// a missing last newline, and UTF-8 or, with its byte-order mark, UTF-16.
type Reader struct {
	scanner  *bufio.Scanner
	searched int // of the unfinished line, so that a long one is searched only once
	parser   Parser
	number   uint64
}

// NewReader reads from in.
func NewReader(in io.Reader) *Reader {
	r := &Reader{scanner: bufio.NewScanner(&decoder{in: bufio.NewReader(in)})}
	r.scanner.Buffer(make([]byte, 128<<10), MaxBytes+len("\r\n"))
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

func (r *Reader) split(data []byte, atEOF bool) (int, []byte, error) {
	if !atEOF && bytes.IndexByte(data[r.searched:], '\n') < 0 {
		r.searched = len(data)
		return 0, nil, nil
	}
	r.searched = 0
	return bufio.ScanLines(data, atEOF)
}

// Number is the number of the line that Next last returned.
func (r *Reader) Number() uint64 { return r.number }

// Next returns the next line, which is valid until the next call. At the end of
// the input it returns io.EOF, and any other error is an *Error.
func (r *Reader) Next() (*Line, error) {
	for r.number++; r.scanner.Scan(); r.number++ {
		// Files that were joined with cat have a mark on later lines too.
		text := bytes.TrimPrefix(r.scanner.Bytes(), []byte("\ufeff"))
		if len(bytes.TrimSpace(text)) == 0 {
			continue
		}
		line, err := r.parser.Parse(text)
		if err != nil {
			return nil, &Error{r.number, err}
		}
		return line, nil
	}
	err := r.scanner.Err()
	if err == nil {
		return nil, io.EOF
	}
	if errors.Is(err, bufio.ErrTooLong) {
		err = fmt.Errorf("longer than the limit of %d MiB", MaxBytes>>20)
	}
	return nil, &Error{r.number, err}
}
