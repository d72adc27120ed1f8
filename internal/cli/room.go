package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// withRoom opens a room for the length of work.
func (from *sourceFlags) withRoom(ctx context.Context, name string, work func(*timeline.Room) error) error {
	src, err := openSource(ctx, from)
	if err != nil {
		return err
	}
	defer src.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // ends the reading ahead
	return awaitReplicas(ctx, src, name, func() error {
		room, err := inspect.Open(ctx, src, name)
		if err != nil {
			return err
		}
		return work(room)
	})
}

// awaitReplicas calls the roll if work fails on a replica's name, and tries again: that log may be with a recorder that has yet to send it.
func awaitReplicas(ctx context.Context, src source.Source, room string, work func() error) error {
	unknown := work()
	caller, can := src.(source.RollCaller)
	if !can || !errors.Is(unknown, timeline.ErrNoReplica) {
		return unknown
	}
	silent := source.CallRoll(ctx, caller, room, source.Now, source.Killed)
	err := work() // the recorders that did answer may have brought it
	if silent != nil && errors.Is(err, timeline.ErrNoReplica) {
		return fmt.Errorf("%w, but %w", unknown, silent)
	}
	return err
}

// findLogs looks replicas up by name. A member that was never captured is missing, not unknown.
func findLogs(room *timeline.Room, replicas ...string) ([]*timeline.Log, error) {
	logs := make([]*timeline.Log, len(replicas))
	for i, replica := range replicas {
		var err error
		if logs[i], err = room.Log(replica); err != nil && slices.Contains(room.Members, replica) {
			return nil, inspect.Lacking([]source.Missing{{Range: source.Range{Replica: replica, From: 1}, Reason: source.Gap}})
		} else if err != nil {
			return nil, fmt.Errorf("%w; the captured ones are %s", err, render.Names(replicasOf(room)))
		}
	}
	return logs, nil
}

func replicasOf(room *timeline.Room) []string {
	names := make([]string, len(room.Logs))
	for i, log := range room.Logs {
		names[i] = log.Replica
	}
	return names
}

// buffered runs work with a buffer on standard output, and keeps what it wrote even if it fails.
func (app *App) buffered(work func(*bufio.Writer) error) error {
	out := bufio.NewWriterSize(app.Stdout, 64<<10)
	err := work(out)
	return cmp.Or(out.Flush(), err)
}

// completeNames has the shell complete a room, and then its replicas, up to most arguments.
func completeNames(cmd *cobra.Command, from *sourceFlags, most int) {
	cmd.ValidArgsFunction = func(cmd *cobra.Command, args []string, typed string) ([]cobra.Completion, cobra.ShellCompDirective) {
		ctx, cancel := context.WithTimeout(cmd.Context(), 2*time.Second)
		defer cancel()
		if len(args) >= most || from.settle(cmd) != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		names := slices.DeleteFunc(namesAfter(ctx, from, args), func(name string) bool {
			// The shell puts a completion on the command line as it is.
			return !strings.HasPrefix(name, typed) || render.Command(name) != name || slices.Contains(args[min(1, len(args)):], name)
		})
		return names, cobra.ShellCompDirectiveNoFileComp
	}
}

// namesAfter lists the names that may follow args, as far as the source tells.
func namesAfter(ctx context.Context, from *sourceFlags, args []string) (names []string) {
	src, err := openSource(ctx, from)
	if err != nil {
		return nil
	}
	defer src.Close()
	if len(args) > 0 {
		if room, err := timeline.Open(ctx, src, args[0]); err == nil {
			names = replicasOf(room)
		}
		return names
	}
	for room, err := range src.Rooms(ctx) {
		if err != nil {
			break
		}
		names = append(names, room)
	}
	return names
}
