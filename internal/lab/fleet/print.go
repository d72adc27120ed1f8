package fleet

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"example.com/splitpoint/internal/debug/render"
)

var headings = map[Rooms]string{
	guideRooms:   "Rooms that follow the guide",
	otherRooms:   "Rooms that give no provenance",
	touchedRooms: "Rooms that a sick server holds",
}

// Print writes the figures as text, with the targets last.
func (f *Figures) Print(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	o, l := &f.Options, f.Load
	fmt.Fprintf(w, "A fleet's day of %.0f s, seed %d: %d rooms on %d servers\n", l.Seconds, o.Seed, o.share(o.Rooms), o.share(o.Servers))
	fmt.Fprintf(w, "  recorded\t%.0f records/s, %.0f replicas loaded a second\n", float64(l.Records)/l.Seconds, float64(l.Loads)/l.Seconds)
	fmt.Fprintf(w, "  servers\t%d starts; %s\n", l.Starts, cmp.Or(list(l.Sicknesses, "%s: %d"), "none sick"))
	fmt.Fprintf(w, "  a node down\t%.0f s\n", o.NodeDown*o.Duration.Seconds())
	fmt.Fprintf(w, "  cores\t%s\n", list(l.Cores, "%s: %.2f"))
	if l.Registry != nil {
		fmt.Fprintf(w, "  registry\t%v\n", l.Registry)
	}
	fmt.Fprintf(w, "  leads checked\t%d\n", f.Leads)
	if o.ReadBack {
		fmt.Fprintf(w, "  read back\t%d records, %d faults\n", f.ReadBack.Records, f.ReadBack.Faults)
	}
	f.PrintAnswers(w)
	f.printTargets(w)
	return w.Flush()
}

// PrintAnswers writes each topic's grades and times, the causes of the misses, and the slowest and the wrong answers.
func (f *Figures) PrintAnswers(w *tabwriter.Writer) {
	for _, rooms := range allRooms {
		f.printRooms(w, rooms)
	}
	f.printSlowest(w)
	f.printWrongs(w)
}

func (f *Figures) printWrongs(w io.Writer) {
	if len(f.Wrongs) > 0 {
		fmt.Fprint(w, "\nWrong answers\n")
	}
	for _, a := range f.Wrongs[:min(len(f.Wrongs), mostWrongKept)] {
		fmt.Fprintf(w, "  in %s (%s): %s\n", render.Name(a.Room), a.Topic, render.Line(a.Why))
		if a.KeptIn != "" {
			fmt.Fprintf(w, "      kept in %s\n", render.Line(a.KeptIn))
		}
	}
}

func (f *Figures) printSlowest(w io.Writer) {
	if len(f.Slowest) > 0 {
		fmt.Fprint(w, "\nThe slowest right answers\n")
	}
	for _, slow := range f.Slowest {
		fmt.Fprintf(w, "  %.0f ms in %s (%s)\n", slow.Took, render.Name(slow.Room), slow.Topic)
		for _, line := range slow.Timing {
			fmt.Fprintf(w, "      %s\n", render.Line(line))
		}
	}
}

func (f *Figures) printTargets(w *tabwriter.Writer) {
	fmt.Fprint(w, "\nTargets\tmeasured\tof\tgoal\n")
	for _, t := range f.Targets {
		result := "MISSED"
		if t.Of == 0 {
			result = "no answers"
		} else if t.Met {
			result = "met"
		}
		fmt.Fprintf(w, "  %s\t%s %s\t%d\t%g %s\t%s\n", t.Name, humanize.FtoaWithDigits(t.Value, 1), t.Unit, t.Of, t.Goal, t.Unit, result)
	}
}

func (f *Figures) printRooms(w io.Writer, rooms Rooms) {
	fmt.Fprintf(w, "\n%s\tcount\tright\tp50 / p99 / max\tmisses\n", headings[rooms])
	for _, row := range f.Rows {
		if row.Rooms != rooms {
			continue
		}
		misses, times := maps.Clone(row.Grades), ""
		delete(misses, Right)
		if row.Max > 0 {
			times = fmt.Sprintf("%.0f / %.0f / %.0f ms", row.P50, row.P99, row.Max)
		}
		fmt.Fprintf(w, "  %s\t%d\t%.1f%%\t%s\t%s\n", row.Topic, row.Count, 100*float64(row.Grades[Right])/float64(row.Count), times, list(misses, "%s: %d"))
	}
	for _, m := range f.Misses {
		if m.Rooms != rooms {
			continue
		}
		what := string(m.Grade)
		if m.Grade == Refused {
			what += " as " + m.Reason
		}
		fmt.Fprintf(w, "  %d %s (%s)\n      as in %s: %s\n", m.Count, render.Line(what), list(m.Topics, "%s: %d"), render.Name(m.Room), render.Line(m.Example))
	}
}

// list writes each key and value of a map by a format, in order.
func list[K ~string, V any](m map[K]V, format string) string {
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(m)) {
		parts = append(parts, fmt.Sprintf(format, key, m[key]))
	}
	return strings.Join(parts, "; ")
}
