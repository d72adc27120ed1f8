package archive_test

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/archive"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/script"
)

func TestAnExportWithNoBoundsWaitsForALateParent(t *testing.T) {
	path := filepath.Join(t.TempDir(), "export")
	synctest.Test(t, func(t *testing.T) {
		room := script.NewRoom("a: p:1 y+1, p:2 x+1, p:3 y+1\nb: p:1 y+1, p:3 y+1")
		room.Source().SetTail("r", "b", source.Live)
		defer time.AfterFunc(2*time.Second, func() { room.Play("b: p:2 x+1") }).Stop()
		Must(archive.Export(t.Context(), path, room.Source(), archive.Request{Room: "r"}))
	})
	file := Must(archive.Open(t.Context(), path, nil))
	defer file.Close()
	Equal(t, "b's end", Must(file.Head(t.Context(), "r")).Logs[1].End, history.Pos(3))
}
