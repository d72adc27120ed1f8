package sweep

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
)

func TestNoBuildIsBlamedForAWindowThatWasNotRead(t *testing.T) {
	for unread, want := range map[bool]string{false: "v1", true: ""} {
		c := &verdict.Culprit{Kind: verdict.Drift, Replica: "b"}
		c.Builds, c.BuildsUnread = map[string][]string{"b": {"v1"}}, unread
		Equal(t, "the build at fault", causeOf(c).Build, want)
	}
}
