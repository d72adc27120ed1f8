package sweep

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/template"
	"time"

	"example.com/splitpoint/internal/base/jsontemplate"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/report"
)

// Form is what a webhook's receiver wants.
type Form struct {
	Groups   bool // a post holds the findings of one cause
	Repeats  bool // the receiver forgets, and takes a repeat for the same alert
	Pointers Pointers
	source   string // its name, or its template
	body     func([]Finding, Pointers) (any, error)
}

// Forms are those that are built in, by name. They hold names and the shapes of paths, and no payload or value.
var Forms = map[string]Form{
	"split":        {source: "split", body: splitBody},
	"alertmanager": {source: "alertmanager", body: alertmanagerBody, Groups: true, Repeats: true},
}

func splitBody(findings []Finding, pointers Pointers) (any, error) {
	f := findings[0]
	var drift Cause // it has no event to go by
	if f.Kind == report.Drift {
		drift = f.Cause
	}
	return struct {
		Format int    `json:"format"`
		Room   string `json:"room"`
		Incident
		Keys     []string         `json:"keys"`
		Found    time.Time        `json:"found"`
		Healed   report.Healing   `json:"healed"`
		Readings []report.Reading `json:"readings,omitempty"`
		ShownBy  string           `json:"cause,omitempty"`
		Varies   bool             `json:"nondeterministic,omitempty"`
		Unlisted int              `json:"unlisted,omitempty"`
		Suspect  *Suspicion       `json:"suspect,omitempty"`
		Link     string           `json:"link,omitempty"`

		Group          string             `json:"group,omitempty"`
		Build          string             `json:"build,omitempty"`
		Builds         []string           `json:"builds,omitempty"`
		Paths          []string           `json:"paths,omitempty"`
		LastSoundCheck *report.SoundCheck `json:"last_sound_check,omitempty"`
	}{
		1, f.Room, f.Incident, f.Keys, f.Found.UTC(), f.Healed, f.Readings, f.ShownBy, f.Nondeterministic, f.Unlisted, f.Suspect, pointers.Link(&f),
		drift.Group, drift.Build, drift.Builds, drift.Paths, f.LastSoundCheck,
	}, nil
}

// alertmanagerBody has an alert for each split, since Alertmanager groups and
// counts them across posts and sweepers, and takes a repeat for the same alert.
func alertmanagerBody(findings []Finding, pointers Pointers) (any, error) {
	return alertsOf(findings, pointers), nil
}

func alertsOf(findings []Finding, pointers Pointers) []alert {
	alerts := make([]alert, len(findings))
	for i, f := range findings {
		alerts[i] = alert{
			Labels: map[string]string{
				"alertname": alertName, "severity": "page", "group": f.Group, "kind": string(f.Kind),
				"build": f.Build, "replica": f.Replica, "room": f.Room, "event": cmp.Or(f.ID, fmt.Sprint("position ", f.Pos)),
				"incident": fmt.Sprintf("%x.%d", f.Shown, f.Nth),
			},
			Annotations: map[string]string{
				"summary": "Replicas have split: " + headline(f.Kind, f.Cause) + f.Suspect.caveat() + andUnlisted(f.Unlisted) + ".",
				"command": pointers.command(&f),
			},
			StartsAt: f.Found.UTC(), EndsAt: f.endsAt().UTC(), Link: pointers.Link(&f),
		}
		if link := alerts[i].Link; link != "" {
			alerts[i].Annotations["link"] = link
		}
		if f.LastSoundCheck != nil {
			alerts[i].Annotations["last_sound_check"] = f.SoundCheckText()
		}
	}
	return alerts
}

func headline(kind report.Kind, c Cause) string {
	what := render.Kind(kind, c.Readings)
	if len(c.Paths) > 0 {
		what += " at " + c.ShapeText()
	}
	switch {
	case c.Build != "":
		return fmt.Sprintf("%s, on build %s", what, render.Name(c.Build))
	case len(c.Builds) > 0:
		return fmt.Sprintf("%s, on %s", what, render.Names(c.Builds))
	}
	return what
}

func andUnlisted(incidents int) string {
	if incidents == 0 {
		return ""
	}
	return fmt.Sprintf(" (and %s, too many to post)", render.Count(incidents, "more incident"))
}

