package verdict

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
)

// standIn keeps a state in use that goes on under another name, if that is past the range or isn't compared.
// The members lines say only that the old name has gone.
func (x *extent) standIn() {
	for _, e := range x.ends {
		if l := e.life.Log; !e.inUse && !e.continued && e.pos == l.End && slices.Contains(x.replicas, l.Replica) {
			e.inUse = x.goesOnUnseen(e.life)
		}
	}
	// A replica that begins past the range is compared by the lineage that it loaded.
	for _, l := range x.logs {
		lives := x.Of(l.Replica)
		if len(lives) == 0 || slices.ContainsFunc(lives, func(life *lineage.Life) bool { return life.Compared }) {
			continue
		}
		life := lives[0].Source
		if w := x.Room.Window; life == nil && w != nil && len(w.Sources[l.Replica]) > 0 {
			life = x.At(w.Sources[l.Replica][0])
		}
		for life != nil && !life.Compared {
			life = life.Source
		}
		for _, e := range x.ends {
			e.inUse = e.inUse || e.life == life && !slices.Contains(x.replicas, life.Begins.Replica)
		}
	}
}

// goesOnUnseen reports whether the last state of a log is loaded, and only by lives that the query doesn't read.
func (x *extent) goesOnUnseen(life *lineage.Life) (unseen bool) {
	for _, next := range life.Copies {
		if next.From.Pos == life.End || life.ReachedAt == life.End && next.Size >= life.Reach {
			if next.Needed {
				return false
			}
			unseen = true
		}
	}
	w := x.Room.Window
	if unseen || w == nil {
		return unseen
	}
	for _, sources := range w.Sources {
		unseen = unseen || slices.Contains(sources, history.Place{Replica: life.Begins.Replica, Pos: life.End})
	}
	return unseen || w.Continued[life.Begins.Replica] != ""
}
