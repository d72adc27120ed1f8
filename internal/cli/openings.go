package cli

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// envHostOpenings names a socket that record inherits. On it the host writes "+" before it holds back
// a log's first line, and "-" when it holds none. Its input can't say so, being full just then.
const envHostOpenings = "SPLITPOINT_HOST_OPENINGS"

// watchOpenings returns a function that reports, once the host has gone, whether it may have had a log of which no line came.
func watchOpenings(descriptor string) (held func() bool) {
	fd, err := strconv.Atoi(descriptor)
	if err != nil || !isInheritedSocket(fd) {
		return func() bool { return true }
	}
	last := make(chan byte, 1)
	go func() {
		socket, sign, signs := os.NewFile(uintptr(fd), envHostOpenings), byte('+'), make([]byte, 64)
		defer socket.Close()
		for {
			n, _ := socket.Read(signs)
			if n == 0 {
				last <- sign
				return
			}
			sign = signs[n-1]
		}
	}()
	return func() bool {
		select {
		case sign := <-last:
			return sign != '-'
		case <-time.After(time.Second): // the host lives, and has given up on us
			return true
		}
	}
}

// isInheritedSocket is false if a wrapper has closed the descriptor, whose number may then be one of our own.
func isInheritedSocket(fd int) bool {
	var stat unix.Stat_t
	flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFD, 0)
	return err == nil && flags&unix.FD_CLOEXEC == 0 && unix.Fstat(fd, &stat) == nil && stat.Mode&unix.S_IFMT == unix.S_IFSOCK
}
