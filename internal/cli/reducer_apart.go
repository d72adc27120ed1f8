package cli

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/reducer/process"
)

// A service runs a team's Go reducer in copies of its own program. Go can't catch an overflow
// of the stack or an exit, nor stop a loop, so one room could otherwise end the work on all.
const (
	serveReducer = "serve-reducer"
	// answersFD keeps the answers apart from whatever the program prints.
	answersFD = 3
	heapFloor = 16 << 20
)

func newServeReducer(app *App) *cobra.Command {
	return &cobra.Command{
		Use:    serveReducer,
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			// On so small a heap the collector would run after every thousand replays. This is never touched, and so costs no memory.
			defer runtime.KeepAlive(make([]byte, heapFloor))
			return process.Serve(app.Reducer, app.Stdin, os.NewFile(answersFD, "answers"))
		},
	}
}

// ownReducerCommand runs this program, with any words that led to the service's command in its arguments.
func ownReducerCommand() string {
	args := os.Args[1:]
	before := args[:max(slices.IndexFunc(args, func(arg string) bool { return arg == "sweeper" || arg == "serve" || strings.HasPrefix(arg, "-") }), 0)]
	words := slices.Concat([]string{ownProgram()}, before, []string{serveReducer})
	return fmt.Sprintf("exec %s %d>&1 >&2", render.Command(words...), answersFD)
}

// ownProgram names the program of this process: on Linux, even after an upgrade has replaced its file.
func ownProgram() string {
	if runtime.GOOS != "linux" {
		return os.Args[0]
	}
	return fmt.Sprintf("/proc/%d/exe", os.Getpid())
}

// namedProcess is a command under the name of the reducer that it runs.
type namedProcess struct {
	*process.Reducer
	name string
}

func (p namedProcess) Name() string { return p.name }

func (p namedProcess) FullName() string { return p.Name() }
