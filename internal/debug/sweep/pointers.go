package sweep

import (
	"strings"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/verdict"
)

// Pointers lead from a post to the proof of its incident. Both fields are optional.
type Pointers struct {
	Serve string                      // the URL at which serve is
	Shell func(room string) ask.Shell // how to run a command with a room's reducer
}

// Name is what bisect knows a finding by.
func (f *Finding) Name() verdict.IncidentName {
	replica := f.Replica
	if f.Suspect != nil {
		replica = f.Suspect.Replica
	}
	name := verdict.IncidentName{Pos: f.Pos, Tag: verdict.IncidentTag(replica, time.Unix(0, f.Shown))}
	if f.ID != "" {
		name.Event, _ = history.ParseID(f.ID) // an ID wrote it
	}
	return name
}

// Call is the bisect that proves a finding.
func (f *Finding) Call() ask.Call { return ask.Question{Room: f.Room, Incident: f.Name()}.Call() }

// Link returns the URL of a finding's page, or nothing if it isn't known where serve is.
func (p Pointers) Link(f *Finding) string {
	if p.Serve == "" {
		return ""
	}
	return strings.TrimSuffix(p.Serve, "/") + "/" + f.Call().Address()
}

func (p Pointers) command(f *Finding) string {
	var shell ask.Shell
	if p.Shell != nil {
		shell = p.Shell(f.Room)
	}
	return shell.Command(f.Call())
}
