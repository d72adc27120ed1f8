package truth_test

import (
	"testing"

	"example.com/splitpoint/internal/base/expect"
)

func examineOpen(t *testing.T, name string, seed uint64) {
	t.Helper()
	if failed := newTrial(scenarioNamed(name), seed).anyStyle().examine(t.Context()); failed != nil && failed != noRoom {
		t.Error(failed.String())
	}
}

func TestOpenBugTheNarrowReplayChangesNoAnswer(t *testing.T) {
	expect.OpenBug(t, "healthy-room-of-300-cards-cannot-be-proved")
	examineOpen(t, "a_cascade_that_stops_short", 20124)
	examineOpen(t, "two_errors_cancel", 20020)
}

func TestOpenBugAWrongReducersSweepHidesNoSplitOfAWholeState(t *testing.T) {
	expect.OpenBug(t, "whole-state-agrees-after-a-wrong-reducers-sweep")
	examineOpen(t, "a_fault_in_a_whole_board", 20085)
}
