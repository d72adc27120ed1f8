package truth_test

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/process"
)

// serveVariable has the test binary be the reducer of that name, as a command.
const serveVariable = "TRUTH_SERVES"

var commands sync.Map // of *process.Reducer, by name; all rooms share them

// commandOf returns the reducer of a room with one build, behind the line protocol.
func commandOf(r reducer.Reducer) reducer.Reducer {
	line := fmt.Sprintf("%s='%s' exec '%s'", serveVariable, r.Name(), expect.Must(os.Executable()))
	command, _ := commands.LoadOrStore(r.Name(), process.New(context.Background(), process.Options{Command: line, Timeout: 3 * time.Minute}))
	return command.(*process.Reducer)
}

func closeCommands() {
	for _, command := range commands.Range {
		expect.Check(command.(*process.Reducer).Close())
	}
}

func serve(name string) {
	for _, style := range []sim.Style{{}, {Whole: 1}, {Product: sim.Board{}}, {Product: sim.Board{}, Whole: 1}} {
		if r := sim.Enact(nil, style).Reducer; r.Name() == name {
			expect.Check(process.Serve(r, os.Stdin, os.Stdout))
		}
	}
}
