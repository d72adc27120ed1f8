package cli

import (
	"io"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/folder"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

func TestAnErasedRoomCostsACompleteInputNoOtherRoom(t *testing.T) {
	for _, lines := range []string{likes(1, 500), unplaced(1, 500)} {
		c := capture{t, t.TempDir()}
		writer := Must(folder.OpenWriter(t.Context(), c.dir))
		to := uplink.Single(writer.ID(), writer)
		to.Map().Erased = Must(to.Map().Erased.With("gone"))
		app := App{Stdin: strings.NewReader(strings.ReplaceAll(lines, `"r"`, `"gone"`) + lines), Stdout: io.Discard, Stderr: io.Discard}
		err := app.record(t.Context(), to, recorder.Options{Spool: t.TempDir()}, true, 0)
		Equal(t, "record fails", err != nil, true)
		c.run("", 0, "closed", "replicas", "r")
		c.holds("r", "a", likes(1, 500))
	}
}
