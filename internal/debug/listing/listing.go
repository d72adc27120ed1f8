package listing

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/analysis"
	"example.com/splitpoint/internal/debug/culprit"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/pass"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/format/source"
)

const (
	// ListedSplits is the most that are listed of one room: its earliest, its newest, and others that last.
	ListedSplits = 64
	// Every query reads the book, so a listed split has only so many keys, and names of so many bytes.
	listedKeys, listedNameBytes = 64, 256
)

// Listing is what the sweeper has to say of a room.
type Listing struct {
	Splits       []*report.Culprit `json:",omitempty"` // the first split of each of the room's incidents, the earliest first
	Expected     []Expected        `json:",omitempty"` // which are no part of Splits, nor of any field below
	Unlisted     int               `json:",omitempty"` // the incidents for which Splits has no place
	Lagging      []report.Behind   `json:",omitempty"` // as in Report.Behind
	WrongReducer bool              `json:",omitempty"` // the reducer doesn't reproduce what the replicas agree on, so Splits rests on the records alone
	Unexplained  string            `json:",omitempty"` // says which replicas still differ, where no split can be named for it
	Suspect      *Suspect          `json:",omitempty"` // what may explain that
	Unsettled    []*report.Culprit `json:",omitempty"` // those that were listed, and are now neither proved nor ended
	Withdrawn    []*report.Culprit `json:",omitempty"` // those that were listed: skips whose events have come since, and splits that are now expected
	Crowded      []*report.Culprit `json:",omitempty"` // those that were listed before they had healed, and have made way for others
	// Refuted are the drifts that later records show to have been none, as when the others' checks have the same change. Withdrawn has them too.
	Refuted []*report.Culprit `json:",omitempty"`
	// Uncovered are those of Splits that were their incidents' first only for an expectation. They stay if that is withdrawn.
	Uncovered []*report.Culprit `json:",omitempty"`
	// Apart are the replicas in use that differed when they were last compared. One whose log has ended and expired stays.
	Apart []string `json:",omitempty"`
	// Mended are those of the last listing that had expired before they healed, as they now have.
	Mended []*report.Culprit `json:"-"`
	// Settled says that a split of the last listing can no longer be proved, and that the replicas have since been equal.
	Settled bool `json:"-"`
	// Lacked has, by origin, the newest event that some replica lacks.
	Lacked map[string]uint64 `json:"-"`
}

// Listed is a room's last listing, and what the next one goes on from. Its JSON form is in the room's book, which queries read too.
type Listed struct {
	Listing
	Holes []facts.Hole `json:",omitempty"`
	// HoleDue is from when another listing may have an event that now is only missing, or zero.
	HoleDue time.Time `json:"-"`
	// VouchDue is when to see whether a silent recorder is back, which no feed tells.
	VouchDue time.Time `json:"-"`

	// WriteUps ties Splits to their findings, where named doesn't last.
	WriteUps []uint64 `json:",omitempty"`

	named  map[finding.Identity]*report.Culprit
	called map[finding.Identity]bool // the findings for which the roll has been called

	// Expectations is the digest of those that the listing went by. The maps have what they were seen to explain.
	Expectations uint64 `json:",omitempty"`
	// Masked and Unread are what comparing the records without those paths has found, and where it goes on in each log.
	Masked    *maskedFault           `json:",omitempty"`
	Unread    map[string]history.Pos `json:",omitempty"`
	explained map[finding.Identity]explanation
	confined  map[sighted]bool
}

// IsBlank reports whether there is nothing to show, and no hole to wait for.
func (l *Listed) IsBlank() bool {
	return len(l.Splits)+len(l.Expected)+len(l.Lagging)+len(l.Holes)+len(l.Apart) == 0 && l.Suspect == nil && !l.WrongReducer && l.Unexplained == ""
}

// ReadListed reads the listing in a room's book. One that can't be read is empty.
func ReadListed(stored []byte) (l Listed) {
	if json.Unmarshal(stored, &l) != nil {
		return Listed{}
	}
	return l
}

// lister is the stage that makes one listing of a room, in place of its last.
type lister struct {
	*analysis.Analysis
	Occasion
	listed  *Listed
	excused []*finding.Finding // the splits that expectations explain

	wereUncovered []*report.Culprit // in the last listing

	// These are asked once.
	firstOpen   func() (*finding.Finding, error) // the earliest split that isn't proved to have healed
	allAreHeard func() bool                      // hearsAll
}

