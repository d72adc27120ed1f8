package fleet

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"time"

	"example.com/splitpoint/internal/lab/bench"
)

// Rooms is a class of rooms, whose figures are kept apart.
type Rooms string

const (
	guideRooms   Rooms = "guide"   // they follow the guide, and no sick server holds anything of theirs
	otherRooms   Rooms = "other"   // the same, but they give no provenance
	touchedRooms Rooms = "touched" // a sick server holds a log or a record
)

var allRooms = []Rooms{guideRooms, otherRooms, touchedRooms}

func roomsOf(t *truth, p period) Rooms {
	switch {
	case t.touched(p):
		return touchedRooms
	case t.FollowsGuide:
		return guideRooms
	default:
		return otherRooms
	}
}

// Figures are a day's results.
type Figures struct {
	Options Options       `json:"options"`
	Load    Load          `json:"load"`
	Targets []Target      `json:"targets"`
	Rows    []Row         `json:"rows"`
	Misses  []Miss        `json:"misses"`
	Wrongs  []WrongAnswer `json:"wrong,omitempty"`
	Slowest []Slow        `json:"slowest"`
	Leads   int           `json:"leads"` // that were checked

	ReadBack bench.ReadBack `json:"read_back,omitzero"`
}

// Load is what the fleet did during the day, and what that cost.
type Load struct {
	Seconds    float64            `json:"seconds"`
	Records    int64              `json:"records"`
	Loads      int64              `json:"loads"`         // of replicas
	Starts     int                `json:"server_starts"` // the first ones included
	Sicknesses map[ailment]int    `json:"sicknesses"`
	Cores      map[string]float64 `json:"cores"` // of the processes on this machine, queries aside
	Registry   *RegistryUse       `json:"registry,omitempty"`
}

// Row sums up the answers on one topic in one class of rooms. A post's time runs from its fault.
type Row struct {
	Rooms  Rooms         `json:"rooms"`
	Topic  Topic         `json:"topic"`
	Count  int           `json:"count"`
	Grades map[Grade]int `json:"grades"`
	P50    float64       `json:"p50_ms"`
	P99    float64       `json:"p99_ms"`
	Max    float64       `json:"max_ms"`
}

// Miss counts the answers that missed for one reason, in the same words but for names and numbers.
type Miss struct {
	Rooms   Rooms         `json:"rooms"`
	Grade   Grade         `json:"grade"`
	Reason  string        `json:"reason,omitempty"`
	Count   int           `json:"count"`
	Topics  map[Topic]int `json:"topics"`
	Room    string        `json:"room"` // of the example
	Example string        `json:"example"`
}

// WrongAnswer is one that was graded so, with all that it said.
type WrongAnswer struct {
	Room   string          `json:"room"`
	Topic  Topic           `json:"topic"`
	Args   []string        `json:"args,omitempty"`
	Why    string          `json:"why"`
	Said   json.RawMessage `json:"said,omitempty"`
	KeptIn string          `json:"kept_in,omitempty"` // the file that has the truth too, beside the room's export
}

// Slow is a right answer that took longer than its goal.
type Slow struct {
	Room   string   `json:"room"`
	Topic  Topic    `json:"topic"`
	Took   float64  `json:"ms"`
	Timing []string `json:"timing"`
}

// Target is a figure that the project has a goal for.
type Target struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	Goal  float64 `json:"goal"`
	Unit  string  `json:"unit"`
	Of    int     `json:"of"` // answers
	Met   bool    `json:"met"`
}

func newLoad(elapsed time.Duration, records, loads int64, used bench.Reading) Load {
	l := Load{Seconds: elapsed.Seconds(), Records: records, Loads: loads, Sicknesses: map[ailment]int{}, Cores: map[string]float64{}}
	for name, usage := range map[string]bench.Usage{"nodes": used.Nodes, "sweepers": used.Sweepers, "fleet": used.Senders} {
		if usage.Processes > 0 {
			l.Cores[name] = usage.CPU.Seconds() / l.Seconds
		}
	}
	return l
}

func (l *Load) countServers(started []*server) {
	l.Starts = len(started)
	for _, s := range started {
		for _, sick := range s.chart.all() {
			l.Sicknesses[sick.Ailment]++
		}
	}
}

// Err says whether anything was wrong, or failed. A target that is missed is no error.
func (f *Figures) Err() error {
	var wrong, failed int
	for _, row := range f.Rows {
		wrong, failed = wrong+row.Grades[Wrong], failed+row.Grades[Failed]+row.Grades[Unanswered]
	}
	if wrong+failed > 0 {
		return fmt.Errorf("%d answers or posts were wrong, and %d questions got an error", wrong, failed)
	}
	return f.ReadBack.Err()
}

// answers is a selection of them.
type answers []*answer

func (all answers) where(keep func(*answer) bool) answers {
	return slices.DeleteFunc(slices.Clone(all), func(a *answer) bool { return !keep(a) })
}

func (all answers) in(rooms ...Rooms) answers {
	return all.where(func(a *answer) bool { return slices.Contains(rooms, a.Rooms) })
}

func (all answers) on(topics ...Topic) answers {
	return all.where(func(a *answer) bool { return slices.Contains(topics, a.Topic) })
}

func (all answers) graded(grade Grade) answers {
	return all.where(func(a *answer) bool { return a.Grade == grade })
}

// milliseconds spreads the times of all the answers that have one, misses included.
func (all answers) milliseconds() bench.Spread[float64] {
	var times []float64
	for _, a := range all {
		if a.Topic != listed && a.Reason != absent {
			times = append(times, milliseconds(a.took()))
		}
	}
	return bench.SpreadOf(times)
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1e3 }

