package render

import (
	"fmt"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/report"
)

// The lanes' grid, in pixels. A box is 62 by 36, as page.html draws it.
const (
	columnWidth = 76
	laneHeight  = 112
	marginTop   = 84
	halfBox     = 18
	letterWidth = 9
	// labelLetterWidth is of the smaller, proportional letters of a window's label.
	labelLetterWidth = 7
)

// drawing is a scene laid out for page.html.
type drawing struct {
	Width, LeastWidth, Height   int
	Rails, Lines, Boxes, Labels []shape
	Caption                     string
}

type shape struct {
	X, Y                            int
	Class, Path, Text, Under, Title string
}

// box is a shape in a lane. One with no stop stands for those left out.
type box struct {
	shape
	stop *inspect.Stop
}

func draw(scene *inspect.Scene, c *report.Culprit, masked bool) *drawing {
	d := &drawing{Height: marginTop + (len(scene.Lanes)-1)*laneHeight + 2*halfBox}
	rows := make([][]box, len(scene.Lanes))
	left, focusColumn := 0, 0
	for i, lane := range scene.Lanes {
		rows[i] = boxes(lane, masked)
		left = max(left, letterWidth*len([]rune(shorten(lane.Replica, 16)))+columnWidth)
		focusColumn = max(focusColumn, focus(rows[i]))
	}
	for i, row := range rows {
		first := focusColumn - focus(row)
		for j := range row {
			row[j].X, row[j].Y = left+(first+j)*columnWidth, marginTop+i*laneHeight
			d.Width = max(d.Width, row[j].X+columnWidth)
			d.Boxes = append(d.Boxes, row[j].shape)
		}
		d.parentArrows(row)
		if i > 0 {
			d.sameEvents(rows[i-1], row)
		}
	}
	for i, lane := range scene.Lanes {
		x, y := left-columnWidth+8, marginTop+i*laneHeight
		d.Rails = append(d.Rails, shape{
			X: x, Y: y + 5, Path: fmt.Sprintf("M%d %dH%d", x+14, y, d.Width-14),
			Text: shorten(lane.Replica, 16), Title: Name(lane.Replica),
		})
		if lane.Replica == inspect.Drifter(c) {
			d.bracket(rows[i], c)
		}
	}
	if scene.Match != nil {
		d.cut(rows)
		d.Caption = fmt.Sprintf("Green events are in the last matching cut: at those %s, every lane's state hash is %.8s.",
			Count(scene.Match.Events, "event"), scene.Match.Hash)
	}
	d.LeastWidth = d.Width * 2 / 3
	return d
}

func boxes(lane inspect.Lane, masked bool) []box {
	var row []box
	var next history.Pos
	for i := range lane.Stops {
		stop := &lane.Stops[i]
		if next != 0 && stop.Pos > next {
			row = append(row, box{shape: shape{Class: "elided", Text: "⋯", Under: fmt.Sprintf("%d more", stop.Pos-next)}})
		}
		next = stop.Pos + 1
		b := box{shape{Class: string(stop.Role), Text: stopName(stop.Record), Under: fmt.Sprint(stop.Pos), Title: stopTitle(stop.Record, masked)}, stop}
		if stop.Role == inspect.Absent {
			b.Under, b.Title, next = "skipped", eventName(&stop.ID)+" had not been applied here", stop.Pos
		} else if stop.Matched && stop.Role == inspect.Bystander {
			b.Class = "matched"
		}
		row = append(row, b)
	}
	return row
}

// focus is the column by which a lane is lined up with the others.
func focus(row []box) int {
	return max(0, slices.IndexFunc(row, func(b box) bool { return b.stop != nil && b.stop.Focus }))
}

func find(row []box, id history.ID) int {
	return slices.IndexFunc(row, func(b box) bool { return b.stop != nil && b.stop.Kind == history.Event && b.stop.ID == id })
}

