// Testpool runs the tests of some packages in one pool of processes, the longest first.
//
// `go test` runs most of a package's tests one after another, so a few packages decide how long it takes.
// Given a budget, testpool also leaves out the dearest tests until the rest fit:
//
//	go run ./tools/testpool -budget 2m -since main ./...
//	go run ./tools/testpool -race ./recorder/...
//	go run ./tools/testpool -measure ./...      # rewrites the costs of the tests that it runs
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"regexp"
	"runtime"
	"time"
)

var (
	race    = flag.Bool("race", false, "use the race detector")
	budget  = flag.Duration("budget", 0, "leave out the dearest tests until the rest take about this long on these cores")
	always  = flag.String("always", "^$", "the `pattern` of tests that no budget leaves out")
	since   = flag.String("since", "", "test only packages that import one which has changed since this `commit`")
	measure = flag.Bool("measure", false, "run each test alone, and store what it costs")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	if err := run(flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func run(patterns []string) error {
	needed, err := regexp.Compile(*always)
	if err != nil {
		return err
	}
	known, err := readCosts()
	if err != nil {
		return err
	}
	binaries, err := os.MkdirTemp("", "testpool-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(binaries)
	tests, err := findTests(patterns, binaries, known)
	if err != nil {
		return err
	}

	began, cores := time.Now(), runtime.GOMAXPROCS(0)
	chosen := tests
	if *budget > 0 {
		chosen = within(*budget, cores, tests, needed)
	}
	jobs := plan(chosen, *measure)
	failed := runAll(jobs, cores)
	fmt.Printf("ran %d tests of %d in %s\n", len(chosen), len(tests), time.Since(began).Round(time.Second))
	if *measure {
		if err := known.rewrite(tests); err != nil {
			return err
		}
	}
	if failed > 0 {
		return fmt.Errorf("FAIL: %d of %d processes", failed, len(jobs))
	}
	return nil
}
