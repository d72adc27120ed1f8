package sweep

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// A split is listed only if `bisect` could name it. One that follows another must also rest on no guess,
// since it may be just that one again: a snapshot with no `from` may carry its damage, and a log with no
// opening restore may have begun with it. Such a split, or a later `misapplied` that only the reducer shows,
// is at most a suspect, until it lasts and all before it have healed.
//
// A room gets one such post while it goes on differing, and no second if the suspect is proved. There is none
// if a split that lasts is listed. Nor is there one for a hole under 10 seconds old in a log whose later
// records may be missing, since its parent may only be late, or for an event that changed nothing where it
// was applied.

// suspected is a suspect's kind in a post.
const suspected report.Kind = "suspect"

// Suspicion is what a finding would be if it were proved, and why it isn't.
type Suspicion struct {
	Kind    report.Kind   `json:"kind"`
	Replica string        `json:"replica,omitempty"`
	Reason  source.Reason `json:"reason"`
}

// suspectOf gives the Incident that the culprit would have, so that the ledger has one entry for both.
func suspectOf(room string, s *verdict.Suspect) Finding {
	f := findingOf(room, s.Split)
	f.Suspect = &Suspicion{f.Kind, f.Replica, s.Reason}
	f.Cause = Cause{Group: fmt.Sprintf("%012x", xxh3.HashString(f.Group+string(s.Reason))>>16), Builds: f.Builds, Payload: f.Payload, Paths: f.Paths}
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
