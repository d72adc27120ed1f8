// Spool-disk compares ways to spool an entry, on a disk that may be full or frozen.
// run.sh makes the disks, and journal/spool.md has the figures.
//
//	spool-disk WAY FOLDER [HARM]
//
// It appends for a second, runs the shell command HARM, and appends for three more.
// Beside that, one goroutine sleeps a millisecond at a time, and one collects garbage.
package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/send/spool"
)

const (
	entryBytes = 170
	drainEvery = 1000
	fileBytes  = entryBytes * drainEvery
)

// put spools the n-th entry since the last drain.
type put func(entry []byte, n int) error

func newFile(dir string) *os.File {
	file := expect.Must(os.Create(filepath.Join(dir, "spool")))
	expect.Must(file.Write(make([]byte, fileBytes)))
	return file
}

// mapped is the released spool's way.
func mapped(dir string) put {
	memory := expect.Must(unix.Mmap(int(newFile(dir).Fd()), 0, fileBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	return func(entry []byte, n int) error {
		copy(memory[n*entryBytes:], entry)
		return nil
	}
}

func written(dir string) put {
	file := newFile(dir)
	return func(entry []byte, n int) error {
		_, err := file.WriteAt(entry, int64(n*entryBytes))
		return err
	}
}

// caught turns a SIGBUS into an error.
func caught(inner put) put {
	return func(entry []byte, n int) (err error) {
		defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
		defer func() {
			if recover() != nil {
				err = errors.New("fault")
			}
		}()
		return inner(entry, n)
	}
}

// handedOff keeps the disk off the caller. The caller has to wait for the other
// goroutine, or a kill would lose the entry, but gives up after 20 ms.
func handedOff(inner put) put {
	work, done, patience := make(chan int), make(chan error, 1), time.NewTimer(0)
	copied, stuck := make([]byte, entryBytes), false
	go func() {
		for n := range work {
			done <- inner(copied, n)
		}
	}()
	errLate := errors.New("late")
	return func(entry []byte, n int) error {
		if stuck && len(done) > 0 {
			stuck = false
			return errors.Join(errLate, <-done)
		} else if stuck {
			return errLate
		}
		copy(copied, entry)
		work <- n
		patience.Reset(20 * time.Millisecond)
		select {
		case err := <-done:
			return err
		case <-patience.C:
			stuck = true
			return errLate
		}
	}
}

func shared(dir string) (_ put, end func()) {
	s := expect.Must(spool.Create(dir, "nowhere", 1<<20))
	q := expect.Must(s.NewQueue([]byte("log")))
	return func(entry []byte, n int) error {
			if n == 0 {
				q.Release(q.End())
			}
			return q.Append(entry)
		}, func() {
			q.Remove()
			_ = s.Close()
		}
}

func main() {
	dir, end := os.Args[2], func() {}
	var way put
	switch os.Args[1] {
	case "mapped":
		way = mapped(dir)
	case "caught":
		way = caught(mapped(dir))
	case "caught-handed-off":
		way = handedOff(caught(mapped(dir)))
	case "written-handed-off":
		way = handedOff(written(dir))
	default:
		way, end = shared(dir)
	}
	defer end()

	var pause atomic.Int64
	go func() {
		for {
			began := time.Now()
			time.Sleep(time.Millisecond)
			pause.Store(max(pause.Load(), int64(time.Since(began))))
		}
	}()
	go func() {
		for range time.Tick(100 * time.Millisecond) {
			runtime.GC()
		}
	}()
	usual, _, _ := load(way, time.Second)
	if len(os.Args) > 3 {
		expect.Check(exec.Command("sh", "-c", os.Args[3]).Run())
	}
	_, worst, lost := load(way, 3*time.Second)
	time.Sleep(10 * time.Millisecond)
	fmt.Printf("usual append %v, worst %v, bystander's worst pause %v, %.0f%% lost\n", usual, worst, time.Duration(pause.Load()), 100*lost)
}

// load appends in bursts, and returns the median cost of an entry, the longest burst and the share that failed.
func load(way put, lasting time.Duration) (usual, worst time.Duration, lost float64) {
	const burst = 100
	entry := make([]byte, entryBytes)
	var times []time.Duration
	for start := time.Now(); time.Since(start) < lasting; time.Sleep(time.Millisecond) {
		began := time.Now()
		for i := range burst {
			if way(entry, (len(times)*burst+i)%drainEvery) != nil {
				lost++
			}
		}
		times = append(times, time.Since(began))
	}
	slices.Sort(times)
	return times[len(times)/2] / burst, times[len(times)-1], lost / float64(len(times)*burst)
}
