package archive

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/source"
)

// mustered is a source that finds another Silence at each reach.
type mustered struct {
	source.Source
	answers map[source.Reach]error
}

func (s mustered) CallRoll(context.Context, string) error { return s.answers[source.Now] }

func (s mustered) Muster(_ context.Context, _ string, reach source.Reach) error {
	return s.answers[reach]
}

func TestAFileAndItsExportAnswerEachRollCallAsTheirSourceDid(t *testing.T) {
	for _, answers := range []map[source.Reach]error{
		{source.Lately: nil, source.LastRun: nil, source.Now: nil},
		{source.Lately: nil, source.LastRun: source.ErrUnheard, source.Now: source.ErrUnheard},
		{source.Lately: source.ErrUnheard, source.LastRun: nil, source.Now: source.ErrUnheard},
	} {
		var src source.Source = mustered{newRoom(t, 9), answers}
		for range 2 {
			path := filepath.Join(t.TempDir(), "room.split")
			Must(Export(t.Context(), path, src, Request{Room: room}))
			f := open(t, path)
			for reach, want := range answers {
				Equal(t, fmt.Sprint("the silence at reach ", reach), source.SilenceOf(f.Muster(t.Context(), room, reach)), source.SilenceOf(want))
			}
			src = f
		}
	}
}

func TestTheRollCallOfVersion2StandsForEveryReach(t *testing.T) {
	for window, want := range map[string]source.Silence{`{}`: source.AllHeard, `{"unheard":true}`: source.SomeSilent, `{"unheard":true,"cut_off":true}`: source.SomeSilent} {
		m := Must(parseManifest([]byte(`{"version":2,"window":` + window + `}`)))
		Equal(t, window, source.SilenceOf(storedSilence(m.Window, source.LastRun)), want)
		Equal(t, window+" misses a member", m.head().MissesMember, strings.Contains(window, "cut_off"))
	}
}
