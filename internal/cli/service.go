package cli

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/cluster/monitor"
)

// serviceFlags are those of a command that runs until it is stopped.
type serviceFlags struct {
	app     *App
	metrics string
	json    bool
	level   slog.Level
}

func addServiceFlags(cmd *cobra.Command, app *App) *serviceFlags {
	s := addLogFlags(cmd, app)
	cmd.Flags().StringVar(&s.metrics, "metrics", monitor.DefaultAddr, "serve /metrics, /healthz and /readyz at `HOST:PORT`, without authentication")
	return s
}

// addLogFlags is addServiceFlags for a service with no metrics.
func addLogFlags(cmd *cobra.Command, app *App) *serviceFlags {
	s := &serviceFlags{app: app}
	flags := cmd.Flags()
	flags.BoolVar(&s.json, "log-json", false, "log in JSON")
	flags.TextVar(&s.level, "log-level", slog.LevelInfo, "log from this `LEVEL` up: debug, info, warn or error")
	return s
}

// start returns the service's log.
func (s *serviceFlags) start() *slog.Logger {
	// Ctrl-C under `up` reaches a service twice: from the terminal, and as up's
	// SIGTERM. That must not cut its shutdown short.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGTERM)
	survivePipes()
	options := &slog.HandlerOptions{Level: s.level}
	if s.json {
		return slog.New(slog.NewJSONHandler(s.app.Stderr, options))
	}
	return slog.New(slog.NewTextHandler(s.app.Stderr, options))
}

// survivePipes keeps the process alive when whoever waited for its "ready" stops reading.
func survivePipes() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }

// addDirFlag gives cmd the --dir that it can't do without, and takes over its PreRunE.
func addDirFlag(cmd *cobra.Command, dir *string, usage string) {
	cmd.Flags().StringVar(dir, "dir", "", usage)
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if *dir == "" {
			return usagef("--dir is required")
		}
		return nil
	}
}
