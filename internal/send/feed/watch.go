package feed

import (
	"io/fs"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// watch has the input's pipe awaited by Go's poller until stop is called, where that can be done.
//
// While a thread waits in a system call, the runtime's monitor wakes some sixty times in the first 10 ms. At a
// thousand lines a second that took more time than all the rest of record.
func (in *input) watch() (stop func()) {
	if runtime.GOOS != "linux" || !in.is(fs.ModeNamedPipe, fs.ModeSocket) { // kqueue may miss a pipe's end
		return func() {}
	}
	flags, err := unix.FcntlInt(in.file.Fd(), unix.F_GETFL, 0)
	if err != nil {
		return func() {}
	}
	copied, err := unix.FcntlInt(in.file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return func() {}
	}
	// The poller takes only a file that doesn't block as it is made. Others may share the pipe, so its mode is put back.
	// If either call fails, await still works.
	_ = unix.SetNonblock(copied, true)
	watched := os.NewFile(uintptr(copied), in.file.Name())
	_ = unix.SetNonblock(copied, flags&unix.O_NONBLOCK != 0)
	in.watched, _ = watched.SyscallConn() // which fails only on nil
	return func() { _ = watched.Close() }
}

// await returns once a read wouldn't wait.
func (in *input) await() {
	if in.watched == nil || in.watched.Read(func(uintptr) bool { return in.readable(0) }) != nil {
		in.readable(-1)
	}
}
