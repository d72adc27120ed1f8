package monitor_test

import (
	"net/netip"
	"os"
	"regexp"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

func TestTheUnitsServeMetricsOverLoopbackUntilToldOtherwise(t *testing.T) {
	for _, name := range []string{"node", "sweeper"} {
		unit := string(Must(os.ReadFile("../../../deploy/splitpoint-" + name + ".service")))
		setting := func(pattern string) string { return regexp.MustCompile("(?m)^" + pattern).FindStringSubmatch(unit)[1] }
		addr := os.Expand(setting(`ExecStart=.* --metrics (\S+)`), func(variable string) string { return setting("Environment=" + variable + `=(\S+)`) })
		if parsed, err := netip.ParseAddrPort(addr); err != nil || !parsed.Addr().IsLoopback() {
			t.Errorf("the %s serves its metrics at %q", name, addr)
		}
	}
}
