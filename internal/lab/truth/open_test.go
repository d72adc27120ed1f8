package truth_test

import (
	"testing"

	"example.com/splitpoint/internal/base/expect"
)

func TestOpenBugALateCaptureCallsALastingSplitHealed(t *testing.T) {
	expect.OpenBug(t, "late-capture-calls-a-lasting-split-healed")
	examineLateSeed(t, "a_bug_that_comes_back_after_restores", 40032)
	examineLateSeed(t, "a_bug_that_comes_back_after_restores", 40047)
	examineLateSeed(t, "one_bug_many_times", 40062)
}

func TestOpenBugALateCaptureAgreesOverAnErrorThatCancelsAnOlderOne(t *testing.T) {
	expect.OpenBug(t, "late-capture-agrees-over-an-error-that-cancels")
	examineLateSeed(t, "two_errors_cancel", 40074)
}
