package inspect

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lookup"
	"example.com/splitpoint/internal/debug/timeline"
)

// A page's hash may come back before anyone asks: a resync loads an equal state, or undoes a
// fault that the next event then redoes rightly. So its newest place needn't be the page's.
// This file lists the pairs of places that a page with no time may mean, and choose.go judges them.

// mostPlaces bounds how many places of one hash are kept of a log. The report says where the search then ends.
const mostPlaces = 1 << 12

// place is a sighting, with what says how well it fits a page.
type place struct {
	sighting
	since  history.Pos // from which the log has had the hash, with no restore
	loaded bool        // it came in a snapshot, and not by an event
	events uint64      // a hash of the cut, in which a skipped event counts as applied
}

// pairing is a place of each hash.
type pairing [2]place

// compare puts first what a product is likeliest to have compared: two states with
// the same events, then those that the replicas computed themselves, then the newest.
func (p pairing) compare(q pairing) int {
	return cmp.Or(
		falseFirst(p[0].events != p[1].events, q[0].events != q[1].events),
		falseFirst(p[0].loaded || p[1].loaded, q[0].loaded || q[1].loaded),
		falseFirst(p[0].loaded && p[1].loaded, q[0].loaded && q[1].loaded),
		cmp.Compare(max(p[0].distance, p[1].distance), max(q[0].distance, q[1].distance)),
		cmp.Compare(min(p[0].distance, p[1].distance), min(q[0].distance, q[1].distance)),
	)
}

func falseFirst(x, y bool) int {
	switch {
	case x == y:
		return 0
	case y:
		return -1
	}
	return 1
}

// stays is equal for two pairings between which neither state changes or is loaded.
func (p pairing) stays() [2]history.Place {
	return [2]history.Place{{Replica: p[0].Replica, Pos: p[0].since}, {Replica: p[1].Replica, Pos: p[1].since}}
}

// lookBack seeks the places before the two newest. It doesn't read whole
// logs. It reads each back past the older of those two states, where the other hash would have met it.
type lookBack struct {
	*search
	newest pairing
	time   time.Time // of the older of the two
	size   uint64    // of the smaller of their cuts

	places     [2][]place
	soughtFrom []history.Place // in the logs that weren't read from their start
}

// addChoices tells an alert on the two newest places which pairs its page may mean.
func (s *search) addChoices(a *Alert) error {
	b := &lookBack{search: s}
	if err := b.run(); IsRefusal(err) { // the verdict says what the two lineages lack
		a.SoughtFrom = positionsOf(a.States())
		return nil
	} else if err != nil {
		return err
	}
	a.SoughtFrom = positionsOf(b.soughtFrom)
	for _, p := range b.pairings() {
		a.choices = append(a.choices, s.alert(p[0].sighting, p[1].sighting))
	}
	return nil
}

func (b *lookBack) run() error {
	x, y := b.pair()
	for i, seen := range [2]sighting{x, y} {
		log, err := b.room.Log(seen.Replica)
		if err != nil {
			return err
		}
		progress, err := log.ProgressAt(seen.Pos)
		if err != nil {
			return err
		}
		b.newest[i] = place{sighting: seen, since: seen.Pos, events: eventsOf(progress)}
		if i == 0 || seen.Time.Before(b.time) {
			b.time = seen.Time
		}
		if i == 0 || progress.Cut.Size() < b.size {
			b.size = progress.Cut.Size()
		}
	}
	for i := range b.hashes {
		if err := b.seek(i); err != nil {
			return err
		}
	}
	return nil
}

func eventsOf(progress *history.Progress) uint64 { return xxh3.Hash(progress.Cut.Filled().Bytes()) }

// seek lists the i-th hash's places, with the likeliest first.
func (b *lookBack) seek(i int) error {
	w, newest := b.hashes[i], &b.newest[i]
	var found []place
	for _, log := range b.logs {
		to := log.End
		switch {
		case w.pos != 0 || !w.mayBeOn(log.Replica):
			continue
		case log.Replica == newest.Replica:
			to = newest.Pos
		case log.Unwritten() && log.Time.Before(b.time): // it had left before either state arose
			continue
		case w.notAfter < math.MaxInt64:
			var err error
			if to, err = log.LastBy(time.Unix(0, w.notAfter)); err != nil {
				return err
			}
		}
		places, from, err := b.placesIn(log, w, to)
		if IsRefusal(err) { // what lies outside the two lineages can't refuse a page
			places, from = nil, to
		} else if err != nil {
			return err
		}
		found = append(found, places...)
		if from > log.Expired+1 {
			b.soughtFrom = append(b.soughtFrom, history.Place{Replica: log.Replica, Pos: from})
		}
	}
	if at := slices.IndexFunc(found, func(p place) bool { return p.sighting == newest.sighting }); at >= 0 {
		*newest = found[at]
	} else { // it was given by position, or only a drift gives that hash
		found = append(found, *newest)
	}
	slices.SortFunc(found, func(x, y place) int { return cmp.Or(falseFirst(x.loaded, y.loaded), x.compare(y.sighting)) })
	b.places[i] = found
	return nil
}

