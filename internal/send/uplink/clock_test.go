package uplink

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

func TestTheClockGoesByThoseThatBearEachOtherOut(t *testing.T) {
	const hour = time.Hour
	for name, c := range map[string]struct {
		errors []time.Duration
		want   time.Duration
	}{
		"the host is wrong":              {[]time.Duration{hour, hour, hour}, hour},
		"by a little":                    {[]time.Duration{0, time.Millisecond, 2 * time.Millisecond}, time.Millisecond},
		"a node is wrong":                {[]time.Duration{0, 0, hour}, 0},
		"the host and a node are":        {[]time.Duration{hour, hour, -hour}, hour},
		"both by the same":               {[]time.Duration{hour, hour, 0}, hour},
		"two nodes are, each on its own": {[]time.Duration{-2 * hour, -hour, 0}, 0},
		"all are":                        {[]time.Duration{hour, 2 * hour, 3 * hour}, 2 * hour},
	} {
		Equal(t, name, consensus(c.errors), c.want)
	}
}
