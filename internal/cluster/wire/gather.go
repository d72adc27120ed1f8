package wire

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"

	"example.com/splitpoint/internal/base/sockloop"
)

// tlsRecordLen is the most that one TLS record carries.
const tlsRecordLen = 16 << 10

// gatheringConn lies under TLS, which makes a system call for each record. It
// gathers a long write's records, and makes one for all of them.
type gatheringConn struct {
	net.Conn
	looped sockloop.Conn // the same, once it has joined a loop

	mu       sync.Mutex // TLS also writes while it reads, to send alerts
	gathered *[]byte    // nil unless gathering
}

var gatherBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (c *gatheringConn) Write(b []byte) (int, error) {
	c.mu.Lock()
	if c.gathered == nil {
		c.mu.Unlock()
		return c.Conn.Write(b)
	}
	defer c.mu.Unlock()
	*c.gathered = append(*c.gathered, b...)
	return len(b), nil
}

func (c *gatheringConn) gatherInto(buffer *[]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.gathered = buffer
}

// writeThrough writes data to over, the TLS connection on top of c.
func (c *gatheringConn) writeThrough(over *tls.Conn, data []byte) error {
	if len(data) <= tlsRecordLen {
		return c.flush(over.Write(data))
	}
	buffer := gatherBuffers.Get().(*[]byte)
	defer gatherBuffers.Put(buffer)
	for chunk := range slices.Chunk(data, 2*partLen) {
		*buffer = (*buffer)[:0]
		c.gatherInto(buffer)
		_, err := over.Write(chunk)
		c.gatherInto(nil)
		if err == nil {
			err = c.flush(c.Conn.Write(*buffer))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// flush completes a write, given its result.
func (c *gatheringConn) flush(_ int, err error) error {
	if err != nil || c.looped == nil {
		return err
	}
	return c.looped.Flush()
}
