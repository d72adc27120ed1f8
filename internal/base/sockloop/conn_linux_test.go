package sockloop_test

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/sockloop"
)

func pair(t *testing.T, loop *sockloop.Loop) (ours sockloop.Conn, theirs net.Conn) {
	listener := Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	theirs = Must(net.Dial("tcp", listener.Addr().String()))
	t.Cleanup(func() { theirs.Close() })
	return Must(loop.Take(t.Context(), Must(listener.Accept()).(*net.TCPConn))), theirs
}

// clog writes until the socket takes no more, and returns what it wrote.
func clog(c sockloop.Conn) (written []byte) {
	for i := byte(0); c.Unsent() == 0; i++ {
		part := bytes.Repeat([]byte{i}, 9999)
		written = append(written, part[:Must(c.Write(part))]...)
	}
	return written
}

func TestAnEndThatComesWithTheLastBytesIsRead(t *testing.T) {
	ours, theirs := pair(t, new(sockloop.Loop))
	Must(theirs.Write([]byte("a")))
	Must(ours.Read(make([]byte, 9)))
	Must(theirs.Write([]byte("b")))
	Check(theirs.Close())
	Equal(t, "the rest", string(Must(io.ReadAll(ours))), "b")
}

func TestAReadGoesOnAfterItsDeadline(t *testing.T) {
	ours, theirs := pair(t, new(sockloop.Loop))
	for range 2 { // the second deadline is earlier than the one before it
		Check(ours.SetReadDeadline(time.Now().Add(30 * time.Millisecond)))
		_, err := ours.Read(make([]byte, 9))
		Equal(t, "its error", err, os.ErrDeadlineExceeded)
		Check(ours.SetReadDeadline(time.Now().Add(time.Hour)))
		Must(theirs.Write([]byte("a")))
		Equal(t, "bytes read", Must(ours.Read(make([]byte, 9))), 1)
	}
}

func TestAnEndThatStopsReadingHoldsUpNoOtherAndMissesNothing(t *testing.T) {
	loop := new(sockloop.Loop)
	clogged, deaf := pair(t, loop)
	written := append(clog(clogged), "more"...)
	Must(clogged.Write([]byte("more")))
	flushed := make(chan error)
	go func() { flushed <- errors.Join(clogged.Flush(), clogged.Close()) }()

	ours, theirs := pair(t, loop)
	for range 3 {
		Must(theirs.Write([]byte("a")))
		Must(ours.Read(make([]byte, 9)))
	}
	Equal(t, "all came, in order", bytes.Equal(Must(io.ReadAll(deaf)), written), true)
	Check(<-flushed)
}

func TestClosingEndsEveryWait(t *testing.T) {
	ours, _ := pair(t, new(sockloop.Loop))
	ended := make(chan error)
	go func() { _, err := ours.Read(make([]byte, 9)); ended <- err }()
	go func() {
		var err error
		for err == nil {
			_, err = ours.Write(make([]byte, sockloop.MaxUnsent))
			err = errors.Join(err, ours.Flush())
		}
		ended <- err
	}()
	for ours.Unsent() == 0 {
		time.Sleep(time.Millisecond)
	}
	Check(ours.Close())
	for range 2 {
		Equal(t, "it was told so", errors.Is(<-ended, net.ErrClosed), true)
	}
}