func (d *drawing) parentArrows(row []box) {
	for _, child := range row {
		if child.stop == nil {
			continue
		}
		for _, id := range child.stop.Parents {
			i := find(row, id)
			if i < 0 {
				continue
			}
			parent, class := row[i], "parent"
			if child.stop.Role != inspect.Bystander || parent.stop.Role == inspect.Absent {
				class = "parent bold"
			}
			y, rise := child.Y-halfBox, min(20+max(child.X-parent.X, parent.X-child.X)/6, 76)
			d.Lines = append(d.Lines, shape{Class: class,
				Path: fmt.Sprintf("M%d %dQ%d %d %d %d", parent.X+14, y, (parent.X+child.X)/2, y-rise, child.X-14, y-1)})
		}
	}
}

// sameEvents joins the events of the split across two lanes. Joining every event made a thicket.
func (d *drawing) sameEvents(upper, lower []box) {
	for _, from := range upper {
		for _, to := range lower {
			if !from.plays() || !to.plays() || from.stop.ID != to.stop.ID {
				continue
			}
			class := "same culprit"
			if to.stop.Role == inspect.Other {
				class = "same other"
			}
			d.Lines = append(d.Lines, shape{Class: class, Path: fmt.Sprintf("M%d %dL%d %d", from.X, from.Y+halfBox, to.X, to.Y-halfBox)})
		}
	}
}

func (b box) plays() bool {
	return b.stop != nil && b.stop.Kind == history.Event && (b.stop.Role != inspect.Bystander || b.stop.Focus)
}

// pastMatch counts a check or a restore that showed the split, although it adds no event to the matching cut.
func (b box) pastMatch() bool {
	if b.stop == nil {
		return false
	}
	showsSplit := b.stop.Kind != history.Event && b.stop.Focus && b.stop.Role != inspect.Bystander
	return !b.stop.Matched || showsSplit
}

// cut draws a line through the lanes, just before each one's first event outside the matching cut.
func (d *drawing) cut(rows [][]box) {
	var points []string
	for i, row := range rows {
		if len(row) == 0 {
			continue
		}
		x, y := row[len(row)-1].X+columnWidth/2, row[0].Y
		if j := slices.IndexFunc(row, box.pastMatch); j >= 0 {
			x = row[j].X - columnWidth/2
		}
		top := y - halfBox - 12
		if i == 0 {
			top = 26
			d.Labels = append(d.Labels, shape{Class: "cut", X: max(x, 64), Y: 18, Text: "last matching cut"})
		}
		points = append(points, fmt.Sprintf("%d %d %d %d", x, top, x, y+halfBox+12))
	}
	d.Lines = append(d.Lines, shape{Class: "cut", Path: "M" + strings.Join(points, " ")})
}

func stopName(r *history.Record) string {
	switch r.Kind {
	case history.Restore:
		return "restore"
	case history.Check:
		return "check"
	default:
		return shorten(r.ID.String(), 8)
	}
}

func stopTitle(r *history.Record, masked bool) string {
	if r.Kind != history.Event {
		return fmt.Sprintf("%s at position %d\nstate hash %s", stopName(r), r.Pos, r.Extra.State)
	}
	title := fmt.Sprintf("%s at position %d\nparents: %s", eventName(&r.ID), r.Pos, EventNames(r.Parents))
	if masked {
		return title
	}
	return title + "\n" + Value(r.Payload, 300)
}

// EventNames is Names for events.
func EventNames(ids []history.ID) string {
	if len(ids) == 0 {
		return "none"
	}
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = id.String()
	}
	return Names(names)
}

// shorten keeps the two ends of a name, where ids differ the most.
func shorten(name string, most int) string {
	letters := []rune(Line(name))
	if len(letters) <= most {
		return string(letters)
	}
	head := most / 4
	return string(letters[:head]) + "…" + string(letters[len(letters)-(most-head-1):])
}
