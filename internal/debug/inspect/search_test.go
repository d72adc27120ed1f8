package inspect

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

func TestAHashGoesToTheLongestNameThatFits(t *testing.T) {
	for _, replicas := range [][]string{{"a", "a:3"}, {"a:3", "a"}} {
		Equal(t, "a name", want(replicas, "a:3=h").replica, "a:3")
		Equal(t, "a position", want(replicas, "a:03=h").replica, "a")
	}
}
