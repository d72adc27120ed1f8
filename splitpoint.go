// Package splitpoint builds the splitpoint program around a team's own reducer.
//
// Splitpoint names the event at which a room's replicas first diverged. Servers
// record their replicas with package recorder, and the program replays what
// they recorded through a [reducer.Reducer].
package splitpoint

import (
	"context"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"example.com/splitpoint/internal/cli"
	"example.com/splitpoint/reducer"
)

// Main runs the whole program, every command included, with r as its reducer,
// and exits.
//
// The first SIGINT or SIGTERM asks the command to stop cleanly. A second one
// ends the process at once.
func Main(r reducer.Reducer) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	app := &cli.App{Program: filepath.Base(os.Args[0]), Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr, Reducer: r}
	os.Exit(app.Run(ctx, os.Args[1:]))
}
