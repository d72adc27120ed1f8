package cli

import (
	"testing"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/reducer/kv"
)

func TestAnAlertsCommandQuotesNoReducerCommand(t *testing.T) {
	cmd := new(cobra.Command)
	flags := addSweeperFlags(cmd, &App{Reducer: kv.Reducer{}})
	expect.Check(cmd.ParseFlags([]string{"--reducer-cmd", "K=secret a", "--build-cmd", "v1.9=K=secret b", "--room-cmd", "-doc=K=secret c"}))
	for room, want := range map[string]string{
		"r":    `splitpoint bisect r --reducer-cmd "${SPLITPOINT_REDUCER:?}" --build-cmd v1.9="${SPLITPOINT_REDUCER_v1_9:?}"`,
		"-doc": `splitpoint bisect --reducer-cmd "${SPLITPOINT_REDUCER:?}" -- -doc`,
	} {
		expect.Equal(t, room, flags.shell(room).Command(ask.Question{Room: room}.Call()), want)
	}
}
