package node_test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

// TestMain runs the whole package's tests side by side, each in a process of its own.
//
// Most of them let a cluster idle for minutes of a fake clock, which keeps about one core busy. They can't call
// t.Parallel, since Pebble's pools would carry channels from one synctest bubble into another.
func TestMain(m *testing.M) {
	flag.Parse()
	flags, ok := flagsToPassOn()
	if !ok {
		os.Exit(m.Run())
	}
	if err := runApart(flags); err != nil {
		fmt.Printf("%v\nFAIL\n", err)
		os.Exit(1)
	}
	fmt.Println("PASS")
}

// flagsToPassOn reports false if a flag chooses the tests, or needs them in one process, as a profile does.
func flagsToPassOn() (flags []string, ok bool) {
	ok = true
	flag.Visit(func(f *flag.Flag) {
		switch f.Name {
		case "test.v", "test.timeout", "test.count", "test.short", "test.paniconexit0":
			flags = append(flags, fmt.Sprintf("-%s=%s", f.Name, f.Value))
		case "test.testlogfile": // tells go test's cache which files were read, and these tests read only their own
		default:
			ok = false
		}
	})
	return flags, ok
}

// runApart runs every test, prints its output once it has ended, and returns the first failure.
func runApart(flags []string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	names, err := exec.Command(self, "-test.list=^(Test|Fuzz|Example)").Output()
	if err != nil {
		return fmt.Errorf("listing the tests: %w", err)
	}
	ownVerdict := regexp.MustCompile(`(?m)^\x16?(PASS|FAIL)\n`) // go test -json marks the line with that byte
	var printing sync.Mutex
	var running errgroup.Group
	running.SetLimit(runtime.GOMAXPROCS(0))
	for name := range strings.FieldsSeq(string(names)) {
		running.Go(func() error {
			test := exec.Command(self, append([]string{"-test.run=^" + name + "$"}, flags...)...)
			// Two threads let goroutines race. More mostly spin, while they wait for the fake clock.
			test.Env = append(os.Environ(), "GOMAXPROCS=2")
			output, err := test.CombinedOutput()
			printing.Lock()
			defer printing.Unlock()
			fmt.Printf("%s", ownVerdict.ReplaceAll(output, nil))
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			return nil
		})
	}
	return running.Wait()
}