// templateData is what a template is given.
type templateData struct {
	Summary, Command, Link string
	Group, Kind, Build     string
	Builds, Paths          []string
	Payload, Room, First   string
	Splits, Rooms          int
	Unlisted               int
	Readings               []report.Reading
	Servers                []Server
	Findings               []templateFinding
}

// templateFinding lets a template ask `if .Healed`, which holds only where the records prove it.
type templateFinding struct {
	Finding
	Healed        bool
	Healing       string // yes, no or unknown
	Command, Link string
}

func templateFindings(findings []Finding, pointers Pointers) []templateFinding {
	all := make([]templateFinding, len(findings))
	for i, f := range findings {
		all[i] = templateFinding{f, f.Healed == report.Healed, f.Healed.String(), pointers.command(&f), pointers.Link(&f)}
	}
	return all
}

// Template returns the form of a JSON document whose strings are Go templates.
// They are expanded one by one and then encoded, so no name can break out of its string.
func Template(document []byte) (Form, error) {
	if !json.Valid(document) {
		return Form{}, errors.New("it is not JSON")
	}
	body := func(findings []Finding, pointers Pointers, execute func(*template.Template, io.Writer, any) error) (any, error) {
		var value any
		decoder := json.NewDecoder(bytes.NewReader(document))
		decoder.UseNumber()
		if err := decoder.Decode(&value); err != nil {
			return nil, err
		}
		g, unlisted := groupsOf(findings)[0], CountUnlisted(findings)
		cause := headline(g.Kind, g.Cause) + findings[0].Suspect.caveat() // a group has suspects alone, or none
		start := &findings[slices.IndexFunc(findings, func(f Finding) bool { return f.Room == g.Room })]
		return jsontemplate.Expand(value, execute, &templateData{
			Summary:  fmt.Sprintf("%s in %s: %s", render.Count(g.Splits, "new split"), render.Count(g.Rooms, "room"), cause) + andUnlisted(unlisted),
			Readings: g.Readings, Unlisted: unlisted,
			Command: pointers.command(start), Link: pointers.Link(start),
			Group: g.Group, Kind: string(g.Kind), Build: g.Build, Builds: g.Builds, Payload: g.Payload, Paths: g.Paths,
			Room: g.Room, First: g.First.UTC().Format(time.RFC3339), Splits: g.Splits, Rooms: g.Rooms, Servers: g.Servers, Findings: templateFindings(findings, pointers),
		})
	}
	form := Form{Groups: true, source: string(document), body: func(findings []Finding, pointers Pointers) (any, error) {
		return body(findings, pointers, executeOrSummarize)
	}}
	// A mistake should show now, and not in an incident.
	_, err := body([]Finding{{Cause: Cause{Builds: []string{""}, Paths: []string{""}}}}, Pointers{}, (*template.Template).Execute)
	if err == nil {
		_, err = body(sampleFindings(), Pointers{}, jsontemplate.Rehearse)
	}
	return form, err
}

var summary = template.Must(template.New("summary").Parse("{{html .Summary}}. Start with: {{html .Command}} (the webhook's template failed on this incident)"))

// executeOrSummarize gives up a template that fails on some data, as one that slices a name can. The post would otherwise never be made.
func executeOrSummarize(t *template.Template, w io.Writer, data any) error {
	if t.Execute(io.Discard, data) != nil {
		t = summary
	}
	return t.Execute(w, data)
}

// sampleFindings fills every field, and every list with more than a template would pick from.
func sampleFindings() []Finding {
	text := strings.Repeat("x", 1000)
	list := slices.Repeat([]string{text}, 16)
	findings := make([]Finding, len(list))
	for i := range findings {
		findings[i] = Finding{
			Room: text, Incident: Incident{Kind: "order", ID: text, Replica: fmt.Sprint(text, i), Pos: 1}, With: text, Keys: list,
			Suspect: &Suspicion{Kind: "order", Replica: text, Reason: "undecided"}, LastSoundCheck: &report.SoundCheck{Pos: 1, Time: time.Now()},
			Healed: report.Healed, Time: time.Now(), Found: time.Now(), Cause: Cause{Group: text, Build: text, Builds: list, Payload: text, Paths: list, Readings: []report.Reading{"misapplied", report.OrDrift, report.OrReducer}},
		}
	}
	return findings
}
