package cli

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/script"
)

func TestARoomThatHasWhollyExpiredIsNotWhole(t *testing.T) {
	room := script.NewRoom("a: p:1 x+1")
	for n := 2; n <= 16; n++ {
		room.Play(fmt.Sprintf("a: p:%d x+1", n))
	}
	room.Source().Expire("r", "a", 16)
	row := roomRow{Room: "r"}
	Check(row.fill(t.Context(), room.Source(), nil))
	Equal(t, "whole", row.Whole, false)
	Equal(t, "reasons", strings.Join(row.Reasons, " "), "expired")
}

// oneLog is a source that has only the head of a log.
type oneLog struct {
	source.Source
	log source.Log
}

func (s oneLog) Head(context.Context, string) (source.Head, error) {
	return source.Head{Logs: []source.Log{s.log}}, nil
}

func TestARoomThatGoesOnFromASealedRunIsNotWhole(t *testing.T) {
	log := source.Log{Replica: "a", End: 5, Tail: source.Closed, Seams: []history.Pos{3}}
	for reasons, seals := range map[string][]history.Pos{"": nil, "gap": {2}} {
		row := roomRow{Room: "r"}
		log.Seals = seals
		Check(row.fill(t.Context(), oneLog{log: log}, nil))
		Equal(t, "reasons", strings.Join(row.Reasons, " "), reasons)
	}
}

func TestARoomWhoseRunARestoreOfAllNodesMayHaveLostIsNotWhole(t *testing.T) {
	log := source.Log{Replica: "a", End: 5, Tail: source.Closed, WrittenOff: []source.WriteOff{{Pos: 6}}}
	for reasons, restored := range map[string]bool{"": false, "gap": true} {
		row := roomRow{Room: "r"}
		log.WrittenOff[0].Restored = restored
		Check(row.fill(t.Context(), oneLog{log: log}, nil))
		Equal(t, "reasons", strings.Join(row.Reasons, " "), reasons)
	}
}
