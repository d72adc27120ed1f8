package repair

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
)

func TestHowARoundRanks(t *testing.T) {
	const routine, soon, needed = protocol.Routine, protocol.Soon, protocol.Needed
	for name, c := range map[string]struct {
		situation
		comparing, copying protocol.Haste
	}{
		"a calm round":                    {situation{isDispensable: true}, routine, routine},
		"a return to a sound cluster":     {situation{urgent: true, followsOutage: true, isDispensable: true}, routine, routine},
		"once it votes":                   {situation{urgent: true, isReady: true, followsOutage: true, isDispensable: true}, soon, soon},
		"which takes long":                {situation{urgent: true, isReady: true, followsOutage: true, isDispensable: true, isOverdue: true}, soon, soon},
		"a return while a peer is down":   {situation{urgent: true, followsOutage: true}, needed, needed},
		"a refill":                        {situation{urgent: true, isFilling: true, isDispensable: true}, needed, needed},
		"a round that a restart awaits":   {situation{isAwaited: true}, soon, soon},
		"one after a loss":                {situation{followsLoss: true}, soon, needed},
		"once the lost node is back":      {situation{followsLoss: true, isDispensable: true}, soon, soon},
		"third copies while rooms wait":   {situation{isOverdue: true, isDispensable: true, isShedding: true}, soon, soon},
		"a loss while rooms wait":         {situation{followsLoss: true, isShedding: true}, soon, needed},
		"third copies that fall far back": {situation{isOverdue: true, isDispensable: true}, soon, needed},
	} {
		Equal(t, name+": comparing", c.situation.comparing(), c.comparing)
		Equal(t, name+": copying", c.situation.copying(), c.copying)
	}
}