// analyzeSoFar ends a copy of a sweeper's pass where it stands.
func analyzeSoFar(in *facts.Input, o Occasion) (*analysis.Analysis, error) {
	ending := o.Pass()
	in.Extent.EndAtLanes(ending.Lanes())
	if o.InBacklog { // what waits would pass for skipped
		ending.Abandon()
	}
	cuts, err := ending.Finish()
	if err != nil {
		return nil, err
	}
	passed := facts.PassResult{Cuts: cuts, Abandoned: o.InBacklog}
	if err := passed.TakeTally(in, in.Book.Head, ending.Tally); err != nil {
		return nil, err
	}
	a, err := analysis.Run(in, passed, nil)
	if err != nil {
		return nil, err
	}
	if changed, err := a.DoubtLinks(); changed || err != nil {
		return nil, cmp.Or(err, pass.ErrWrongGuess)
	}
	return a, nil
}

// Make has the order of a listing's steps.
func Make(in *facts.Input, listed *Listed, o Occasion) error {
	last := listed.Listing
	for _, c := range last.Splits {
		if c.Nondeterministic { // or one listing in thousands would miss that, and blame a replica
			in.Replayer.TakeAsVarying(*c.ID)
		}
	}
	a, err := analyzeSoFar(in, o)
	if err != nil {
		return err
	}
	all, older, err := a.Ranking.SortOut()
	if err != nil {
		return err
	}
	if digest := o.Expected.Digest(); digest != listed.Expectations {
		listed.Expectations, listed.explained, listed.confined = digest, nil, nil
		listed.Masked, listed.Unread = nil, nil
	}
	r := &lister{Analysis: a, Occasion: o, listed: listed, wereUncovered: last.Uncovered}
	if all, err = r.setAsideExpected(all); err != nil {
		return err
	}
	if err := a.Gate.AdmitFirst(all); err != nil {
		return err
	}
	r.allAreHeard = sync.OnceValue(r.hearsAll)
	r.firstOpen = sync.OnceValues(func() (*finding.Finding, error) {
		return a.Ranking.Earliest(slices.DeleteFunc(slices.Clone(all), func(found *finding.Finding) bool { return a.Healer.Healing(found) == report.Healed }))
	})
	current, unheard, err := r.sortOutHoles(all)
	stranger := false
	if err == nil && o.DoubtsReducer {
		stranger, err = r.reducerIsAtFault()
	}
	if err == nil && stranger {
		stranger, err = r.failsUnexpectedly()
	}
	if err == nil {
		err = r.listSplits(slices.Clone(current), append(older, unheard...), stranger)
	}
	if err == nil && r.RestsOnLuck() {
		listed.Listing = last
		return Make(in, listed, o)
	}
	if err == nil && !o.InBacklog && listed.Unexplained != "" {
		listed.Suspect, err = r.chooseSuspect(current, unheard)
	}
	if err == nil {
		err = cmp.Or(r.listExpected(), r.listMasked(), r.listMaskedRecords())
	}
	if err == nil && !o.InBacklog {
		listed.Lagging, listed.Lacked, err = r.Lagging()
	}
	if err == nil {
		r.followUp(last)
		listed.Apart = r.listApart(last.Apart)
	}
	return err
}

// doubtListing returns why a split can be no more than a suspect, or nil.
func (r *lister) doubtListing(found *finding.Finding) (*ruling.Doubt, error) {
	return r.Gate.DoubtLater(found, r.outlastsAllBefore)
}

// outlastsAllBefore reports whether a split may last though all before it have healed, so that a verdict names it too.
func (r *lister) outlastsAllBefore(found *finding.Finding) (bool, error) {
	open, err := r.firstOpen()
	return open == found, err
}

