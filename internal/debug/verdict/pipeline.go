package verdict

import (
	"cmp"
	"slices"
)

func (in *inquiry) judgeFully() error {
	in.foreseePlaces()
	stopScout := in.scout()
	found, err := in.findSurely()
	if stopScout(err != nil); err != nil {
		return err
	}
	if err := found.followHeirs(); err != nil {
		return err
	}
	if err := in.decideAcrossSince(found); err != nil {
		return found.leadWithIncident(err)
	}
	if err := in.checkEdges(); err != nil {
		return err
	}
	if in.report.Outcome == Agree {
		if err := cmp.Or(found.checkNamed(), in.confirmAgreement(found), found.checkStarts()); err != nil {
			return err
		}
	}
	if err := found.nameIncident(); err != nil {
		return err
	}
	if in.report.Apart, err = found.apart(); err != nil {
		return err
	}
	found.noteLateParents()
	found.describeCoverage()
	in.report.Behind, err = found.behind()
	in.report.Behind = slices.DeleteFunc(in.report.Behind, func(b Behind) bool { // no message to one that has left is late
		return slices.ContainsFunc(in.extent.logs, func(l *log) bool { return l.Replica == b.Replica && l.sealed() })
	})
	return err
}
