package inspect

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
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
func Stage(logs []*timeline.Log, c *report.Culprit, r *replay.Replayer) (*Scene, error) {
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
	forest, err := lineage.Grow(logs[0].Room, nil, 0)
	if err != nil {
		return nil, err
	}
	points, err := bringAll(forest, logs, ends, cut, r, nil) // only equal hashes are used, and they bear each other out
	switch {
	case err == nil && !slices.ContainsFunc(points, func(p *Point) bool { return !p.Sure || p.Hash != points[0].Hash }):
		scene.Match = points[0]
	case err != nil && !errors.As(err, new(unreachableError)) && !errors.As(err, new(*source.MissingError)):
		return nil, err
	}
	for _, cast := range casts {
		var edge history.Pos
		if scene.Match != nil {
			outside, found, err := lifeAround(cast.log, cast.sound).FirstOutside(cut, cast.sound)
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

// Landmarks lists, for each replica of a culprit's scene, the positions that matter to it.
func Landmarks(logs []*timeline.Log, c *report.Culprit) (map[string][]history.Pos, error) {
	casts, err := castAll(logs, c)
	landmarks := map[string][]history.Pos{}
	for _, cast := range casts {
		landmarks[cast.log.Replica] = slices.Sorted(maps.Keys(cast.roles))
	}
	return landmarks, err
}

// mostWitnesses is how many replicas are shown beside those between which a split was proved.
const mostWitnesses = 2

// Parties lists, in order, the replicas that have a part in a split, and a few that applied its event too.
func Parties(c *report.Culprit) []string {
	parties := slices.DeleteFunc([]string{c.Evidence.Pair[0], c.Evidence.Pair[1], c.Replica}, func(name string) bool { return name == "" })
	witnesses := slices.DeleteFunc(slices.Sorted(maps.Keys(c.Positions)), func(name string) bool { return slices.Contains(parties, name) })
	parties = append(parties, witnesses[:min(len(witnesses), mostWitnesses)]...)
	slices.Sort(parties)
	return slices.Compact(parties)
}

// Involved returns the logs of a split's parties. In a small room the other compared replicas are shown too.
func Involved(room *timeline.Room, report *report.Report, c *report.Culprit) []*timeline.Log {
	names := Parties(c)
	if len(report.Replicas) <= 2+mostWitnesses {
		names = append(names, report.Replicas...)
	}
	return slices.DeleteFunc(slices.Clone(room.Logs), func(log *timeline.Log) bool { return !slices.Contains(names, log.Replica) })
}

// Drifter is the replica whose positions a drift's Between gives, whether or not it is to blame.
func Drifter(c *report.Culprit) string {
	for _, replica := range append([]string{c.Replica, c.Evidence.Pair[1], c.Evidence.Pair[0]}, Parties(c)...) {
		if replica != "" && c.Between != nil && (replica == c.Replica || c.Positions[replica] == c.Between[1]) {
			return replica
		}
	}
	return ""
}

func castAll(logs []*timeline.Log, c *report.Culprit) (casts []cast, err error) {
	// A drift has no event, so the other replicas are shown at the one that found it.
	id := c.ID
	for _, log := range logs {
		if log.Replica == Drifter(c) && c.Between[1] > 0 {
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

func castOne(log *timeline.Log, c *report.Culprit, id *history.ID) (cast, error) {
	k := cast{log: log, roles: map[history.Pos]Role{}, focus: c.Positions[log.Replica]}
	atFault := log.Replica == c.Replica
	skipper := atFault && c.Kind == report.Skipped
	if (k.focus == 0 || skipper) && id != nil {
		positions, _, err := locate(log, *id, c.Positions[c.Evidence.Pair[0]], skipper)
		if err != nil {
			return k, err
		}
		k.focus = cmp.Or(positions...)
	}
	if k.focus <= log.Expired { // a sweeper may have seen it there before it expired
		return cast{}, nil
	}
	k.sound = k.focus - 1
	switch {
	case skipper:
		k.roles[k.focus] = Absent
	case c.Kind == report.Drift && !atFault && log.Replica != Drifter(c):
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
	} else if c.Kind == report.Duplicate {
		k.sound = lifeAround(log, k.focus).End
	}
	if log.Replica == Drifter(c) {
		if k.sound = c.Between[0]; k.sound > 0 {
			k.roles[k.sound] = Other
		}
	}
	maps.DeleteFunc(k.roles, func(pos history.Pos, _ Role) bool { return pos <= log.Expired })
	k.sound = max(k.sound, log.Expired)
	if c.Evidence.Pair == [2]string{log.Replica, log.Replica} {
		return k, k.addOtherLives(c)
	}
	return k, nil
}

// addOtherLives is for a split between two lineages of one replica, of which the report places only one.
func (k cast) addOtherLives(c *report.Culprit) error {
	for role, id := range map[Role]*history.ID{Culprit: c.ID, Other: c.With} {
		if id == nil {
			continue
		}
		positions, err := Applications(k.log, *id, k.focus)
		if err != nil {
			return err
		}
		for _, pos := range positions {
			k.roles[pos] = cmp.Or(k.roles[pos], role)
		}
	}
	return nil
}

// lane reads the records near each role, and those on either side of edge.
func (k cast) lane(c *report.Culprit, edge history.Pos) (Lane, error) {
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

// lifeAround returns the life that holds a saved position.
func lifeAround(log *timeline.Log, pos history.Pos) *timeline.Life {
	lives := log.Lives(log.End)
	for _, life := range lives {
		if pos <= life.End {
			return life
		}
	}
	return lives[len(lives)-1]
}
