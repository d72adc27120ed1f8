// Package testpool runs the tests of some packages in one pool of processes, the longest first.
//
// `go test` runs most of a package's tests one after another, so a few packages decide how long it takes.
package testpool

import (
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"time"
)

// Pool says which tests to run, and how. The costs that it goes by are those of the current folder's checkout.
type Pool struct {
	Checkout string   // the root of the one to test; empty for the current folder
	Packages []string // patterns, as for go test
	Since    string   // a commit: only packages that import one which has changed since are tested
	// Wants, if set, chooses tests by their package's folder, their name and the seconds that they take.
	Wants func(folder, name string, seconds float64) bool
	// Budget, if set, leaves out the dearest tests until the rest take about this long on these cores.
	Budget time.Duration
	Always *regexp.Regexp // the tests that no budget leaves out

	Race    bool
	Tags    string
	Measure bool // runs each test alone, and stores what it costs
	// Env, if set, runs each test alone, with these variables too.
	Env func(folder, name string) []string
}

// Result is what a pool ran.
type Result struct {
	Ran, Found int
	Failures   []error // each has the output of a process, and the command that repeats it
}

// Run builds the tests and runs them. It returns an error only if it couldn't.
func (p Pool) Run() (Result, error) {
	known, err := readCosts()
	if err != nil {
		return Result{}, err
	}
	binaries, err := os.MkdirTemp("", "testpool-")
	if err != nil {
		return Result{}, err
	}
	defer os.RemoveAll(binaries)
	tests, err := p.findTests(binaries, known)
	if err != nil {
		return Result{}, fmt.Errorf("building the tests: %w", err)
	}
	chosen, cores := slices.Clone(tests), runtime.GOMAXPROCS(0)
	if p.Wants != nil {
		chosen = slices.DeleteFunc(chosen, func(t *test) bool { return !p.Wants(t.folder, t.name, t.cost.load()) })
	}
	if p.Budget > 0 {
		chosen = within(p.Budget, cores, chosen, p.Always)
	}
	failures := p.runAll(plan(chosen, p.Measure || p.Env != nil), cores)
	if p.Measure {
		err = known.rewrite(tests)
	}
	return Result{len(chosen), len(tests), failures}, err
}
