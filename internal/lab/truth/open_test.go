package truth_test

import (
	"testing"

	"example.com/splitpoint/internal/base/expect"
)

func TestOpenBugALateCaptureAgreesOverAnErrorThatCancelsAnOlderOne(t *testing.T) {
	expect.OpenBug(t, "late-capture-agrees-over-an-error-that-cancels")
	examineLateSeed(t, "two_errors_cancel", 40074)
}
