package pass

import (
	"slices"
	"strings"

	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
)

// hold has every lane remember the keys that the match left different on some.
func (p *Pass) hold(sides []judge.Side) error {
	ends, tied := map[string][]lineage.Value{}, make([]map[string]bool, len(sides))
	for i, side := range sides {
		tied[i] = map[string]bool{}
		for _, step := range side.Steps {
			for _, use := range step.Uses {
				if use.Unlisted {
					tied[i][use.Key] = true
				}
				if ends[use.Key] == nil {
					ends[use.Key] = make([]lineage.Value, len(sides))
				}
				if !use.Unlisted {
					ends[use.Key][i] = lineage.Value{Hash: use.After, At: step.At, Known: true}
				} else if step.Kind == judge.Lost && side.Root.Sight != judge.Attached && !ends[use.Key][i].Known {
					ends[use.Key][i].At = step.At
				}
			}
		}
	}
	for key, values := range ends {
		if err := p.interrupted(); err != nil {
			return err
		}
		var first lineage.Value
		differs := false
		for i, l := range p.lanes {
			held, ok := l.Held[key]
			if values[i].At.Replica == "" && ok {
				values[i] = held
			} else if values[i].At.Replica == "" && tied[i][key] {
				f, err := p.opt.Forest()
				if err == nil {
					values[i], err = sides[i].Unused(f, key)
				}
				if err != nil {
					return err
				}
			}
			if !first.Known {
				first = values[i]
			}
			differs = differs || values[i].Known && values[i].Hash != first.Hash
		}
		// Where a value is lost, only the judge knows that there is damage to follow.
		if !differs && slices.ContainsFunc(values, func(v lineage.Value) bool { return !v.Known }) {
			for _, pair := range p.pairs {
				differs = differs || pair.Differs(key)
			}
		}
		if key = strings.Clone(key); differs {
			p.differing[key] = true
		} else {
			delete(p.differing, key)
		}
		for i, l := range p.lanes {
			if !differs || !values[i].Known {
				delete(l.Held, key)
			} else {
				l.hold(key, values[i])
			}
		}
	}
	return nil
}

// holdIdle has every lane remember the key of a repeat or a check that no event has followed for a round.
// None may for days, and each query would search all those for the other lanes' values.
func (p *Pass) holdIdle() error {
	waiting := make([]judge.Side, len(p.lanes))
	for i, l := range p.lanes {
		waiting[i] = judge.Side{Later: l.Steps, Lineage: l.Lineage}
	}
	for _, l := range p.lanes {
		for _, step := range l.Steps {
			if !step.Floats() || step.N+p.opt.Pace > l.N || p.differing[step.Uses[0].Key] {
				continue
			}
			f, err := p.opt.Forest()
			if err != nil {
				return err
			}
			key := strings.Clone(step.Uses[0].Key)
			p.differing[key] = true
			for i, other := range p.lanes {
				if err := p.interrupted(); err != nil {
					return err
				}
				if value, err := waiting[i].Unused(f, key); err != nil {
					return err
				} else if value.Known && other.Lost == nil {
					other.hold(key, value)
				}
			}
		}
	}
	return nil
}

func (l *lane) hold(key string, value lineage.Value) {
	if l.Held == nil {
		l.Held = map[string]lineage.Value{}
	}
	l.Held[key] = value
}
