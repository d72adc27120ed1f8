// Package hook has what only splitpoint's own commands and tests may ask of a recorder.
package hook

import "context"

// Input says where a recorder's records come from, which decides what becomes of a log that fails.
type Input uint8

const (
	// Host is a server that embeds the recorder. The log ends unclosed, and the host opens it anew.
	Host Input = iota
	// Live is a writer that can't be told. The log drops its records up to the next restore, and goes on there.
	Live
	// Complete is an input that will be given again. The log ends, and is as it was found if nothing was added.
	Complete
)

// Killed has ended. With it, Recorder.Stop leaves the spool as a killed process does.
var Killed = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()
