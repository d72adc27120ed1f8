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
	expect.Check(cmd.ParseFlags([]string{"--reducer-cmd", "K=secret a", "--build-cmd", "v1.9=K=secret b", "--room-cmd", "-doc=K=secret c",
		"--room-cmd", "chat/=K=secret d", "--build-cmd", "chat/=v2=K=secret e"}))
	for room, want := range map[string]string{
		"r":      `splitpoint bisect r --reducer-cmd "${SPLITPOINT_REDUCER:?}" --build-cmd v1.9="${SPLITPOINT_REDUCER_v1_9:?}"`,
		"-doc":   `splitpoint bisect --reducer-cmd "${SPLITPOINT_REDUCER:?}" --build-cmd v1.9="${SPLITPOINT_REDUCER_v1_9:?}" -- -doc`,
		"chat/1": `splitpoint bisect chat/1 --reducer-cmd "${SPLITPOINT_REDUCER:?}" --build-cmd v1.9="${SPLITPOINT_REDUCER_v1_9:?}" --build-cmd v2="${SPLITPOINT_REDUCER_v2:?}"`,
	} {
		expect.Equal(t, room, flags.shell(room).Command(ask.Question{Room: room}.Call()), want)
	}
}

func TestABuildsReducerCountsInEveryRoomUnlessAPrefixHasItsOwn(t *testing.T) {
	cmd := new(cobra.Command)
	flags := addRoomReducerFlags(cmd, &App{Reducer: kv.Reducer{}})
	expect.Check(cmd.ParseFlags([]string{"--build-cmd", "doc/=v3=A=1 doc3", "--build-cmd", "v3=A=1 board3", "--build-cmd", "v2=board2",
		"--room-cmd", "board/=board", "--room-cmd", "doc/=doc", "--room-cmd", "doc/plain/=plain"}))
	for room, want := range map[string][]string{
		"r":           {"v3=A=1 board3", "v2=board2"},
		"board/1":     {"v3=A=1 board3", "v2=board2"},
		"doc/1":       {"v2=board2", "v3=A=1 doc3"},
		"doc/plain/1": {"v3=A=1 board3", "v2=board2"},
	} {
		expect.Equal(t, room, flags.of(room).builds, want)
	}
}
