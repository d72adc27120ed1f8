package render

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"text/tabwriter"
)

// TextWidth is how much of a value a terminal shows.
const TextWidth = 120

// Table aligns the tab-separated cells written to it, once it is flushed.
func Table(w io.Writer) *tabwriter.Writer { return tabwriter.NewWriter(w, 0, 0, 2, ' ', 0) }

// JSON writes a value as one line that is safe on a terminal.
func JSON(w io.Writer, value any) error {
	var line bytes.Buffer
	encoder := json.NewEncoder(&line)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		return err
	}
	return WriteLine(w, line.Bytes())
}

// Text writes the verdict for a terminal. The first line is the answer.
func (v *Verdict) Text(w io.Writer) error {
	s := v.story(TextWidth, v.Verbose)
	var text bytes.Buffer
	out := Table(&text)
	fmt.Fprintf(out, "room %s: %s: %s%s\n", s.Room, s.Badge, s.Headline, s.Scope)
	for _, line := range s.Lead {
		fmt.Fprintf(out, "  %s\n", line)
	}
	for _, split := range s.Splits {
		if split.Title != "" {
			fmt.Fprintf(out, "\n%s: %s\n", split.Title, split.Headline)
			for _, line := range append([]string{split.Meaning}, split.Doubts...) {
				fmt.Fprintf(out, "  %s\n", line)
			}
		}
		split.text(out)
	}
	for _, section := range s.Sections {
		fmt.Fprintf(out, "\n%s\n", section.Title)
		for _, line := range section.Lines {
			fmt.Fprintf(out, "  %s\n", line)
		}
	}
	writeSteps(out, s.Next)
	out.Flush()
	_, err := text.WriteTo(w)
	return err
}

func (s split) text(out io.Writer) {
	fmt.Fprintln(out)
	for _, fact := range s.Facts {
		fmt.Fprintf(out, "  %s\t%s\n", fact.Name, fact.Text)
	}
	for _, value := range s.Values {
		fmt.Fprintf(out, "\n  key %s\n", value.Key)
		fmt.Fprintf(out, "    before\t%s\n", value.Before)
		fmt.Fprintf(out, "    %s\t%s\t(%s)\n", s.Expected.Word, value.Expected, s.Expected.Means)
		fmt.Fprintf(out, "    %s\t%s\t(%s)\n", s.Actual.Word, value.Actual, s.Actual.Means)
	}
	if s.MoreValues > 0 {
		fmt.Fprintf(out, "\n  ... and %s, which --json lists\n", Count(s.MoreValues, "more key"))
	}
}

func writeSteps(out io.Writer, steps []Step) {
	if len(steps) > 0 {
		fmt.Fprintln(out, "\nNext")
	}
	for _, step := range steps {
		fmt.Fprintf(out, "  # %s\n  %s\n", step.Why, step.Command)
	}
}
