package facts

import (
	"bytes"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/timeline"
)

// TimeOf returns a record's own time.
func TimeOf(e *timeline.Entry) time.Time { return time.Unix(0, e.Time).UTC() }

// IsEvent reports whether a record is no check and no restore.
func IsEvent(e *timeline.Entry) bool { return e.Kind == history.Event }

// Touches reports whether a record gives any of some keys.
func Touches(e *timeline.Entry, keys []string) bool {
	return slices.ContainsFunc(keys, func(key string) bool { return e.Change(key) != nil })
}

// HashFound returns the hash of what a record finds in a key. It is zero for an absent key, and for no record.
func HashFound(e *timeline.Entry, key string) uint64 {
	if e == nil {
		return 0
	}
	return lineage.Hash(key, proof.ValueFound(e, key))
}

// KeysOf lists the keys that some records give, in order.
func KeysOf(events []*timeline.Entry) (keys []string) {
	for _, e := range events {
		for _, c := range e.Changes {
			keys = append(keys, c.Key)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// ParentsOf lists an event's parents, with its origin's previous event.
func ParentsOf(e *timeline.Entry) []history.Dot {
	if e.Dot.Seq == 1 {
		return e.ParentDots
	}
	return append(slices.Clone(e.ParentDots), history.Dot{Origin: e.Dot.Origin, Seq: e.Dot.Seq - 1})
}

// Overlap reports whether two lists share a key.
func Overlap(keys, others []string) bool {
	return slices.ContainsFunc(keys, func(key string) bool { return slices.Contains(others, key) })
}

// Count is 1 for true, and 0 for false.
func Count(b bool) int {
	if b {
		return 1
	}
	return 0
}

// RecordedAlike reports whether two records of an event have one payload, and found and left the same.
func RecordedAlike(a, b *timeline.Entry) bool {
	alike := func(x, y history.Change) bool { return FoundAlike(x, y) && bytes.Equal(x.After, y.After) }
	return bytes.Equal(a.Payload, b.Payload) && slices.EqualFunc(a.Changes, b.Changes, alike)
}

// KnownEqual reports whether records give both of two values, and they are the same.
func KnownEqual(x, y lineage.Value) bool { return x.Known && y.Known && x.Hash == y.Hash }

// FoundAlike reports whether two changes found one value in one key.
func FoundAlike(x, y history.Change) bool { return x.Key == y.Key && bytes.Equal(x.Before, y.Before) }

// CutBefore returns a log's cut at a position, once it has heard of an event's parents.
func CutBefore(e *timeline.Entry, pos history.Pos) (*history.Cut, error) {
	progress, err := e.Log.ProgressAt(pos)
	if err != nil {
		return nil, err
	}
	MentionParents(progress.Cut, e)
	return progress.Cut, nil
}

// MentionParents has a cut hear of an event's parents.
func MentionParents(cut *history.Cut, e *timeline.Entry) {
	cut.Mention(history.Dot{Origin: e.Dot.Origin, Seq: e.Dot.Seq - 1})
	for _, parent := range e.ParentDots {
		cut.Mention(parent)
	}
}

// Locate finds a lineage's first record of an event, or nothing if that isn't on record.
func Locate(life *lineage.Life, id history.ID, hint history.Pos) (history.Place, error) {
	for last, through := life, history.Pos(history.MaxPos); life != nil; life, hint, through = life.Source, life.From.Pos, life.From.Pos {
		pos, has, err := life.Locate(id, hint, false)
		onRecord := pos > life.Base || life.Start == timeline.Born
		switch {
		case err != nil, has && pos <= through && onRecord:
			return life.Place(pos), err
		case !has && life == last:
			return history.Place{}, nil
		case !has || pos > through:
			dot := life.Log.Room.Origins.Dot(id)
			e, err := last.FirstSince(life.Place(through), last.End, func(d history.Dot) bool { return d == dot })
			if e == nil {
				return history.Place{}, err
			}
			return history.Place{Replica: e.Log.Replica, Pos: e.Pos}, nil
		}
	}
	return history.Place{}, nil
}

// repeatsAmong returns the records that applied an event again, by their lineage's cut, and changed something.
func repeatsAmong(incidents []*judge.Incident) (repeats []*judge.Split) {
	for _, incident := range incidents {
		if incident.Unpaired {
			repeats = append(repeats, incident.Splits[0])
		}
	}
	slices.SortFunc(repeats, (*judge.Split).Compare)
	return repeats
}

// PlacesOf lists the records that a split rests on. Some may be zero.
func PlacesOf(s *judge.Split) []history.Place {
	return []history.Place{s.At[0], s.At[1], s.WithAt[0], s.WithAt[1], s.Left}
}

// SameValue allows for the numbers that an earlier release rounded.
func SameValue(a, b *timeline.Entry, key string) bool {
	x, y := a.Change(key).After, b.Change(key).After
	return bytes.Equal(x, y) || a.Rounding != b.Rounding && max(a.Rounding, b.Rounding).Alike(x, y)
}

// TrialReach is how far from a split the records lie that are said to be around it.
const TrialReach = 192

// Around reads a log from TrialReach before a position to some way past it, as far as it is whole.
func Around(log *timeline.Log, at, past history.Pos) ([]*timeline.Entry, error) {
	from, to := at-min(at, TrialReach)+1, min(at+past, log.End)
	for _, m := range log.Lacks(from, to) {
		if m.To != 0 && m.To < at {
			from = m.To + 1
		} else {
			to = min(to, m.From-1)
		}
	}
	return log.Range(from, to)
}

// LastRecords is how far it reads a log, beyond the spacing of the checkpoints.
const LastRecords = 8 * history.DefaultInterval

// Remembered works out a key's answer only once.
func Remembered[K comparable, V any](answers *map[K]V, key K, answer func() V) V {
	value, known := (*answers)[key]
	if !known {
		if value = answer(); *answers == nil {
			*answers = map[K]V{}
		}
		(*answers)[key] = value
	}
	return value
}
