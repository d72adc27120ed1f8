package listing

import (
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/expected"
	"example.com/splitpoint/internal/debug/pass"
	"example.com/splitpoint/internal/format/source"
)

// Driver has the clock of a listing, and does its waiting.
type Driver interface {
	Now() time.Time
	// FreshHead is that of source.Source, for the room.
	FreshHead(replicas []string) (source.Head, error)
	// CallRoll is source.CallRoll, for the room. It may fail as if a recorder were silent where it can't afford to wait.
	CallRoll(caller source.RollCaller, reach source.Reach, refusing source.Silence) error
}

// Occasion is what a listing is made from.
type Occasion struct {
	Driver
	Pass          func() *pass.Pass // returns a copy of the room's, which the listing ends
	InBacklog     bool              // that has yet to read some records
	DoubtsReducer bool              // as the function of that name says of its tally
	Expected      expected.Set      // the room's expectations
	Waiting       []history.Place   // each lane's first record that has yet to be matched
	// A hole that the lanes had passed at the last visit is as old as that.
	LastVisit time.Time
	LastLanes []history.Place
}
