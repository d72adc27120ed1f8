// Package labcli is the command line of the benchmarks, a file for each.
// They start their nodes, sweepers and questions by running this same program.
package labcli

import (
	"example.com/splitpoint/internal/cli"
	"example.com/splitpoint/reducer/kv"
)

// Main runs the whole program, with `bench` among its commands, and exits.
func Main() { cli.Main(kv.Reducer{}, newBench) }