// listSplits leaves out what only a wrong reducer shows before it chooses, since that would crowd out the real splits.
func (r *lister) listSplits(current, unnamed []*finding.Finding, stranger bool) error {
	l, firsts, uncovered := r.listed, map[*finding.Finding]bool{}, map[*finding.Finding]bool{}
	current = slices.DeleteFunc(current, func(found *finding.Finding) bool {
		if found.Kind == judge.Unexplained {
			unnamed = append(unnamed, found)
		}
		restsOnReplay := found.Kind == judge.Misapplied || found.Kind == judge.Order || !found.Witnessed
		needsReducer := restsOnReplay && !found.SameInputs
		return found.Kind == judge.Unexplained || stranger && needsReducer
	})
	named := map[*finding.Finding]bool{}
	for _, found := range current {
		named[found] = true
	}
	for _, incident := range r.Incidents {
		for _, found := range r.firstsOf(incident, named) {
			firsts[found], uncovered[found] = true, uncovered[found] || len(r.expectedBuildsIn(incident)) > 0
		}
	}
	for _, was := range r.wereUncovered {
		if i := slices.IndexFunc(current, concerning(was)); i >= 0 {
			firsts[current[i]], uncovered[current[i]] = true, true
		}
	}
	earliest, err := r.Ranking.EarliestSure(current)
	if err != nil {
		return err
	}
	delete(firsts, earliest)
	chosen := slices.SortedFunc(maps.Keys(firsts), r.compareAges)
	unlisted := max(len(chosen)-(ListedSplits-1), 0)
	chosen = r.thin(chosen, ListedSplits-1)
	if earliest != nil {
		chosen = slices.Insert(chosen, 0, earliest)
	}
	if stranger || l.WrongReducer { // a write-up holds only under the reducer's trial that it had
		l.named, l.WriteUps = nil, nil
	}
	known, stored := l.named, r.storedWriteUps()
	l.Listing, l.named, l.WriteUps = Listing{WrongReducer: stranger, Unlisted: unlisted}, map[finding.Identity]*report.Culprit{}, nil
	for _, found := range chosen {
		named := found.ListedAs()
		if l.named[named] != nil { // as the cause of another incident
			continue
		}
		ruled, err := r.ruleOn(found, cmp.Or(known[named], stored(named)), stranger)
		switch {
		case err != nil:
			return err
		case ruled.Outcome == report.Split:
			c := ruled.Culprit
			again := *c
			again.Healed = r.listedHealing(found, c)
			again.Witnessed = c.Witnessed || found.Named().WitnessedByAny()
			l.Splits, l.named[named] = append(l.Splits, &again), c
			l.WriteUps = append(l.WriteUps, writeUpDigest(named, c))
			if uncovered[found] {
				l.Uncovered = append(l.Uncovered, outlineOf(c))
			}
		case ruled.Reason == source.Reducer && !stranger:
			return r.listSplits(current, unnamed, true)
		default:
			unnamed = append(unnamed, found)
		}
	}
	if err := r.holdListingToLastRecords(); err != nil {
		return err
	}
	if stranger || r.Extent.IsDeserted() || slices.ContainsFunc(l.Splits, func(c *report.Culprit) bool { return c.Healed == report.Unhealed }) {
		return nil
	}
	if !slices.ContainsFunc(l.Splits, func(c *report.Culprit) bool { return c.Healed != report.Healed }) {
		unnamed = slices.Concat(unnamed, r.lastingWithNoRow(current))
	}
	if i := slices.IndexFunc(unnamed, r.provesDifference); i >= 0 {
		l.Unexplained = r.describeDifference(unnamed[i])
		return r.SeekLuckIn(unnamed[i])
	}
	return nil
}

// lastingWithNoRow returns the later splits of incidents that are proved to last. Their first ones' rows may say that they have healed.
func (r *lister) lastingWithNoRow(current []*finding.Finding) []*finding.Finding {
	return slices.DeleteFunc(slices.Clone(current), func(found *finding.Finding) bool {
		return r.Damage.SeemsHealed(found) || r.listed.named[found.ListedAs()] != nil ||
			r.Healer.Healing(found) != report.Unhealed || r.leavesOnlyWhatIsExpected(found.Named())
	})
}

// firstsOf returns an incident's first split that can be named. The judge gives a stretch's drifts and repeats after
// its events' faults, so it adds the oldest of those if that came sooner.
func (r *lister) firstsOf(incident *judge.Incident, named map[*finding.Finding]bool) (firsts []*finding.Finding) {
	for _, s := range incident.Splits {
		switch found := r.BySplit[s]; {
		case !named[found]:
		case len(firsts) == 0:
			firsts = append(firsts, found)
		case (s.Kind == judge.Drift || s.Kind == judge.Duplicate) && r.EventsAt(found.Shown()) < r.EventsAt(firsts[len(firsts)-1].Shown()):
			firsts = append(firsts[:1], found)
		}
	}
	return firsts
}

// ruleOn decides whether a split is listed. Known is its last write-up, or nil. Later records can cast doubt on that too.
func (r *lister) ruleOn(found *finding.Finding, known *report.Culprit, stranger bool) (*report.Report, error) {
	doubt, err := r.doubtListing(found)
	switch {
	case err != nil:
		return nil, err
	case doubt != nil && doubt.Reason == source.Reducer: // it rejects one event, which doesn't make it a stranger
		doubt = ruling.Undecided("%s", doubt.Detail)
	case doubt == nil && (known == nil || !r.stillDescribes(known, found)):
		known, err = r.describeBriefly(found, stranger)
		if err != nil && !errors.As(err, &doubt) {
			return nil, err
		}
	}
	return ruling.Decide(report.Report{}, ruling.Claim{Culprit: known}, doubt), nil
}

