package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/zeebo/xxh3"

	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
	"example.com/splitpoint/reducer/process"
)

// envReducer is the environment's default for --reducer-cmd.
const envReducer = "SPLITPOINT_REDUCER"

// reducerFlags says what replays events, where that isn't the program's own reducer.
type reducerFlags struct {
	app       *App
	command   string
	inherited string   // the command that the environment gives, or nothing
	builds    []string // BUILD=COMMAND
	timeout   time.Duration
	shared    bool // as in process.Options
	discreet  bool // others read its name and errors
	apart     bool // a Go reducer runs in processes of its own
	eager     bool // the command starts at once, while the nodes are asked
	copies    int  // as in process.Options
}

func addReducerFlags(cmd *cobra.Command, app *App) *reducerFlags {
	r := &reducerFlags{app: app, command: strings.TrimSpace(os.Getenv(envReducer))}
	r.inherited = r.command
	flags := cmd.Flags()
	flags.Func("reducer-cmd", "replay through the shell `COMMAND`, which answers each line {id,payload,before} with {after} (default $"+envReducer+")", setCommand(&r.command))
	flags.StringArrayVar(&r.builds, "build-cmd", nil, "as --reducer-cmd, for the events that one build applied: `BUILD=COMMAND`, repeatable")
	flags.String("reducer-version", "", "has no effect")
	flags.Lookup("reducer-version").Hidden = true
	flags.DurationVar(&r.timeout, "reducer-timeout", process.DefaultTimeout, "how long a reducer command may take over one event")
	return r
}

// setCommand reads a flag that gives a shell command.
func setCommand(command *string) func(string) error {
	return func(text string) error {
		if *command = text; strings.TrimSpace(text) == "" {
			return errors.New("the command is empty")
		}
		return nil
	}
}

// open returns the reducer. Its answers stand only if finish returns nil.
func (r *reducerFlags) open(ctx context.Context) (chosen reducer.Reducer, finish func() error, err error) {
	var processes []*process.Reducer
	run := func(command string, isOwn bool) *process.Reducer {
		label := command
		if r.discreet {
			label = fmt.Sprintf("#%04x", uint16(xxh3.HashString(command))) // too short to confirm a guess
		}
		p := process.New(ctx, process.Options{Command: command, Label: label, Timeout: r.timeout, Shared: r.shared, Copies: r.copies, Own: isOwn, Unflushed: func() {
			fmt.Fprintf(r.app.Stderr, "note: %q answers only when its input ends, so every event starts a process; flushing each line is much faster\n", label)
		}})
		processes = append(processes, p)
		return p
	}
	finish = func() (err error) {
		for _, p := range processes {
			err = errors.Join(err, p.Close())
		}
		return err
	}
	_, builtIn := r.app.Reducer.(kv.Reducer)
	if chosen = r.app.Reducer; r.command != "" {
		command := run(r.command, false)
		if chosen = command; r.eager {
			command.StartAll()
		}
	} else if r.apart && !builtIn {
		chosen = namedProcess{run(ownReducerCommand(), true), chosen.Name()}
	}
	if len(r.builds) == 0 {
		return chosen, finish, nil
	}
	byBuild := reducer.ByBuild{Default: chosen, Builds: map[string]reducer.Reducer{}}
	for _, text := range r.builds {
		build, command, _ := strings.Cut(text, "=")
		if build == "" || command == "" || byBuild.Builds[build] != nil {
			return nil, nil, errors.Join(usagef("--build-cmd %q: want BUILD=COMMAND, once for each build", text), finish())
		}
		byBuild.Builds[build] = run(command, false)
	}
	return byBuild, finish, nil
}

// with runs work with the reducer, and fails if either does.
func (r *reducerFlags) with(ctx context.Context, work func(reducer.Reducer) error) error {
	chosen, finish, err := r.open(ctx)
	if err != nil {
		return err
	}
	err = work(chosen)
	if failed := finish(); failed != nil && err == nil {
		return failed
	}
	return err
}

// replaying is with, for work that replays through package replay.
func (r *reducerFlags) replaying(ctx context.Context, work func(*replay.Replayer) error) error {
	return r.with(ctx, func(chosen reducer.Reducer) error { return work(replay.New(chosen)) })
}

// args returns the flags that choose this reducer, for a command that we suggest or start.
func (r *reducerFlags) args() (args []string) {
	if r.command != "" && r.command != r.inherited { // which may hold secrets, and will be inherited again
		args = append(args, "--reducer-cmd", r.command)
	}
	for _, build := range r.builds {
		args = append(args, "--build-cmd", build)
	}
	if r.timeout != process.DefaultTimeout {
		args = append(args, "--reducer-timeout", r.timeout.String())
	}
	return args
}

var notInAVariable = regexp.MustCompile(`\W`)

// publicWords is args for a post or a page, as a shell reads them. A command may hold secrets, so each is left to a variable of the reader's.
func (r *reducerFlags) publicWords() (words []string) {
	if r.command != "" {
		words = append(words, "--reducer-cmd", `"${SPLITPOINT_REDUCER:?}"`)
	}
	for _, text := range r.builds {
		build, _, _ := strings.Cut(text, "=")
		words = append(words, "--build-cmd", fmt.Sprintf(`%s="${SPLITPOINT_REDUCER_%s:?}"`, render.Command(build), notInAVariable.ReplaceAllString(build, "_")))
	}
	return append(words, (&reducerFlags{timeout: r.timeout}).args()...)
}
