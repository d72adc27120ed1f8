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
		return joinGuesses(errTelling(w.Ended, l.At, l.At), p.expectLoads(l, key))
	}
	return nil
}

// expectLoads has the next loads of a restore's source expected to change a key as it did, twice as many each time.
// Otherwise the pass would go back once for each pair of loads.
func (p *Pass) expectLoads(l *lane, key string) error {
	if l.life == nil || l.life.Source == nil || l.At != l.life.Begins {
		return nil
	}
	copies, loads := l.life.Source.Copies, map[changedLoad]bool{}
	copies = copies[max(slices.Index(copies, l.life), 0):]
	for _, life := range copies[:min(len(copies), len(p.opt.Hints.Loads)+1)] {
		if life.Needed {
			loads[changedLoad{strings.Clone(key), life.Begins}] = true
		}
	}
	return &wrongGuess{Hints{Loads: loads}}
}

// awaitsALoad reports whether an ended lane has drifted on a key that a restore yet to be read is expected to change.
func (p *Pass) awaitsALoad(ended *lane) bool {
	drifted := map[string]bool{}
	for i := 0; i < len(ended.Steps) && len(p.opt.Hints.Loads) > 0; i++ {
		if step := ended.Steps[i]; step.Kind == judge.Seen {
			drifted[step.Uses[0].Key] = true
		}
	}
	for load := range p.opt.Hints.Loads {
		if life := p.forest.At(load.at); drifted[load.key] && life != nil && life.Needed && !p.begun(life) {
			return true
		}
	}
	return false
}
