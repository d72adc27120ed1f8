// Splitpoint captures replicas' histories and names the event at which they
// first diverged. This build replays through the stand-in reducer, kv.
package main

import (
	"example.com/splitpoint"
	"example.com/splitpoint/reducer/kv"
)

func main() { splitpoint.Main(kv.Reducer{}) }
