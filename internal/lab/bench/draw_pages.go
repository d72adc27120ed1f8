package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/inspect"
)

const (
	diverged = inspect.Diverged
	behind   = inspect.Behind
	roughly  = 2 * time.Minute // how late an alert's time may be
)

// pageKind is a sort of question about two replicas' hashes, taken at the same position.
type pageKind struct {
	where   region
	meaning inspect.Meaning // either, if empty
	around  bool
	off     time.Duration // by how much --around is wrong
}

func (s spot) hashFlag() string {
	return "--hash=" + s.Replica + "=" + cmp.Or(s.seen.OwnHash, s.seen.Hash.String())
}

func (k pageKind) draw(d *drawer) *call {
	x, found := d.spotIn(k.where)
	if !found {
		return nil
	}
	y, found := d.at(d.otherThan(x.Replica), x.Pos)
	if !found || !k.where(d, y) || x.Cut == y.Cut || x.seen.Hash == y.seen.Hash {
		return nil
	}
	q := question{args: []string{d.Room, x.hashFlag(), y.hashFlag()}, want: d.expectAround([]string{x.Replica, y.Replica}, x.Point, y.Point)}
	if k.around {
		q.args = append(q.args, "--around", x.Time.Add(k.off).Format(time.RFC3339))
	}
	meaning := behind
	if len(q.want.FirstLasting) > 0 {
		meaning = diverged
	}
	if k.meaning != "" && k.meaning != meaning {
		return nil
	}
	return q.callWith(func(_ context.Context, _ Debugger, a *answer) error {
		return judgeAlert(&a.report.Alert, meaning, x, y)
	})
}

func judgeAlert(alert *inspect.Alert, meaning inspect.Meaning, spots ...spot) error {
	if alert.Meaning != meaning {
		return fmt.Errorf("the hashes mean %q, not %q", meaning, alert.Meaning)
	}
	for _, s := range spots {
		isThere := func(found inspect.Sighting) bool {
			return found.Replica == s.Replica && s.seen.Held[0] <= found.Pos && found.Pos <= s.seen.Held[1]
		}
		if !slices.ContainsFunc(alert.Hashes[:], isThere) {
			return fmt.Errorf("want a hash at %s, got %+v", s.bound(), alert.Hashes)
		}
	}
	return nil
}

func (d *drawer) hashNowhere() *call {
	s, found := d.spotIn(recent)
	if !found {
		return nil
	}
	invented := history.StateHash{Hi: d.random.Uint64(), Lo: d.random.Uint64()}.String()
	return &call{
		args: []string{"bisect", d.Room, s.hashFlag(), "--hash=" + d.otherThan(s.Replica) + "=" + invented},
		exit: 2,
		read: ignoreOutput,
		judge: func(_ context.Context, _ Debugger, a *answer) error {
			if !strings.Contains(a.stderr, invented+`" is nowhere`) {
				return fmt.Errorf("want a hash that is nowhere, got %s", a.stderr)
			}
			return nil
		},
	}
}
