package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"example.com/splitpoint/internal/debug/tap"
)

// answers has, for each test, the set of its answers. How often it gave one is a matter of its own timing.
type answers map[string]map[string]bool

// costs are the fields that a change may alter freely.
var costs = regexp.MustCompile(`(?i)^(replayed|bytes_?read|examined|background|probes|proof)$`)

// incidental matches what differs between two runs on a real clock: times, durations, and temporary folders.
var incidental = regexp.MustCompile(`\d{4}-\d\d-\d\d[T ][\d:.]+Z?|\b\d+(\.\d+)? ?(ms|s)\b|/[^" ]*/Test\w+/\d+`)

func (a answers) add(test string, line tap.Line) {
	dropCosts(line.Answer)
	text, _ := json.Marshal(line) // it was read from JSON
	if a[test] == nil {
		a[test] = map[string]bool{}
	}
	a[test][incidental.ReplaceAllString(string(text), "…")] = true
}

func dropCosts(value any) {
	switch value := value.(type) {
	case map[string]any:
		maps.DeleteFunc(value, func(field string, _ any) bool { return costs.MatchString(field) })
		for _, inner := range value {
			dropCosts(inner)
		}
	case []any:
		for _, inner := range value {
			dropCosts(inner)
		}
	}
}

func (a answers) count() (n int) {
	for _, given := range a {
		n += len(given)
	}
	return n
}

func (a answers) of(tests []string) answers {
	some := answers{}
	for _, test := range tests {
		some[test] = maps.Clone(a[test])
	}
	return some
}

// keep leaves the answers that another run did give, or those that it didn't, and drops the tests with none.
func (a answers) keep(other answers, given bool) {
	for test, own := range a {
		if maps.DeleteFunc(own, func(answer string, _ bool) bool { return other[test][answer] != given }); len(own) == 0 {
			delete(a, test)
		}
	}
}

func (a answers) tests() []string { return slices.Sorted(maps.Keys(a)) }

// An asker runs some tests.
type asker interface {
	ask(tests []string) (findings, error)
}

// rounds is how often each side is asked before an answer counts as changed, since some depend on the order of goroutines.
const rounds = 4

// findChanges describes, by test, an answer that the old debugger gives every time and the new one never. A test that is gone has no answers.
func findChanges(old asker, before answers, now asker) (map[string]string, error) {
	lost := before.of(before.tests())
	var after answers
	for round := 0; round < 2*rounds-1 && len(lost) > 0; round++ {
		side := [...]asker{now, old}[round%2]
		found, err := side.ask(lost.tests())
		if err != nil {
			return nil, err
		}
		if lost.keep(found.Answers, side == old); side == now {
			after = found.Answers
		}
	}
	after.keep(before, false)
	changes := map[string]string{}
	for test, gone := range lost {
		changes[test] = contrast(slices.Min(slices.Collect(maps.Keys(gone))), after[test])
	}
	return changes, nil
}

// contrast shows an answer beside the new one that begins most like it, from shortly before they part.
func contrast(old string, candidates map[string]bool) string {
	const lead, width = 100, 400
	closest, shared := "", 0
	for _, now := range slices.Sorted(maps.Keys(candidates)) {
		n := 0
		for n < min(len(old), len(now)) && old[n] == now[n] {
			n++
		}
		if n > shared {
			closest, shared = now, n
		}
	}
	from := max(0, shared-lead)
	return fmt.Sprintf("  was %.*s\n  now %.*s", width, old[from:], width, closest[from:])
}
