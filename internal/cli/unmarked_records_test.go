package cli

import (
	"fmt"
	"testing"
)

// signature is a replica's record of kim's event, which stores its own id.
type signature struct{ id, build, stored string }

// bisectSignatures has replica a apply kim's event before lee's, and b too or else after it.
func bisectSignatures(t *testing.T, a, b signature, sameOrder bool, code int, want string) {
	const signs = `sed -u 's/^{"id":\("[^"]*"\).*/{"after":{"by":\1}}/'`
	const line = `{"room":"r","replica":%q,"id":%q,"payload":0,"reducer":%q,"before":{"by":%s},"after":{"by":%q}}` + "\n"
	kimFirst := func(replica string, s signature) string {
		return fmt.Sprintf(line, replica, s.id, s.build, "null", s.stored) + fmt.Sprintf(line, replica, "lee:1", "v1", `"`+s.stored+`"`, "lee:1")
	}
	peer := fmt.Sprintf(line, "b", "lee:1", "v1", "null", "lee:1") + fmt.Sprintf(line, "b", b.id, b.build, `"lee:1"`, b.stored)
	if sameOrder {
		peer = kimFirst("b", b)
	}
	captureOf(t, kimFirst("a", a)+peer).run("", code, want, "bisect", "r", "--reducer-cmd", signs)
}

func TestAReplayAloneConvictsNoUnmarkedRecordBesideAMarkedOne(t *testing.T) {
	misses := func(build string) signature { return signature{"kim:1", build, "x"} }
	fits := func(build string) signature { return signature{"kim:1", build, "kim:1"} }
	padded := signature{"kim:0001", "v1", "kim:0001"}
	for name, pair := range map[string][2]signature{
		"only b's is padded": {{"kim:1", "v1", "kim:0001"}, padded},
	} {
		t.Run(name, func(t *testing.T) {
			bisectSignatures(t, pair[0], pair[1], false, 3, "lacks a mark")
			bisectSignatures(t, misses(pair[0].build), pair[1], true, 1, "split: replica a misapplied")
		})
	}
	for name, pair := range map[string][2]signature{
		"both are padded":    {{"kim:0001", "v1", "x"}, padded},
		"both have a caveat": {misses("v1 (with dates)"), fits("v1 (with classes)")},
		"neither has a mark": {misses("v1"), fits("v1")},
		"only a's has one":   {{"kim:0001", "v1", "x"}, fits("v1")},
	} {
		t.Run(name, func(t *testing.T) { bisectSignatures(t, pair[0], pair[1], false, 1, "split: replica a misapplied") })
	}
}
