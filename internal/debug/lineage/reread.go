package lineage

import "example.com/splitpoint/history"

// A stored link must be the one that the records would give now, or an answer would depend on when the sweeper came by.
// A life's records through its first event say how it began. So a link that was made before that is made anew with each of them.

// noteRereading sets Rereads.
func (life *Life) noteRereading() error {
	for e, err := range life.Log.Scan(life.Base+1, life.End) {
		if err != nil || e.Kind == history.Event {
			return err
		}
	}
	life.Rereads = life.End + 1
	return nil
}

// outgrows reports whether the life has a record that its stored link has waited for.
func (life *Life) outgrows(stored *Link) bool {
	return stored != nil && stored.Rereads != 0 && life.End >= stored.Rereads
}

// keepVersion spares the passes that rest on a stored link, if that was made anew and came out the same.
func (life *Life) keepVersion(stored *Link) {
	if life.outgrows(stored) && stored.Awaits == life.Awaits && stored.From == life.From && stored.Attached == life.Attached {
		life.Version = stored.Version
	}
}
