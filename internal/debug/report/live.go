package report

import (
	"time"

	"example.com/splitpoint/history"
)

// Live is what `bisect --live` found running.
type Live struct {
	// Compared says that the report is on States alone. Otherwise it is the room's own verdict, since no two are known to have diverged.
	Compared bool `json:"compared"`
	// States has the newest state of each running replica.
	States []RunningState `json:"states"`
}

// RunningState is where a running replica stood when it was asked about.
type RunningState struct {
	Replica string      `json:"replica"`
	Pos     history.Pos `json:"pos"`
	Time    time.Time   `json:"time"`
	// SameAs names a replica with the same state and no split from this one, which was compared in this one's place.
	SameAs string `json:"same_as,omitempty"`
}

// Place is where the state lies.
func (s *RunningState) Place() history.Place { return history.Place{Replica: s.Replica, Pos: s.Pos} }
