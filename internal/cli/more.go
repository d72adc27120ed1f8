package cli

// What a command of [App.More] needs, to behave like those of this package.

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/debug/render"
)

// UsageError marks err as a wrong call, which earns a pointer to the help.
func UsageError(err error) error { return usageError{err} }

// Usagef formats a [UsageError].
func Usagef(format string, args ...any) error { return usagef(format, args...) }

// Exit ends a command with code, and says nothing.
func Exit(code int) error { return exitStatus(code) }

// AddSourceFlags gives cmd --cluster and --local. Once it runs, args returns the flag that names its source.
func AddSourceFlags(cmd *cobra.Command) (args func() []string) { return addSourceFlags(cmd).args }

// ReducerCommand returns the shell command that serves the reducer which a program was built with.
func ReducerCommand(program []string) string {
	return fmt.Sprintf("exec %s %s %d>&1", render.Command(program...), serveReducer, answersFD)
}
