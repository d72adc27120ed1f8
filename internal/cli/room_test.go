package cli

import (
	"context"
	"path/filepath"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/archive"
	"example.com/splitpoint/internal/format/source"
)

// unheardOf is a room whose roll call gives an error.
type unheardOf struct {
	source.Source
	err error
}

func (u unheardOf) CallRoll(context.Context, string) error { return u.err }

func TestAnUnknownReplicaIsRefusedWhileARecorderIsSilent(t *testing.T) {
	for roll, want := range map[error]string{nil: " => 2 no such replica", source.ErrUnheard: " => 3 no such replica.*a recorder has gone silent"} {
		file := filepath.Join(t.TempDir(), "room")
		Must(archive.Export(t.Context(), file, unheardOf{newCounters("a: x1-3 \n b: x1-3"), roll}, archive.Request{Room: "r"}))
		for _, command := range []string{"cat r z", "cat r a --until z:5", "replay r z", "state r z", "diff r a z", "export r --since z:5", "export r --until z:5"} {
			(&shell{t, file}).expect(command + want)
		}
	}
}
