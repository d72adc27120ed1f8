package render

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/casefile"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// Verdict is all that bisect has to say. Its JSON is the report's, with more fields.
type Verdict struct {
	*verdict.Report
	Alert *inspect.Alert    `json:"alert,omitempty"`
	Case  *casefile.Recheck `json:"case,omitempty"`
	Next  []Step            `json:"next,omitempty"`

	Scene    *inspect.Scene `json:"-"` // for the page
	TriesFix bool           `json:"-"` // the reader wants to know what Case says of the reducer
}

// story is a verdict in words, for the text and the page alike. Captured text
// in it has been through Name or Line.
type story struct {
	Outcome  verdict.Outcome
	Room     string
	Headline string
	Lead     []string // what the headline means
	Splits   []split  // the culprit, and then the lasting one
	Sections []section
	Next     []Step
}

type section struct {
	Title string
	Lines []string
}

func (v *Verdict) story(width int) story {
	s := story{Outcome: v.Outcome, Room: Name(v.Room), Next: v.Next}
	switch v.Outcome {
	case verdict.Agree:
		s.Headline = fmt.Sprintf("no split among replicas %s", Names(v.Replicas))
	case verdict.Split:
		s.Splits = []split{describe(v.Culprit, width)}
		s.Headline, s.Lead = s.Splits[0].Headline, []string{s.Splits[0].Meaning}
		if v.Lasting != nil {
			s.Splits = append(s.Splits, describe(v.Lasting, width))
		}
	case verdict.Refused:
		s.Headline, s.Lead = refusal(v.Report)
	}
	if v.Quick {
		s.Lead = append(s.Lead, "This comes from bisection alone: an earlier split has not been ruled out.")
	}
	if v.Alert != nil {
		lines := explainAlert(v.Alert)
		s.Lead = append(s.Lead, "The reported hashes: "+strings.ToLower(lines[0][:1])+lines[0][1:])
		s.add("The reported hashes", lines[1:]...)
	}
	if v.Case != nil {
		v.tellCase(&s)
	}
	s.add("Notes", v.Notes...)
	s.add("Work", work(v.Report)...)
	return s
}

func (v *Verdict) tellCase(s *story) {
	if v.Outcome == verdict.Agree {
		s.Headline = "with this reducer, the case's events are no split"
	}
	switch {
	case !v.TriesFix:
	case v.Case.Fixed == nil:
		s.Lead = append(s.Lead, "A fix can't be tested: "+v.Case.Fix+".")
	case *v.Case.Fixed:
		s.Lead = append(s.Lead, "The fix works: "+v.Case.Fix+".")
	default:
		s.Lead = append(s.Lead, "This is no fix: "+v.Case.Fix+".")
	}
	s.add("Rechecked from this case", v.Case.Rechecked...)
	s.add("Taken from the original query", v.Case.Taken...)
}

func (s *story) add(title string, lines ...string) {
	if len(lines) == 0 {
		return
	}
	added := section{Title: title}
	for _, line := range lines {
		added.Lines = append(added.Lines, Line(line))
	}
	s.Sections = append(s.Sections, added)
}

var reasons = map[source.Reason]string{
	source.Gap:         "These positions were never captured, or are lost. A gap looks just like a split, so none is named across it.",
	source.Chain:       "The hash chain is broken, forked or damaged there, so these records can't be trusted.",
	source.Unflushed:   "The range reaches past what is flushed, or a recorder went silent without closing its log.",
	source.Unavailable: "The nodes that hold this part can't be reached. Try again when they are back.",
	source.Expired:     "What is needed lies before the start of retention.",
	source.Earlier:     "The replicas already differed at --since, and no later culprit was found.",
	source.Reducer:     "This reducer is not the replicas': it fails to reproduce them even where they agree.",
}

func refusal(report *verdict.Report) (headline string, lead []string) {
	for _, m := range report.Missing {
		lead = append(lead, fmt.Sprintf("%s (%s)", Lacks(m), cmp.Or(m.Reason, report.Reason)))
	}
	switch {
	case len(lead) == 1:
		headline, lead = Lacks(report.Missing[0]), nil
	case len(lead) > 1:
		headline = Count(len(lead), "range") + " are missing"
	case report.Reason == source.Reducer:
		headline = "the reducer " + Name(report.Reducer) + " doesn't reproduce these replicas"
	case report.Reason == source.Earlier || report.Reason == source.Expired:
		headline = "the replicas already differ where the range begins"
	default:
		headline = "the history can't be read whole"
	}
	lead = append(lead, reasons[report.Reason])
	if report.Detail != "" && !repeatsRange(report) {
		lead = append(lead, "In detail: "+Line(report.Detail))
	}
	return fmt.Sprintf("%s (%s)", headline, report.Reason), lead
}

func repeatsRange(report *verdict.Report) bool {
	return slices.ContainsFunc(report.Missing, func(m verdict.Missing) bool { return Unpack(m).String() == report.Detail })
}

// Unpack turns a report's missing range back into the source's.
func Unpack(m verdict.Missing) source.Missing {
	unpacked := source.Missing{Range: source.Range{Replica: m.Replica, From: m.From}, Reason: m.Reason}
	if m.To != nil {
		unpacked.To = *m.To
	}
	return unpacked
}

// Lacks names a missing range.
func Lacks(m verdict.Missing) string { return "replica " + Name(m.Replica) + " lacks " + span(m) }

func span(m verdict.Missing) string {
	switch {
	case m.To == nil:
		return fmt.Sprintf("positions from %d on", m.From)
	case *m.To == m.From:
		return fmt.Sprintf("position %d", m.From)
	default:
		return fmt.Sprintf("positions %d-%d", m.From, *m.To)
	}
}

func work(report *verdict.Report) []string {
	if report.Outcome == verdict.Refused && report.Replayed == 0 {
		return nil
	}
	var lines, extents []string
	for _, log := range report.Logs {
		if log.To >= log.From {
			extents = append(extents, fmt.Sprintf("%s %d-%d", Name(log.Replica), log.From, log.To))
		}
	}
	if len(extents) > 0 {
		lines = append(lines, "The logs hold positions "+list(extents)+".")
	}
	var did []string
	if len(report.Probes) > 0 {
		did = append(did, "made "+Count(len(report.Probes), "probe"))
	}
	if report.Examined > 0 {
		did = append(did, "compared "+Count(report.Examined, "event"))
	}
	did = append(did, "replayed "+Count(report.Replayed, "event"), "read "+humanize.Bytes(uint64(report.BytesRead)))
	lines = append(lines, fmt.Sprintf("This query %s. Its reducer was %s.", list(did), Name(report.Reducer)))
	if swept := report.Background; swept.Examined > 0 {
		lines = append(lines, fmt.Sprintf("Before it, the sweeper had examined %s and replayed %s.",
			Count(swept.Examined, "event"), humanize.Comma(swept.Replayed)))
	}
	return lines
}

func positions(at map[string]history.Pos) string {
	var places []string
	for _, replica := range slices.Sorted(maps.Keys(at)) {
		places = append(places, fmt.Sprintf("%s at %d", Name(replica), at[replica]))
	}
	return list(places)
}
