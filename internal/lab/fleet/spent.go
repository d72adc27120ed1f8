package fleet

import (
	"fmt"
	"strings"
	"time"
)

// onTheProcess is the part of a command's time that --timing can't see.
const onTheProcess = "starting and ending the process"

// spent reads from --timing what an answer's time went on. It is nil for a program that doesn't say.
func (a *answer) spent() (spent map[string]time.Duration) {
	rest := a.took()
	for _, line := range a.Timing {
		var ms float64
		if _, err := fmt.Sscanf(line, "spent %f ms on", &ms); err != nil {
			continue
		}
		if spent == nil {
			spent = map[string]time.Duration{}
		}
		_, on, _ := strings.Cut(line, " ms on ")
		spent[on] = time.Duration(ms * float64(time.Millisecond))
		rest -= spent[on]
		spent[onTheProcess] = rest
	}
	return spent
}
