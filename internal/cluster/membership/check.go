package membership

import (
	"errors"

	"example.com/splitpoint/internal/cluster"
)

// ErrGivesUpZones reports a change after which "saved" would mean less.
var ErrGivesUpZones = errors.New("rooms would not have homes in three zones, so one zone could save records alone, and lose them")

// check comes before every map that an admin drafts. A healer has only the maps of its permit, which keep every zone.
func (a Admin) check(base, next *cluster.Map) error {
	if err := next.Validate(); err != nil {
		return err
	}
	if next.GivesUpZones(base) && !a.GivesUpZones {
		return ErrGivesUpZones
	}
	return nil
}
