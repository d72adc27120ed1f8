package cli

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"io"
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/render"
)

// silentRecorder sums up the logs that one recorder has left open.
type silentRecorder struct {
	Recorder string        `json:"recorder"` // as dump names it
	Name     string        `json:"name,omitempty"`
	For      time.Duration `json:"silent_ns"`
	Logs     int           `json:"logs"`
	Killed   bool          `json:"killed"` // the nodes saw its connections end
	// The first of its logs.
	Room    string `json:"room"`
	Replica string `json:"replica"`
}

// silentRecorders lists those of some logs, and others that may have none, with the longest silent first.
func silentRecorders(logs []protocol.SilentLog, names map[protocol.Session]string, others ...protocol.Enrolled) []*silentRecorder {
	recorders, bySession := []*silentRecorder{}, map[protocol.Session]*silentRecorder{}
	for _, log := range logs {
		r := bySession[log.Session]
		if r == nil {
			r = &silentRecorder{Recorder: hex.EncodeToString(log.Session[:4]), Name: names[log.Session], Room: log.Log.Room, Replica: log.Log.Replica}
			recorders, bySession[log.Session] = append(recorders, r), r
		}
		r.For, r.Logs = max(r.For, log.For), r.Logs+1
	}
	for _, e := range others {
		r := bySession[e.Session]
		if r == nil {
			r = &silentRecorder{Recorder: hex.EncodeToString(e.Session[:4]), For: e.For}
			recorders = append(recorders, r)
		}
		r.Killed, r.Name = e.HungUp, e.About.Name
	}
	slices.SortStableFunc(recorders, func(a, b *silentRecorder) int { return cmp.Compare(b.For, a.For) })
	return recorders
}

func printSilent(w io.Writer, recorders []*silentRecorder) error {
	table := render.Table(w)
	fmt.Fprintln(table, "RECORDER\tSILENT FOR\tOPEN LOGS\tFIRST ROOM\tREPLICA\tNAME")
	for _, r := range recorders {
		first := "-\t-"
		if r.Logs > 0 {
			first = render.Name(r.Room) + "\t" + render.Name(r.Replica)
		}
		fmt.Fprintf(table, "%s\t%v\t%d\t%s\t%s\n", r.Recorder, r.For.Truncate(time.Second), r.Logs, first, render.Name(cmp.Or(r.Name, "-")))
	}
	return table.Flush()
}
