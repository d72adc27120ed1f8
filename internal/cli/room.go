package cli

import (
	"bufio"
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// with opens the source for the length of work.
func (from *sourceFlags) with(ctx context.Context, work func(source.Source) error) error {
	src, err := openSource(ctx, from)
	if err != nil {
		return err
	}
	defer src.Close()
	return work(src)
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
			names = ask.ReplicasOf(room)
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
