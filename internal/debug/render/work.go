package render

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"example.com/splitpoint/internal/debug/report"
)

// tellNotes adds the notes, and what was read. Only a verbose story has those that are about the search itself, and its work.
func (v *Verdict) tellNotes(s *story, verbose bool) {
	notes := v.Notes
	if !verbose {
		notes = slices.DeleteFunc(slices.Clone(notes), func(note string) bool { return slices.Contains(v.Asides, note) })
	}
	lines := slices.Clip(fold(notes, "more note"))
	if hidden := len(v.Notes) - len(notes); hidden > 0 {
		lines = append(lines, "--verbose shows "+Count(hidden, "note")+" on how this was found, and what that assumes.")
	}
	s.add("Notes", lines...)
	if v.Outcome == report.Refused && v.Replayed == 0 {
		return
	}
	var read []string
	if verbose || v.Outcome == report.Agree { // which holds only that far
		read = positionsRead(v.Report)
	}
	s.add("What was read", append(read, rangeRead(v.Report)...)...)
	if verbose {
		s.add("Work", work(v.Report)...)
	}
}

func positionsRead(answer *report.Report) []string {
	logs := slices.DeleteFunc(slices.Clone(answer.Logs), func(log report.Log) bool { return log.To < log.From })
	if len(logs) == 0 {
		return nil
	}
	extent := func(log report.Log) string { return fmt.Sprintf("%s %d-%d", Name(log.Replica), log.From, log.To) }
	return []string{"As read, the logs hold positions " + someOf(logs, extent) + "."}
}

func rangeRead(answer *report.Report) []string {
	r, headlineHasIt := answer.Range, answer.Narrowed != nil && answer.Outcome != report.Refused
	if r == nil || headlineHasIt {
		return nil
	}
	return []string{fmt.Sprintf("The range is from %s through %s.", cmp.Or(r.Since, "the start"), cmp.Or(r.Until, "the end"))}
}

func work(answer *report.Report) (lines []string) {
	var did []string
	if len(answer.Probes) > 0 {
		did = append(did, "made "+Count(len(answer.Probes), "probe"))
	}
	if answer.Examined > 0 {
		did = append(did, "compared "+Count(answer.Examined, "event"))
	}
	did = append(did, "replayed "+Count(answer.Replayed, "event"), "read "+humanize.Bytes(uint64(answer.BytesRead)))
	lines = append(lines, fmt.Sprintf("This query %s. Its reducer was %s.", list(did), Name(answer.Reducer)))
	if swept := answer.Background; swept.Examined > 0 {
		lines = append(lines, fmt.Sprintf("Before it, the sweeper had examined %s and replayed %s.",
			Count(swept.Examined, "event"), humanize.Comma(swept.Replayed)))
	}
	return lines
}