// start returns a position that is before both newest states, by its time and by its events, and where the log hadn't the hash.
func (b *lookBack) start(log *timeline.Log, w *wanted, to history.Pos) (history.Pos, error) {
	for reach := history.Pos(history.DefaultInterval); log.Expired+reach < to; reach *= 2 {
		from := to - reach
		if len(log.Lacks(from, from)) > 0 {
			continue
		}
		e, err := log.At(from)
		if err != nil {
			return 0, err
		}
		progress, err := log.ProgressAt(from)
		if err != nil {
			return 0, err
		}
		isEarlier := e.Time <= b.time.UnixNano() && progress.Cut.Size() <= b.size
		mayGoOn := reach < mostPlaces && w.matches(e, &position{progress.State, progress.Blind})
		if isEarlier && !mayGoOn {
			return from, nil
		}
	}
	return log.Expired + 1, nil
}

// placesIn returns a hash's places in a log up to a position, and from where on those are all.
func (b *lookBack) placesIn(log *timeline.Log, w *wanted, to history.Pos) (places []place, from history.Pos, err error) {
	if from, err = b.start(log, w, to); err != nil {
		return nil, 0, err
	}
	var since history.Pos // zero while the log hasn't the hash
	loaded := false
	visit := func(e *timeline.Entry, at *position) error {
		hasHash := w.matches(e, at)
		if !hasHash || e.Kind == history.Restore {
			since = 0
		}
		if since == 0 && e.Kind != history.Check {
			loaded = e.Kind == history.Restore
		}
		if hasHash {
			since = cmp.Or(since, e.Pos)
			places = append(places, place{sighting: b.sighting(w, e), since: since, loaded: loaded})
		}
		if len(places) > mostPlaces {
			from, places = places[0].Pos+1, places[1:]
		}
		return nil
	}
	first := from
	for _, part := range b.mayHold(log, w, first, to) {
		since = 0
		loaded, err = endsInARestore(log, first, part.From-1)
		if err == nil {
			err = walk(log, part.From, part.To, visit)
		}
		if err != nil {
			return nil, 0, err
		}
	}
	return places, from, addEvents(log, places)
}

// mayHold returns the positions of a range that may have a hash. A short range is read sooner than the index is.
func (b *lookBack) mayHold(log *timeline.Log, w *wanted, from, to history.Pos) history.Positions {
	if to <= from+mostPlaces {
		return history.Between(from, to)
	}
	q := lookup.Query{From: from, To: to}
	w.addTo(&q)
	return b.guide.Index(log).Narrow(q)
}

// endsInARestore reports whether the last saved record of a range, checks aside, is one.
func endsInARestore(log *timeline.Log, from, to history.Pos) (bool, error) {
	for _, part := range slices.Backward(log.Saved(from, to)) {
		for e, err := range log.Backward(part.From, part.To) {
			if err != nil || e.Kind != history.Check {
				return err == nil && e.Kind == history.Restore, err
			}
		}
	}
	return false, nil
}

// addEvents fills in the events of a log's places, which are in order.
func addEvents(log *timeline.Log, places []place) (err error) {
	var progress *history.Progress
	for i := range places {
		if i == 0 {
			progress, err = log.ProgressAt(places[i].Pos)
		} else {
			progress, err = log.Advance(progress, places[i].Pos)
		}
		if err != nil {
			return err
		}
		places[i].events = eventsOf(progress)
	}
	return nil
}

// pairings returns the newest pair, and each place with its likeliest partner. If any have the same events, only those count.
func (b *lookBack) pairings() []pairing {
	pairs := b.pairedBy(func(p place) uint64 { return p.events })
	if len(pairs) == 0 {
		pairs = b.pairedBy(func(place) uint64 { return 0 })
	}
	pairs = slices.Insert(pairs, 0, b.newest)
	slices.SortStableFunc(pairs, pairing.compare)
	var distinct []pairing
	seen := map[[2]history.Place]bool{}
	for _, p := range pairs {
		if !seen[p.stays()] {
			seen[p.stays()], distinct = true, append(distinct, p)
		}
	}
	return distinct
}

// pairedBy gives each place the likeliest of the other hash's in its group. A page is about two replicas, if it can be.
func (b *lookBack) pairedBy(group func(place) uint64) (pairs []pairing) {
	oneReplica := b.newest[0].Replica == b.newest[1].Replica
	for i, places := range b.places {
		partners := map[uint64][]place{}
		for _, p := range b.places[1-i] {
			partners[group(p)] = append(partners[group(p)], p)
		}
		for _, p := range places {
			others := partners[group(p)]
			if at := slices.IndexFunc(others, func(q place) bool { return oneReplica || q.Replica != p.Replica }); at >= 0 {
				var pair pairing
				pair[i], pair[1-i] = p, others[at]
				pairs = append(pairs, pair)
			}
		}
	}
	return pairs
}
