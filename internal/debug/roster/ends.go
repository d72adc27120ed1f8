package roster

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/format/source"
)

// End is the last state of a compared lineage.
type End struct {
	Life *lineage.Life
	Pos  history.Pos
	// InUse says that a verdict counts the state as one that some replica holds. Standing says how sure that is.
	InUse bool
	// Continued says that a restore which the question reads goes on from it.
	Continued bool
}

// Place is the state's record.
func (e End) Place() history.Place { return e.Life.Place(e.Pos) }

// Replica is the one whose log has that record.
func (e End) Replica() string { return e.Life.Log.Replica }

// endsItsLog reports whether no record of its log follows the state.
func (e End) endsItsLog() bool { return e.Pos >= e.Life.Log.End }

// Standing is whether any replica is left in a lineage's last state.
type Standing uint8

const (
	// Left: none is. The replica has gone, or has loaded another state. Roster.Heirs says who may have taken this one.
	Left Standing = iota
	// Unknown: its log has ended, and it counts as in use only because nothing shows that it has left.
	// Its heir may be one that isn't compared, or that is linked to another source.
	Unknown
	// Stays: its log goes on, or the room's lists keep it, or it is in use though another has loaded its state.
	Stays
)

// Standing returns that of a lineage's last state.
func (r *Roster) Standing(e End) Standing {
	switch {
	case !e.InUse:
		return Left
	case e.Continued || !e.Life.Log.Ended() || slices.Contains(r.x.Room.Members, e.Replica()):
		return Stays
	}
	return Unknown
}

// EndAt returns the End of a compared log's life, for a range that ends at some position of it. Only the log's last
// compared life can be in use. It is if the log is open and its own writer vouches for it, or if the others' latest
// lists have its replica. With no lists it is, unless a restore continues from the log's last record.
//
// The forest must know which lives the question needs. Under --until the ends then go through AtBound.
func (r *Roster) EndAt(life *lineage.Life, pos history.Pos, isLast bool) (End, error) {
	l, e := life.Log, End{Life: life, Pos: pos}
	all, err := r.lists()
	if err != nil {
		return e, err
	}
	e.Continued = r.isContinued(e)
	// The vouch for an inherited log is only that of the recorder which sent its dead writer's spool.
	isOpen := l.Tail == source.Live || l.Tail == source.Excerpt
	switch word := all.of(l, r.x.Stop(l)); {
	case !isLast:
	case word != unsaid && (l.Inherited || !isOpen):
		e.InUse = word == listed
	default:
		e.InUse = isOpen || !e.Continued || !e.endsItsLog()
	}
	return e, nil
}

func (r *Roster) isContinued(e End) bool {
	takesOver := func(next *lineage.Life) bool { return next.Needed && next.TakesOver() }
	if e.Pos == e.Life.End && slices.ContainsFunc(e.Life.Copies, takesOver) {
		return true
	}
	w := r.x.Room.Window // an export names the heirs whose restores it leaves out
	return w != nil && e.Pos == e.Life.Log.End && w.Continued[e.Replica()] != "" && r.x.Compares(w.Continued[e.Replica()])
}

// MayStayPastItsSnapshot reports whether a replica counts as gone only since a restore took its last state, though it checked
// that again afterwards. One that closes does so, and so does one that stays and is idle.
func (r *Roster) MayStayPastItsSnapshot(e End) bool {
	takesLastRecord := func(next *lineage.Life) bool { return next.From == e.Place() }
	if e.InUse || !e.Continued || !e.endsItsLog() || len(e.Life.Copies) == 0 || slices.ContainsFunc(e.Life.Copies, takesLastRecord) {
		return false
	}
	all, err := r.lists()
	return err != nil || all.of(e.Life.Log, r.x.Stop(e.Life.Log)) == unsaid // nothing unread shows that it has left
}

// MayStayBesideItsTwin reports whether a replica counts as gone only since another log has restored the very snapshot that its own ends with,
// and neither names a source. Both may have had that state before capture began.
func (r *Roster) MayStayBesideItsTwin(e End) bool {
	isAMove := func(next *lineage.Life) bool { return next.TakesOver() && !next.TwinsItsSource() }
	if e.InUse || !e.Continued || !e.endsItsLog() || e.Life.Base != 1 || len(e.Life.Copies) == 0 || slices.ContainsFunc(e.Life.Copies, isAMove) {
		return false
	}
	all, err := r.lists()
	return err != nil || all.of(e.Life.Log, r.x.Stop(e.Life.Log)) == unsaid // nothing unread shows that it has left
}
