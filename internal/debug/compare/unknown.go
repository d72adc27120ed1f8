package compare

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
)

var errUnknown = errors.New("can't be compared")

// Why a record can't be, beside replay.ErrLacksKey.
var (
	errNoSnapshot  = errors.New("no replay from a saved snapshot leads to the whole state there")
	errGuessed     = errors.New("the reducer only guesses at its outcome, or that goes by the order of fields")
	errMayBeRepeat = errors.New("the replica ignored its event, and may have had that before")
)

// unknown is a record whose replay proves nothing.
type unknown struct {
	id  history.ID
	at  history.Place
	why error
}

// stream is one origin's events in a log, between two restores. A later record of it descends from all that an earlier one does.
type stream struct {
	replica, origin string
	restores        int // before it
}

// unknowns has the first of each stream. The zero value is ready, and safe for concurrent use.
type unknowns struct {
	mu    sync.Mutex
	first map[stream]unknown
}

func (u *unknowns) add(e *timeline.Entry, why error) {
	found := unknown{ownID(e.ID), history.Place{Replica: e.Log.Replica, Pos: e.Pos}, why}
	restores, _ := slices.BinarySearch(e.Log.Restores, e.Pos)
	in := stream{found.at.Replica, found.id.Origin, restores}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.first == nil {
		u.first = map[stream]unknown{}
	}
	if known, is := u.first[in]; !is || found.at.Pos < known.at.Pos {
		u.first[in] = found
	}
}

func (u *unknowns) inOrder() []unknown {
	return slices.SortedFunc(maps.Values(u.first), func(x, y unknown) int { return judge.ComparePlaces(x.at, y.at) })
}

// firstBeside returns the refusal for the first that may hide a difference, other than one that follows those which were found.
func (u *unknowns) firstBeside(room *timeline.Room, found *differences, earliest *difference) error {
	bounds, err := scope.New(room, scope.Query{})
	if err != nil {
		return err
	}
	for _, next := range u.inOrder() {
		if found.hasEarlier(next.id) {
			continue
		} else if earliest != nil {
			had, err := reach(bounds, next.at)
			if err != nil {
				return err
			} else if had.Has(room.Origins.Dot(earliest.id)) {
				continue
			}
		}
		return fmt.Errorf("position %d of replica %q %w: %w", next.at.Pos, next.at.Replica, errUnknown, next.why)
	}
	return nil
}
