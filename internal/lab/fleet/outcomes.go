package fleet

import (
	"slices"
	"time"
)

// Outcome is one graded question or finding, for a caller that has figures of its own.
type Outcome struct {
	Room  string
	Form  string // of a page; otherwise empty
	Young bool   // the page is about a skip whose parent may yet come, so its answer has to wait
	// AwaitedParent is for a skip of any age whose answer did wait. Its records may not prove that it is 10 s old.
	AwaitedParent bool
	AwaitedLoad   bool // it waited for a replica that was between two servers
	Healthy       bool // it asks about a healthy room
	Live          bool // that room is loaded
	Old           bool // the room has a past
	Touched       bool // a sick server held a log or a record of the room

	Grade       Grade
	HasLead     bool // which was the fault, unless the grade is Wrong
	Asked       time.Time
	Took        time.Duration
	ToFirstWord time.Duration            // until a split was printed, though the question went on
	Spent       map[string]time.Duration // Took, by what --timing says that it went on
	Timing      []string                 // all that it says
}

// Listing is how long a fault took to show in `splits`, or had not shown when the sweepers were judged.
type Listing struct {
	Planted time.Time
	Took    time.Duration
	Absent  bool
	InStorm bool
}

// Results waits for the questions that are under way, and returns all grades: summed up, and one by one.
func (f *Fleet) Results() (*Figures, []Outcome) {
	d := f.day
	d.onCall.wait()
	figures := &Figures{Options: d.Options, Load: Load{Registry: d.registry.use()}}
	figures.addAnswers(d.onCall.answers)
	var outcomes []Outcome
	for _, a := range d.onCall.answers {
		o := Outcome{
			Room: a.Room, Old: a.Old, Timing: a.Timing,
			Healthy: a.Topic == healthyLive || a.Topic == healthyClosed, Live: a.Topic == healthyLive, Touched: a.Rooms == touchedRooms,
			Grade: a.Grade, HasLead: a.hasLead, Asked: a.From, Took: a.took(), ToFirstWord: a.toFirstWord(), Spent: a.spent(),
			AwaitedParent: a.AwaitedParent, AwaitedLoad: a.waitedFor("a replica that may be loading"),
		}
		if i := slices.IndexFunc(pageForms, func(f pageForm) bool { return a.Topic == f.topic || a.Topic == f.young }); i >= 0 {
			o.Form, o.Young = pageForms[i].name, a.Topic == pageForms[i].young
		}
		outcomes = append(outcomes, o)
	}
	return figures, outcomes
}

// Listings has one for each fault of the day, but for those in rooms that a sick server held meanwhile. Call it right after JudgeSweepers.
func (f *Fleet) Listings() (all []Listing) {
	f.day.eachFault(func(t *truth) {
		first, found := f.day.firstListed.Load(t.Fault)
		meanwhile := period{t.Fault.Planted, time.Now()}
		if found {
			meanwhile.To = first.(post).at
		}
		if !t.Fault.InPast && !t.touched(meanwhile) && !t.Fault.wasOnlyLate(meanwhile.To) {
			all = append(all, Listing{Planted: meanwhile.From, Took: meanwhile.To.Sub(meanwhile.From), Absent: !found, InStorm: t.Fault.InStorm})
		}
	})
	return all
}
