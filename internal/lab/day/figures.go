package day

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/lab/bench"
	"example.com/splitpoint/internal/lab/fleet"
	"example.com/splitpoint/internal/lab/sampler"
)

// Figures are a day's results.
type Figures struct {
	Options Options `json:"options"`
	Layout  Layout  `json:"layout"`
	Fleet   Fleet   `json:"fleet"`

	// Held says that capture never lagged more than it may, nothing was wrong or failed, and all was read back.
	Held    bool     `json:"held"`
	Targets []Target `json:"targets"`
	// Limits are the signs that the senders or the machine, and not the cluster, set the figures.
	Limits   []string `json:"limits"`
	Troubles []string `json:"troubles"` // crashes, and whatever cut a part of the run short

	Phases   []*Phase           `json:"phases"`
	Timeline []Moment           `json:"timeline"`
	Work     map[string]float64 `json:"work"` // the nodes' cores by kind, over all phases
	Bytes    Bytes              `json:"bytes"`
	Return   Return             `json:"return,omitzero"`
	Answers  *fleet.Figures     `json:"answers"`
	ReadBack bench.ReadBack     `json:"read_back"`

	Stockouts       int64   `json:"stockouts"`   // times that the packs ran out
	JoinWaitSeconds float64 `json:"join_wait_s"` // see bench.Backdrop.JoinWait
	Drained         bool    `json:"drained"`     // all that was offered was saved within the patience
	PastSwept       bool    `json:"past_swept"`  // before the day
	DrainSeconds    float64 `json:"drain_s"`
	SetUpSeconds    float64 `json:"set_up_s"`
	ReadSeconds     float64 `json:"read_s"`

	outcomes outcomes
	listings []fleet.Listing
	mu       sync.Mutex // guards Troubles
}

// Fleet is how the day was divided.
type Fleet struct {
	RealRooms     int     `json:"real_rooms"`
	RealServers   int     `json:"real_servers"`
	PackedRooms   int     `json:"packed_rooms"`
	PackedServers int     `json:"packed_servers"`
	PackedShare   float64 `json:"packed_share"` // of the records
}

func (p *plan) describe() Fleet {
	f := Fleet{RealRooms: int(p.realRooms), RealServers: p.fleet.Servers, PackedRooms: len(p.backdrop.Rates)}
	if f.PackedRooms > 0 {
		f.PackedServers, f.PackedShare = p.backdrop.Senders, p.packedRecords/(p.packedRecords+p.realRecords)
	}
	return f
}

// Bytes are for one copy of a record, or zero if they are unknown.
type Bytes struct {
	InPacks    float64 `json:"in_packs"`
	InAllCalls float64 `json:"in_all_calls"` // requests and replies
	AtRest     float64 `json:"at_rest"`
	IndexShare float64 `json:"index_share"` // marks and indexes, as a share of the blocks
}

// Target is a figure, and the project's goal for it, if it has one.
type Target struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	Goal  float64 `json:"goal"`
	Unit  string  `json:"unit"`
	Met   bool    `json:"met"`
}

func (f *Figures) noteTrouble(what string, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err != nil {
		f.Troubles = append(f.Troubles, fmt.Sprintf("%s: %v", what, err))
	}
}

// Err says whether an answer was wrong, a record was lost or something failed. A cluster that is only late is no error.
func (f *Figures) Err() error {
	wrong, failed := len(f.outcomes.graded(fleet.Wrong)), len(f.outcomes.graded(fleet.Failed))
	var errs []error
	if wrong+failed > 0 {
		errs = append(errs, fmt.Errorf("%d answers or posts were wrong, and %d questions got an error", wrong, failed))
	}
	if f.ReadBack.Faults > 0 {
		errs = append(errs, f.ReadBack.Err())
	}
	for _, trouble := range f.Troubles {
		errs = append(errs, errors.New(trouble))
	}
	return errors.Join(errs...)
}

// outcomes is a selection of them.
type outcomes []fleet.Outcome

func (all outcomes) where(keep func(fleet.Outcome) bool) outcomes {
	return slices.DeleteFunc(slices.Clone(all), func(o fleet.Outcome) bool { return !keep(o) })
}

func (all outcomes) graded(grade fleet.Grade) outcomes {
	return all.where(func(o fleet.Outcome) bool { return o.Grade == grade })
}

// pages are those that nothing excuses: no sick server holds their room, and they are about no skip under 10 s old.
func (all outcomes) pages() outcomes {
	return all.where(func(o fleet.Outcome) bool { return o.Form != "" && !o.Young && !o.Touched })
}

func (all outcomes) times() Times {
	return all.timesBy(func(o fleet.Outcome) time.Duration { return o.Took })
}

func (all outcomes) timesBy(measure func(fleet.Outcome) time.Duration) Times {
	var took []time.Duration
	for _, o := range all {
		took = append(took, measure(o))
	}
	return timesOf(bench.SpreadOf(took))
}

func (all outcomes) percentOf(whole outcomes) float64 {
	return 100 * ratio(float64(len(all)), float64(len(whole)))
}

func ratio(part, whole float64) float64 {
	if whole == 0 {
		return 0
	}
	return part / whole
}

// mean weighs each phase by its length.
func (f *Figures) mean(of func(*Phase) float64) float64 {
	var total, seconds float64
	for _, p := range f.Phases {
		total, seconds = total+of(p)*p.Seconds, seconds+p.Seconds
	}
	return ratio(total, seconds)
}

func (f *Figures) worst(of func(*Phase) float64) (worst float64) {
	for _, p := range f.Phases {
		worst = max(worst, of(p))
	}
	return worst
}

func (f *Figures) longestAck() float64 {
	return f.worst(func(p *Phase) float64 { return max(p.RealAcks.Max, p.PackedAcks.Max) })
}

// kinds sums up the phase's work.
func (p *Phase) kinds() map[string]float64 {
	cores := map[string]float64{}
	for label, some := range p.Work {
		cores[sampler.KindOf(label)] += some
	}
	return cores
}

// conclude works out all that follows from the phases and the grades.
func (f *Figures) conclude() {
	f.Work = map[string]float64{}
	for _, p := range f.Phases {
		for kind := range p.kinds() {
			f.Work[kind] = f.mean(func(p *Phase) float64 { return p.kinds()[kind] })
		}
	}
	if len(f.Phases) > 0 {
		m := f.Phases[0].Metrics
		f.Bytes.InPacks = ratio(m["received_bytes_total{append}"], m["records_total"])
		f.Bytes.InAllCalls = ratio(m["received_bytes_total"]+m["sent_bytes_total"], m["records_total"])
	}
	inTime := f.Drained && f.longestAck() <= float64(protocol.MaxLag.Milliseconds()) && len(f.outcomes.graded(fleet.Unanswered)) == 0
	f.Held = inTime && f.Err() == nil && f.ReadBack.Unread == 0
	f.addCaptureTargets()
	f.addAnswerTargets()
	f.addCostTargets()
	f.addLimits()
}
