package feed

import (
	"io"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	. "example.com/splitpoint/internal/base/expect"
)

func TestAWatchedPipeKeepsItsModeAndGivesAllItsLines(t *testing.T) {
	reading, writing, err := os.Pipe()
	Check(err)
	defer reading.Close()
	in, fd := newInput(reading), reading.Fd()
	Check(unix.SetNonblock(int(fd), false))
	stop := in.watch()
	Equal(t, "O_NONBLOCK", Must(unix.FcntlInt(fd, unix.F_GETFL, 0))&unix.O_NONBLOCK, 0)
	const lines = 200
	taken := make(chan struct{})
	go func() {
		defer writing.Close()
		for n := 1; n <= lines; n++ {
			if n == lines/2 {
				stop() // a reader that outlives the watch still waits
			}
			Must(writing.WriteString(likes(n, n)))
			<-taken
		}
	}()
	for n := 1; n <= lines; n++ {
		Equal(t, "the position", int(Must(in.Next()).Record.Pos), n)
		taken <- struct{}{}
	}
	_, err = in.Next()
	Equal(t, "the end", err, io.EOF)
}