// compareAges orders findings by about how many events precede each.
func (r *lister) compareAges(x, y *finding.Finding) int {
	return cmp.Or(cmp.Compare(r.EventsAt(x.Shown()), r.EventsAt(y.Shown())), x.Compare(y.Split))
}

// reducerIsAtFault is for a reducer that has failed on most records. The pass replays only one replica's record of most events,
// and that may be the faulty one. So the reducer is cleared by a trial at two logs' ends, if it is seen to reproduce something.
func (r *lister) reducerIsAtFault() (bool, error) {
	var ends []history.Place
	for _, e := range slices.Concat(r.InUse, r.Extent.Ends) {
		if e.Pos > e.Life.Log.Expired && (len(ends) == 0 || ends[0].Replica != e.Life.Log.Replica) {
			ends = append(ends, e.Place())
		}
	}
	if len(ends) < 2 {
		return true, nil
	}
	reproduced, err := culprit.TryReducer(r.Input, r.Extent.Room, &proof.Claim{At: [2]history.Place(ends)}, true)
	if refused, ok := errors.AsType[*ruling.Doubt](err); ok && refused.Reason == source.Reducer {
		return true, nil
	}
	takesASide := slices.ContainsFunc(r.All, func(found *finding.Finding) bool { return found.Kind == judge.Misapplied && found.SameInputs })
	return reproduced == 0 && !takesASide && !r.Replayer.HasVaried(), err
}

// thin keeps the most findings that fit: half are the newest, and of the others those that last come first.
func (r *lister) thin(byAge []*finding.Finding, most int) []*finding.Finding {
	excess := len(byAge) - most
	if excess <= 0 {
		return byAge
	}
	older := slices.DeleteFunc(slices.Clone(byAge[:len(byAge)-most/2]), func(found *finding.Finding) bool {
		goes := excess > 0 && r.Damage.SeemsHealed(found)
		if goes {
			excess--
		}
		return goes
	})
	return append(older[excess:], byAge[len(byAge)-most/2:]...)
}

// stillDescribes reports whether an earlier write-up of a finding holds. Later records can change whose a drift is, and where.
func (r *lister) stillDescribes(c *report.Culprit, found *finding.Finding) bool {
	if c.Kind != report.Drift {
		return true
	}
	now, claim, err := r.Describer.Describe(found.Named())
	if err == nil {
		now, err = abridge(now)
	}
	if err != nil { // a new write-up meets it again
		return false
	}
	if shown := claim.At[1]; c.Builds[shown.Replica] == nil && r.Describer.BuildAt(shown) != "" { // an event has since followed a restore
		return false
	}
	return now.Replica == c.Replica && slices.Equal(now.Keys, c.Keys) && *now.Between == *c.Between
}

// describeBriefly returns nil for a split that can't be proved.
func (r *lister) describeBriefly(found *finding.Finding, stranger bool) (*report.Culprit, error) {
	describe := r.Describer.Name
	if stranger {
		describe = r.Describer.Dispute
	}
	c, err := describe(found)
	if errors.Is(err, proof.ErrUnproved) {
		return nil, nil // the marks are an earlier reducer's
	} else if err != nil {
		return nil, err
	}
	return abridge(c)
}

// abridge leaves of a culprit what a listing keeps.
func abridge(c *report.Culprit) (*report.Culprit, error) {
	builds := maps.Clone(c.Evidence.Builds)
	for replica, build := range builds {
		builds[replica] = shorten(build)
	}
	c.Evidence, c.Proof = report.Evidence{Pair: c.Evidence.Pair, Builds: builds, Shape: shorten(payloadShapes(c.Evidence))}, nil
	c.Keys = shortenAll(c.Keys[:min(len(c.Keys), listedKeys)])
	c.Paths, c.PathShapes = nil, shortenAll(c.PathShapes)
	for replica, ran := range c.Builds {
		c.Builds[replica] = shortenAll(ran)
	}
	for i := range c.Outcomes {
		c.Outcomes[i].After, c.Outcomes[i].Builds = nil, shortenAll(c.Outcomes[i].Builds)
	}
	// Its text may lie in the blocks that it was read from.
	text, err := json.Marshal(c)
	if err != nil {
		return nil, err
	}
	c = new(report.Culprit)
	return c, json.Unmarshal(text, c)
}

// shorten cuts a long name, and ends it with a digest, so that those which differ still do.
func shorten(name string) string {
	if len(name) <= listedNameBytes {
		return name
	}
	return fmt.Sprintf("%s...%016x", strings.ToValidUTF8(name[:listedNameBytes], ""), xxh3.HashString(name))
}

func shortenAll(names []string) []string {
	names = slices.Clone(names)
	for i := range names {
		names[i] = shorten(names[i])
	}
	return names
}
