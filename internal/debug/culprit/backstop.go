package culprit

import (
	"example.com/splitpoint/internal/debug/backstop"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/ruling"
)

// holdToOwnRecords takes a replica's name off a drift, and refuses a skip, if it may only have loaded that.
func (d *Describer) holdToOwnRecords(c *report.Culprit) error {
	log, err := d.Extent.Log(c.Replica)
	switch {
	case err != nil: // it names nobody
		return nil //nolint:nilerr // no log has that name
	case c.Kind == report.Drift && c.Cause != report.ByOwnHash:
		loaded, err := backstop.MayOnlyHaveLoaded(log, c.Between[1], c.Keys, d.MayHoldMore)
		if loaded {
			c.Replica = ""
		}
		return err
	case c.Kind == report.Skipped:
		if opened, err := backstop.OpenedHole(log, *c.ID); opened || err != nil {
			return err
		}
		return ruling.Undecided("only a snapshot that replica %q loaded says that it skipped event %s", c.Replica, c.ID).WithSuspect(c)
	}
	return nil
}
