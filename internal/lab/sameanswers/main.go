// Sameanswers shows whether a change to the debugger changes any answer.
//
// It runs the tests of the packages that ask questions, in the working tree and in a commit, with package tap on.
// So it compares the reports, pages, listings and readers' results of generated rooms, pinned rooms, hand-made
// cases and clusters with silent recorders, whatever each test asserts. Costs and clock times are left out.
//
//	go run ./internal/lab/sameanswers main        # exits 1 if an answer differs
//	go run ./internal/lab/sameanswers -premises   # exits 1 if a premise of the gate changes no answer; names may follow
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/exec"
	"slices"
)

var (
	premisesFlag = flag.Bool("premises", false, "switch off each premise of the gate in turn, and demand a difference")
	secondsFlag  = flag.Float64("seconds", 5, "leave out tests that take longer, but for the pinned rooms")
	keepFlag     = flag.String("keep", "", "a file that keeps the first answers for the next call, which must be about the same commit")
	shownFlag    = flag.Int("show", 10, "how many of the tests that differ to print")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	var err error
	switch {
	case *premisesFlag:
		err = tryPremises(flag.Args())
	case flag.NArg() == 1:
		err = compareWith(flag.Arg(0))
	default:
		err = errors.New("give a commit, or -premises")
	}
	if err != nil {
		log.Fatal(err)
	}
}

func compareWith(commit string) error {
	checkout, err := os.MkdirTemp("", "sameanswers-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(checkout)
	unpack := exec.Command("bash", "-o", "pipefail", "-c", `git archive "$1" | tar -x -C "$2"`, "bash", commit, checkout)
	if out, err := unpack.CombinedOutput(); err != nil {
		return fmt.Errorf("unpacking %s: %w\n%s", commit, err, out)
	}
	old := subject{checkout: checkout}
	before, err := old.askOnce()
	if err != nil {
		return err
	}
	changes, err := findChanges(old, before.Answers, subject{})
	if err != nil {
		return err
	}
	for _, test := range slices.Sorted(maps.Keys(changes))[:min(len(changes), *shownFlag)] {
		fmt.Printf("%s:\n%s\n", test, changes[test])
	}
	fmt.Printf("%d answers of %d tests were compared\n", before.Answers.count(), len(before.Answers))
	if len(changes) > 0 {
		return fmt.Errorf("the answers of %d tests differ", len(changes))
	}
	return nil
}

// tryPremises switches off some premises in turn or, given none, all.
func tryPremises(named []string) error {
	const mostTests = 40 // for each premise
	whole, err := subject{}.askOnce()
	if err != nil {
		return err
	}
	var idle []string
	if len(named) == 0 {
		named = slices.Sorted(maps.Keys(whole.Refusals))
	}
	for _, premise := range named {
		refusing := whole.Refusals[premise]
		changes, err := findChanges(subject{}, whole.Answers.of(refusing[:min(len(refusing), mostTests)]), subject{without: premise})
		if err != nil {
			return err
		}
		fmt.Printf("%s refuses in %d tests, and without it %d differ\n", premise, len(refusing), len(changes))
		if len(changes) == 0 {
			idle = append(idle, premise)
		}
	}
	if len(idle) > 0 {
		return fmt.Errorf("no answer shows the loss of these premises: %v", idle)
	}
	return nil
}
