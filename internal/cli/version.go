package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

func newVersion(app *App) *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the program's version and its reducer",
		Example: "  splitpoint version",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			_, err := fmt.Fprintf(app.Stdout, "splitpoint %s, %s %s/%s, reducer %s\n",
				version(), runtime.Version(), runtime.GOOS, runtime.GOARCH, app.Reducer.Name())
			return err
		},
	}
}

// version is the tag or commit that the Go tool stamped on the main module.
func version() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
