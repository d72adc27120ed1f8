package faultsim

import (
	"fmt"
	"io"
	"slices"
	"sync"
	"time"
)

// promise names a checker.
type promise string

const (
	promise1 promise = "promise 1 (saved)"
	promise2 promise = "promise 2 (replay)"
	promise3 promise = "promise 3 (culprit)"
	promise4 promise = "promise 4 (whole)"
	promise5 promise = "promise 5 (fresh)"
	liveness promise = "liveness"
	survival promise = "survival" // the process panicked, hung or left goroutines behind
)

type violation struct {
	Promise promise
	Text    string
}

func (v violation) String() string { return fmt.Sprintf("%s: %s", v.Promise, v.Text) }

// story tells what happens in a schedule, and keeps the first violation of each promise.
type story struct {
	out     io.Writer
	verbose bool

	telling    sync.Mutex
	began      time.Time
	violations []violation
}

func (s *story) restartClock() {
	s.telling.Lock()
	defer s.telling.Unlock()
	s.began = time.Now()
}

func (s *story) note(format string, args ...any) {
	s.telling.Lock()
	defer s.telling.Unlock()
	fmt.Fprintf(s.out, "%8.3f %s\n", time.Since(s.began).Seconds(), fmt.Sprintf(format, args...))
}

func (s *story) detail(format string, args ...any) {
	if s.verbose {
		s.note("  "+format, args...)
	}
}

func (s *story) violate(p promise, format string, args ...any) {
	v := violation{p, fmt.Sprintf(format, args...)}
	s.telling.Lock()
	first := !slices.ContainsFunc(s.violations, func(other violation) bool { return other.Promise == p })
	if first {
		s.violations = append(s.violations, v)
	}
	if s.telling.Unlock(); first {
		s.note("VIOLATION of %v", v)
	}
}

// tally counts what schedules did, to show that the checkers had something to check.
type tally struct {
	Faults, Answers                   map[string]int
	Acknowledged                      int // records
	Dropped                           int // by a full spool
	Forks                             int // positions at which two writers were acknowledged
	Audits                            int
	ShortPacks, WholePacks, Unfounded int           // that nodes answered, in schedules that meddle with packs; and the runs that they refused as that
	MergesCut                         int           // kills that came within a few changes of a merge's beginning
	EndedAtClose                      int           // verdicts that ended at a log's close, while its next writer had saved nothing
	UnheardOf                         int           // refusals for a restore, before the cluster had heard of the run that led to it
	SlowestVerdict                    time.Duration // of those that were demanded
}

func newTally() tally { return tally{Faults: map[string]int{}, Answers: map[string]int{}} }

func (t *tally) add(other tally) {
	for name, n := range other.Faults {
		t.Faults[name] += n
	}
	for name, n := range other.Answers {
		t.Answers[name] += n
	}
	t.Acknowledged += other.Acknowledged
	t.Dropped += other.Dropped
	t.Forks += other.Forks
	t.Audits += other.Audits
	t.ShortPacks += other.ShortPacks
	t.WholePacks += other.WholePacks
	t.Unfounded += other.Unfounded
	t.MergesCut += other.MergesCut
	t.EndedAtClose += other.EndedAtClose
	t.UnheardOf += other.UnheardOf
	t.SlowestVerdict = max(t.SlowestVerdict, other.SlowestVerdict)
}
