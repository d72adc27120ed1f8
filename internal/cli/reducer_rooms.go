package cli

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/splitpoint/reducer"
)

// roomReducerFlags are the reducers of a service, which may meet rooms of several products.
type roomReducerFlags struct {
	others   *reducerFlags     // for the rooms that have none of the prefixes
	commands map[string]string // by a prefix of rooms' names
}

func addRoomReducerFlags(cmd *cobra.Command, app *App) *roomReducerFlags {
	r := &roomReducerFlags{others: addReducerFlags(cmd, app), commands: map[string]string{}}
	r.others.apart, r.others.discreet = true, true
	cmd.Flags().Func("room-cmd", "as --reducer-cmd, for the rooms whose names start with a prefix: `PREFIX=COMMAND`, repeatable", func(text string) error {
		prefix, command, _ := strings.Cut(text, "=")
		if prefix == "" || strings.TrimSpace(command) == "" || r.commands[prefix] != "" {
			return errors.New("want PREFIX=COMMAND, once for each prefix")
		}
		r.commands[prefix] = command
		return nil
	})
	cmd.Flags().Lookup("build-cmd").Usage += "; PREFIX=BUILD=COMMAND is only for the rooms of that --room-cmd"
	return r
}

func (r *roomReducerFlags) prefixes() []string { return slices.Sorted(maps.Keys(r.commands)) }

// of returns a room's reducer: that of its longest prefix, which sorts last.
func (r *roomReducerFlags) of(room string) *reducerFlags {
	flags, longest := *r.others, ""
	for _, prefix := range r.prefixes() {
		if strings.HasPrefix(room, prefix) {
			flags.command, longest = r.commands[prefix], prefix
		}
	}
	flags.builds = r.buildsUnder(longest)
	return &flags
}

// buildsUnder returns each BUILD=COMMAND for the rooms of a prefix. One that was given for that prefix replaces the one for all rooms.
func (r *roomReducerFlags) buildsUnder(prefix string) []string {
	var general, own []string
	for _, text := range r.others.builds {
		if first, rest, _ := strings.Cut(text, "="); r.commands[first] == "" {
			general = append(general, text)
		} else if first == prefix {
			own = append(own, rest)
		}
	}
	for _, text := range own {
		build, _, _ := strings.Cut(text, "=")
		general = slices.DeleteFunc(general, func(other string) bool { return strings.HasPrefix(other, build+"=") })
	}
	return append(general, own...)
}

// withAll gives work all the reducers, by prefix, for sweeping. It starts no process by itself.
func (r *roomReducerFlags) withAll(ctx context.Context, work func(map[string]reducer.Reducer) error) (err error) {
	byPrefix := map[string]reducer.Reducer{}
	for _, prefix := range append(r.prefixes(), "") {
		flags := r.of(prefix)
		flags.shared = true
		chosen, finish, failed := flags.open(ctx)
		if failed != nil {
			return failed
		}
		defer func() { err = errors.Join(err, finish()) }()
		byPrefix[prefix] = chosen
	}
	return work(byPrefix)
}

func (r *roomReducerFlags) args() []string {
	args := r.others.args()
	for _, prefix := range r.prefixes() {
		args = append(args, "--room-cmd", prefix+"="+r.commands[prefix])
	}
	return args
}
