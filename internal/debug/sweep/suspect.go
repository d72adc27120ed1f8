package sweep

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// suspected is a suspect's kind in a post.
const suspected verdict.Kind = "suspect"

// Suspicion is what a finding would be if it were proved, and why it isn't.
type Suspicion struct {
	Kind    verdict.Kind  `json:"kind"`
	Replica string        `json:"replica,omitempty"`
	Reason  source.Reason `json:"reason"`
}

// suspectOf gives the Incident that the culprit would have, so that the ledger has one entry for both.
func suspectOf(room string, s *verdict.Suspect) Finding {
	f := findingOf(room, s.Split)
	f.Suspect = &Suspicion{f.Kind, f.Replica, s.Reason}
	f.Cause = Cause{Group: fmt.Sprintf("%012x", xxh3.HashString(f.Group+string(s.Reason))>>16), Builds: f.Builds, Payload: f.Payload}
	return f
}

// asPosted takes a suspect's blame out of the fields that name a culprit, since a receiver may read only those.
func (f Finding) asPosted() Finding {
	if f.Suspect != nil {
		f.Kind, f.Replica = suspected, ""
	}
	return f
}

// caveat follows the kind in a summary.
func (s *Suspicion) caveat() string {
	if s == nil {
		return ""
	}
	return render.Line(fmt.Sprintf(" (not proved, perhaps %s; reason: %s)", s.Kind, s.Reason))
}
