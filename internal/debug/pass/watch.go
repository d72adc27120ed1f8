package pass

import (
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/timeline"
)

// A lane that ends is judged against what the others have read. But a key's next use there may show
// that it had drifted: then that lane shares the ended one's drift, or its event rightly left the key alone.

// watched is a value that a lane was taken to hold when another ended.
type watched struct {
	Hash  uint64
	Ended history.Place
}

// watch has a lane, which is one side of an incident, look out for the keys on which that rests.
func (p *Pass) watch(l *lane, ended history.Place, incident *judge.Incident, side int) error {
	for _, split := range incident.Splits {
		keys := split.Unlisted[side]
		if split.Kind == judge.Drift && split.Side != side {
			keys = split.Keys
		}
		for i := 0; i < len(keys) && !p.ending; i++ {
			f, err := p.opt.Forest()
			if err != nil {
				return err
			}
			value, err := f.Left(keys[i], l.At)
			if l.Watched == nil {
				l.Watched = map[string]watched{}
			}
			if err != nil {
				return err
			} else if value.Known {
				l.Watched[strings.Clone(keys[i])] = watched{value.Hash, ended}
			}
		}
	}
	return nil
}

func (l *lane) watches(e *timeline.Entry) bool {
	return len(l.Watched) > 0 && slices.ContainsFunc(e.Changes, func(c history.Change) bool { _, ok := l.Watched[c.Key]; return ok })
}

// look fails if the lane's record finds a watched key changed.
func (p *Pass) look(l *lane, key string, found uint64) error {
	w, ok := l.Watched[key]
	if delete(l.Watched, key); ok && w.Hash != found {
		return errTelling(w.Ended, l.At, l.At)
	}
	return nil
}
