package node_test

import (
	"context"
	"errors"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/recorder"
)

// loadUnheard has a server that has never reached a node load a closed room, and go wrong there. It returns the load's error.
func (p *product) loadUnheard(registry recorder.Registry) error {
	p.cut("away", "*")
	away := p.hostWith(recorder.Options{Name: "away", Registry: registry})
	snapshot := p.closeRoom(p.hostWith(recorder.Options{Name: "home", Registry: registry}))
	defer time.Sleep(15 * time.Second)
	for replica, excess := range map[string]int{"a": 0, "b": 50} {
		log, err := away.Log("r", replica, p.members...)
		if err != nil {
			return err
		}
		s := &tenure{Log: log}
		s.restore(snapshot)
		s.apply(2, excess)
	}
	return nil
}

func TestOpenBugAServerThatNoNodeHasHeardGetsNoAgreement(t *testing.T) {
	OpenBug(t, "agree-over-unheard-move")
	withProduct(t, func(p *product) {
		if p.loadUnheard(nil) == nil {
			p.expectBare("during the cut", "refused")
		}
	})
}

// noRows is a registry with no database. It takes no row, so each load waits for the nodes.
type noRows struct{}

func (noRows) Add(context.Context, recorder.Row) (string, error) { return "", errors.ErrUnsupported }
func (noRows) Remove(context.Context, []recorder.Row) error      { return nil }

func (noRows) List(context.Context, string) (string, []recorder.Row, error) {
	return "none", nil, nil
}

func TestLoadsThatWaitForTheNodesLeaveNoUnheardRun(t *testing.T) {
	withProduct(t, func(p *product) {
		Equal(p.T, "the load fails", errors.Is(p.loadUnheard(noRows{}), recorder.ErrUnregistered), true)
		p.expectBare("during the cut", "agree")
		p.heal()
		time.Sleep(15 * time.Second)
		p.expectBare("after it", "agree")
	})
}

// One wait at a server's start would do as well: from then on it is on the roll, and its loads wait for nothing.
func TestAServerThatWaitsForTheNodesOnceLeavesNoUnheardRun(t *testing.T) {
	for _, startsInTheCut := range []bool{false, true} {
		withProduct(t, func(p *product) {
			snapshot := p.closeRoom(p.hostWith(recorder.Options{Name: "home"}))
			if startsInTheCut {
				p.cut("away", "*")
			}
			away := p.hostWith(recorder.Options{Name: "away"})
			greeting := Must(away.Log("servers", "away"))
			addOne(greeting, 1, 1)
			Check(greeting.Close())
			briefly, cancel := context.WithTimeout(p.Context(), 5*time.Second)
			defer cancel()
			if Equal(p.T, "its wait fails", away.Flush(briefly) != nil, startsInTheCut); startsInTheCut {
				return
			}
			p.cut("away", "*")
			p.load(away, "b", snapshot).apply(2, 50)
			time.Sleep(15 * time.Second)
			p.expectBare("during the cut", "refused")
		})
	}
}
