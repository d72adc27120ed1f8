package verdict_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/oracle"
	"example.com/splitpoint/internal/verdict"
)

// TestBoundsAmongLives asks for ranges by position and by time in rooms whose replicas restart, roll back and resync.
func TestBoundsAmongLives(t *testing.T) {
	lives := slices.DeleteFunc(slices.Clone(scenarios), func(s scenario) bool {
		return !strings.Contains(s.name, "lives") && !strings.Contains(s.name, "rest") && s.name != "one fault"
	})
	eachRoom(t, lives, func(trial *trial, _ scenario) error {
		ruling := oracle.Judge(oracle.Case{Logs: trial.logs})
		for range 4 {
			s := trial.circumstances(trial.anyBounds())
			report, err := bisect(t.Context(), trial, s)
			if err == nil {
				err = ruling.CheckBounded(report, s.Since, s.Until)
			}
			if err != nil {
				return fmt.Errorf("%w\nreport: %s\nsetup: %s", err, gist(report), s)
			}
		}
		return nil
	})
}

func (t *trial) anyBounds() (s setup) {
	replica := pick(t.plan, t.replicas()...)
	log, byTime := t.logs[replica], t.IntN(3) == 0
	places := []int{t.IntN(len(log)), t.IntN(len(log))}
	slices.Sort(places)
	var bounds [2]verdict.Bound
	for i, place := range places {
		if bounds[i] = (verdict.Bound{Replica: replica, Pos: history.Pos(place + 1)}); byTime {
			bounds[i] = verdict.Bound{Time: time.Unix(0, log[place].Time)}
		}
	}
	choice := t.IntN(3)
	if choice != 0 {
		s.Since = bounds[0]
	}
	if choice != 1 {
		s.Until = bounds[1]
	}
	return s
}