func (f *Figures) addAnswers(all answers) {
	f.Leads = len(all.where(func(a *answer) bool { return a.hasLead }))
	for _, rooms := range allRooms {
		for _, topic := range topics {
			f.addRow(rooms, topic, all.in(rooms).on(topic))
		}
		f.addMisses(all.in(rooms))
	}
	for _, a := range all.graded(Wrong) {
		f.Wrongs = append(f.Wrongs, WrongAnswer{Room: a.Room, Topic: a.Topic, Args: a.Args, Why: a.Why, Said: a.Said, KeptIn: a.keptIn})
	}
	f.addSlowest(all)
	f.addTargets(all)
}

func (f *Figures) addSlowest(all answers) {
	const most = 5
	slow := all.graded(Right).where((*answer).slow)
	slices.SortStableFunc(slow, func(a, b *answer) int { return cmp.Compare(b.took(), a.took()) })
	for _, a := range slow[:min(len(slow), most)] {
		f.Slowest = append(f.Slowest, Slow{Room: a.Room, Topic: a.Topic, Took: milliseconds(a.took()), Timing: a.Timing})
	}
}

func (f *Figures) addRow(rooms Rooms, topic Topic, some answers) {
	if len(some) == 0 {
		return
	}
	times := some.milliseconds()
	row := Row{Rooms: rooms, Topic: topic, Count: len(some), Grades: map[Grade]int{}, P50: times.P50, P99: times.P99, Max: times.Max}
	for _, a := range some {
		row.Grades[a.Grade]++
	}
	f.Rows = append(f.Rows, row)
}

// particulars matches the words that differ between misses of one cause: asides, replicas' names, and any with a digit.
var particulars = regexp.MustCompile(`\(.*?\)|([^\s(]*(\d|replica-)\S*( and | )?)+`)

func (f *Figures) addMisses(some answers) {
	var misses []Miss
	places := map[[3]string]int{}
	for _, a := range some.where(func(a *answer) bool { return a.Grade != Right }) {
		cause := [3]string{string(a.Grade), a.Reason, particulars.ReplaceAllString(a.Why, "")}
		if a.Rooms == touchedRooms && a.Grade == Refused {
			cause[2] = "" // these are expected, and their reason says enough
		}
		if _, known := places[cause]; !known {
			places[cause] = len(misses)
			misses = append(misses, Miss{Rooms: a.Rooms, Grade: a.Grade, Reason: a.Reason, Topics: map[Topic]int{}, Room: a.Room, Example: a.Why})
		}
		miss := &misses[places[cause]]
		miss.Count++
		miss.Topics[a.Topic]++
	}
	slices.SortStableFunc(misses, func(a, b Miss) int { return cmp.Compare(b.Count, a.Count) })
	f.Misses = append(f.Misses, misses...)
}

func (f *Figures) addTargets(all answers) {
	atMost := func(name string, of answers, value, goal float64, unit string) {
		f.Targets = append(f.Targets, Target{Name: name, Value: value, Goal: goal, Unit: unit, Of: len(of), Met: len(of) > 0 && value <= goal})
	}
	shareRight := func(name string, of answers, goal float64) {
		share := 100 * float64(len(of.graded(Right))) / float64(max(len(of), 1))
		f.Targets = append(f.Targets, Target{Name: name, Value: share, Goal: goal, Unit: "%", Of: len(of), Met: share >= goal})
	}
	findings := all.on(posted, listed)
	asked := all.where(func(a *answer) bool { return a.Args != nil })
	pages, healthy := all.on(pageWithHashes, pageLive, pageWithout).in(guideRooms, otherRooms), all.on(healthyLive, healthyClosed)
	live, refusals := all.on(healthyLive).in(guideRooms, otherRooms).graded(Right), asked.graded(Refused)

	atMost("wrong answers and leads", asked, float64(len(asked.graded(Wrong))), 0, "")
	atMost("errors", asked, float64(len(asked.graded(Failed))+len(asked.graded(Unanswered))), 0, "")
	atMost("false posts and listed splits", findings, float64(len(findings.graded(Wrong))), 0, "")
	shareRight("pages right, guide", pages.in(guideRooms), 99.5)
	shareRight("pages right, other", pages.in(otherRooms), 95)
	shareRight("healthy rooms agree, guide", healthy.in(guideRooms), 99)
	shareRight("healthy rooms agree, other", healthy.in(otherRooms), 95)
	atMost("p99 to a page's answer", pages, pages.milliseconds().P99, milliseconds(pageGoal), "ms")
	if prompt := pages.where(func(a *answer) bool { return !a.AwaitedParent }); len(prompt) < len(pages) {
		atMost("  less waits for a skip", prompt, prompt.milliseconds().P99, milliseconds(pageGoal), "ms")
	}
	if waited := asked.in(guideRooms, otherRooms).where(func(a *answer) bool { return a.AwaitedParent }); len(waited) > 0 {
		var times []float64
		for _, a := range waited {
			times = append(times, milliseconds(a.toFirstWord()))
		}
		atMost("p99 to a skip's first word", waited, bench.SpreadOf(times).P99, milliseconds(liveGoal), "ms")
	}
	atMost("p99 to agree at a live end", live, live.milliseconds().P99, milliseconds(liveGoal), "ms")
	atMost("longest refusal, in any room", refusals, refusals.milliseconds().Max, 11_000, "ms")
}
