package render

import (
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
)

// windowStep is the height of a bracket with its label, in pixels.
const windowStep = 21

// window is a stretch of a log, from just after a position through the record that showed a drift.
type window struct {
	after        history.Pos
	class, label string
}

// windows says where a drift happened, and then where else its cause may lie.
func windows(c *report.Culprit) []window {
	all := []window{{c.Between[0], "window", "drifted " + between(c.Between)}}
	switch {
	case checkedEarlier(c):
		all = append(all, window{*c.Checked, "window wider", "or, if events are recorded on a copy, " + between(&[2]history.Pos{*c.Checked, c.Between[1]})})
	case c.HeldSince != 0:
		all = append(all, window{c.HeldSince, "window wider", fmt.Sprintf("it has held that value since position %d", c.HeldSince)})
	}
	return all
}

func checkedEarlier(c *report.Culprit) bool { return c.Checked != nil && *c.Checked < c.Between[0] }

// bracket draws a drift's windows under its lane. One that begins before the lane's first box is left open.
func (d *drawing) bracket(row []box, c *report.Culprit) {
	last := slices.IndexFunc(row, func(b box) bool { return b.stop != nil && b.stop.Pos == c.Between[1] })
	if last < 0 {
		return
	}
	right := row[last].X
	for i, w := range windows(c) {
		y := row[last].Y + halfBox + 10 + i*windowStep
		start := fmt.Sprintf("M%d %d", row[0].X-columnWidth/2, y)
		if first := boxAt(row, w.after); first >= 0 {
			start = fmt.Sprintf("M%d %dv6", row[first].X, y-6)
		}
		d.Lines = append(d.Lines, shape{Class: w.class, Path: fmt.Sprintf("%sH%dv-6", start, right)})
		// The label ends under the bracket's end, unless it would then begin outside the drawing.
		label := shape{Class: w.class, X: max(right, len(w.label)*labelLetterWidth), Y: y + 13, Text: w.label}
		d.Labels = append(d.Labels, label)
		d.Width, d.Height = max(d.Width, label.X+letterWidth), max(d.Height, y+windowStep)
	}
}

// boxAt returns the box that holds a position, or that stands for it among those left out. It is -1 before the first.
func boxAt(row []box, pos history.Pos) int {
	i := slices.IndexFunc(row, func(b box) bool { return b.stop != nil && b.stop.Pos >= pos })
	if i >= 0 && row[i].stop.Pos > pos {
		i--
	}
	return i
}
