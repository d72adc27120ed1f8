package block

import "encoding/binary"

// column reads numbers and text from bytes. It yields zeros after its first
// failure, so callers check once, at the end.
type column struct {
	rest   []byte
	failed bool
}

func (c *column) fail() { c.rest, c.failed = nil, true }

// finished reports whether the column was read to its end and no further.
func (c *column) finished() bool { return !c.failed && len(c.rest) == 0 }

func (c *column) take(n int) []byte {
	if uint(n) > uint(len(c.rest)) {
		c.fail()
		return nil
	}
	taken := c.rest[:n:n]
	c.rest = c.rest[n:]
	return taken
}

func (c *column) byte() byte {
	if len(c.rest) == 0 {
		c.failed = true
		return 0
	}
	b := c.rest[0]
	c.rest = c.rest[1:]
	return b
}

func (c *column) uvarint() uint64 {
	n, size := binary.Uvarint(c.rest)
	if size <= 0 {
		c.fail()
		return 0
	}
	c.rest = c.rest[size:]
	return n
}

func (c *column) varint() int64 {
	zigzag := c.uvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// count reads the length of a list whose items take a byte or more each.
func (c *column) count() int {
	n := c.uvarint()
	if n > uint64(len(c.rest)) {
		c.fail()
		return 0
	}
	return int(n)
}

func (c *column) text() []byte { return c.take(c.count()) }

func appendText[T string | []byte](b []byte, text T) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}
