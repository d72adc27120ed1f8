package sweep

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
)

func TestNoBuildIsBlamedForAWindowThatWasNotRead(t *testing.T) {
	for unread, want := range map[bool]string{false: "v1", true: ""} {
		c := &report.Culprit{Kind: report.Drift, Replica: "b"}
		c.Builds, c.BuildsUnread = map[string][]string{"b": {"v1"}}, unread
		Equal(t, "the build at fault", causeOf(c).Build, want)
	}
}
