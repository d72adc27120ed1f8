// Package splitpoint builds the splitpoint program around a team's own reducer.
//
// Splitpoint names the event at which a room's replicas first diverged. Servers
// record their replicas with package recorder, and the program replays what
// they recorded through a [reducer.Reducer].
package splitpoint

import (
	"example.com/splitpoint/internal/cli"
	"example.com/splitpoint/reducer"
)

// Main runs the whole program, every command included, with r as its reducer,
// and exits.
//
// The first SIGINT or SIGTERM asks the command to stop cleanly. A second one
// ends the process at once.
func Main(r reducer.Reducer) { cli.Main(r, nil) }
