package inspect

import (
	"errors"
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// Scene is the few records around a culprit, on each replica that got that far.
type Scene struct {
	Lanes []Lane
	Match *Point // the last cut before the culprit, if the lanes' states are equal there
}

// Lane is one replica's part of a scene.
type Lane struct {
	Replica string
	Stops   []Stop // in order, with jumps
}

// Stop is a record in a lane.
type Stop struct {
	*history.Record
	Role    Role
	Focus   bool // it stands for the same moment as the other lanes' Focus
	Matched bool // it is in the scene's matching cut
}

// Role is a record's part in a split.
type Role string

// The roles.
const (
	Bystander Role = ""
	Culprit   Role = "culprit" // the culprit event, where it did no harm
	Wrong     Role = "wrong"   // where a replica went wrong
	Other     Role = "other"   // the other event of an order split, or the last before a drift
	Absent    Role = "absent"  // a skipped event, at the position of its first descendant
)

// cast is the positions that matter on one replica.
type cast struct {
	log   *timeline.Log
	roles map[history.Pos]Role
	focus history.Pos
	sound history.Pos // the split shows nowhere up to here
}

// Stage finds the scene of a culprit.
func Stage(logs []*timeline.Log, c *verdict.Culprit, r *replay.Replayer) (*Scene, error) {
	casts, err := castAll(logs, c)
	if err != nil || len(casts) == 0 {
		return nil, err
	}
	var cut *history.Cut
	logs, ends := nil, []history.Pos(nil)
	for _, cast := range casts {
		progress, err := cast.log.ProgressAt(cast.sound)
		if err != nil {
			return nil, err
		}
		if cut == nil {
			cut = progress.Cut
		}
		cut, logs, ends = cut.Intersect(progress.Cut), append(logs, cast.log), append(ends, cast.sound)
	}
	scene := &Scene{}
	points, err := bringAll(logs, ends, cut, r)
	switch {
	case err == nil && !slices.ContainsFunc(points, func(p *Point) bool { return !p.Sure || p.Hash != points[0].Hash }):
		scene.Match = points[0]
	case err != nil && !errors.As(err, new(unreachableError)) && !errors.As(err, new(*source.MissingError)):
		return nil, err
	}
	for i, cast := range casts {
		var edge history.Pos
		if scene.Match != nil {
			outside, found, err := points[i].life.FirstOutside(cut, cast.sound)
			if err != nil {
				return nil, err
			}
			if edge = cast.sound + 1; found {
				edge = outside
			}
		}
		lane, err := cast.lane(c, edge)
		if err != nil {
			return nil, err
		}
		for j := range lane.Stops {
			stop := &lane.Stops[j]
			inCut := stop.Kind == history.Event && stop.Pos <= cast.sound && cut.Has(cut.Origins().Dot(stop.ID))
			stop.Matched = scene.Match != nil && stop.Role != Absent && (inCut || stop.Pos < edge)
		}
		scene.Lanes = append(scene.Lanes, lane)
	}
	return scene, nil
}

// Landmarks lists, for each replica that got as far as a culprit, the positions that matter to it.
func Landmarks(logs []*timeline.Log, c *verdict.Culprit) (map[string][]history.Pos, error) {
	casts, err := castAll(logs, c)
	landmarks := map[string][]history.Pos{}
	for _, cast := range casts {
		landmarks[cast.log.Replica] = slices.Sorted(maps.Keys(cast.roles))
	}
	return landmarks, err
}

func castAll(logs []*timeline.Log, c *verdict.Culprit) (casts []cast, err error) {
	// A drift has no event, so the other replicas are shown at the one that found it.
	id := c.ID
	for _, log := range logs {
		if c.Between != nil && log.Replica == c.Replica {
			e, err := log.At(c.Between[1])
			if err != nil {
				return nil, err
			}
			if e.Kind == history.Event {
				id = &e.ID
			}
		}
	}
	for _, log := range logs {
		k, err := castOne(log, c, id)
		if err != nil {
			return nil, err
		}
		if k.focus != 0 {
			casts = append(casts, k)
		}
	}
	return casts, nil
}

func castOne(log *timeline.Log, c *verdict.Culprit, id *history.ID) (cast, error) {
	k := cast{log: log, roles: map[history.Pos]Role{}, focus: c.Positions[log.Replica]}
	atFault := log.Replica == c.Replica
	skipper := atFault && c.Kind == verdict.Skipped
	if (k.focus == 0 || skipper) && id != nil {
		k.focus = 0
		for _, life := range log.Lives(log.End) {
			pos, found, err := life.Locate(*id, c.Positions[c.Evidence.Pair[0]], skipper)
			if err != nil {
				return k, err
			}
			if found && pos > life.Base {
				k.focus = pos
				break
			}
		}
	}
	if k.focus == 0 {
		return k, nil
	}
	k.sound = k.focus - 1
	switch {
	case skipper:
		k.roles[k.focus] = Absent
	case c.Kind == verdict.Drift && !atFault:
		k.roles[k.focus] = Bystander
	case atFault:
		k.roles[k.focus] = Wrong
	default:
		k.roles[k.focus] = Culprit
	}
	if with := c.WithPositions[log.Replica]; with != 0 {
		k.roles[with], k.focus = Other, min(with, k.focus)
		k.sound = k.focus - 1
	}
	if atFault && c.Original != 0 {
		k.roles[c.Original], k.focus = Culprit, c.Original
	} else if c.Kind == verdict.Duplicate {
		k.sound = lifeAround(log, k.focus).End
	}
	if atFault && c.Between != nil {
		if k.sound = c.Between[0]; k.sound > 0 {
			k.roles[k.sound] = Other
		}
	}
	return k, nil
}

// lane reads the records near each role, and those on either side of edge.
func (k cast) lane(c *verdict.Culprit, edge history.Pos) (Lane, error) {
	shown := map[history.Pos]bool{}
	show := func(pos, before, after history.Pos) {
		for p := pos - min(before, pos); p <= min(pos+after, k.log.End); p++ {
			if p > 0 && len(k.log.Lacks(p, p)) == 0 {
				shown[p] = true
			}
		}
	}
	for pos := range k.roles {
		if len(k.roles) == 1 {
			show(pos, 4, 3)
		} else {
			show(pos, 2, 2)
		}
	}
	if edge > 0 {
		show(edge, 2, 0)
	}
	for pos := range maps.Clone(shown) {
		if shown[pos+2] { // a mark for one record left out would take as much room as the record
			show(pos+1, 0, 0)
		}
	}
	lane := Lane{Replica: k.log.Replica}
	for _, pos := range slices.Sorted(maps.Keys(shown)) {
		e, err := k.log.At(pos)
		if err != nil {
			return lane, err
		}
		stop := Stop{Record: e.Record, Role: k.roles[pos], Focus: pos == k.focus}
		if stop.Role == Absent {
			lane.Stops = append(lane.Stops, Stop{Record: &history.Record{Pos: pos, ID: *c.ID}, Role: Absent, Focus: true})
			stop.Role, stop.Focus = Bystander, false
		}
		lane.Stops = append(lane.Stops, stop)
	}
	return lane, nil
}
