package sweep

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/debug/render"
)

// An Alertmanager can lack the alert of a split that lasts, with no post failing. Its silence would
// then pass for health, so one alert of another name stands in for all that may be missing.
const (
	shortfallName = "SplitpointAlertsMissing"
	// shortfallLease ends that alert, and gives the sweepers time to bring back the others first.
	shortfallLease = 5 * time.Minute
)

// shortfall watches what one Alertmanager lacks. It acts on what two rounds in a row show, since a restart may spoil one.
type shortfall struct {
	*hook
	prefix   string
	complete time.Time       // when it last got all the alerts that the ledgers hold; zero if never
	known    share           // the partitions that the sweeper had then, whose alerts it can bring back
	wasBlind bool            // in the last round
	dropped  map[string]bool // the same, by identity
}

// cannotReadLedgers reports whether an outage keeps the sweeper from knowing all the alerts of its prefix.
func (s *Sweeper) cannotReadLedgers() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	m, unreached := s.options.Cluster.Map(), s.unreached()
	down := slices.DeleteFunc(slices.Clone(m.Nodes), func(n cluster.Node) bool { return !slices.Contains(unreached, n.Name) })
	if !s.isAssured() || m.MayBeAllHomes(down) {
		return true
	}
	for name, f := range s.files {
		if r := s.rooms[name]; f.unread && f.stale && r != nil && r.failures > 0 {
			return true
		}
	}
	return false
}

// noteBlindness fires if the ledgers can't be read, unless the sweeper or Alertmanager still has what they hold of its share.
func (w *shortfall) noteBlindness(ctx context.Context, blind bool, owned *share) error {
	lasts := blind && w.wasBlind
	if w.wasBlind = blind; !lasts || w.knowsAllOf(owned) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if started, err := w.started(ctx); err == nil && started.Before(w.complete) {
		return nil
	}
	return w.fire(ctx, "outage", "Splits may last with no alert: the sweepers can't read which ones do, since too few capture nodes answer.", "splitpoint status")
}

func (w *shortfall) knowsAllOf(owned *share) bool {
	for p, isOurs := range owned {
		if isOurs && !w.known[p] {
			return false
		}
	}
	return !w.complete.IsZero()
}

func (s *Sweeper) currentShare() *share {
	s.mu.Lock()
	defer s.mu.Unlock()
	return new(s.owned)
}

// checkTaken follows a whole round of repeats. Past its --alerts.per-alertname-limit, Alertmanager drops new alerts and still answers 200.
func (w *shortfall) checkTaken(ctx context.Context, sent []Finding, owned *share) error {
	if !w.wasBlind {
		w.complete, w.known = time.Now(), *owned
	}
	before := w.dropped
	if w.dropped = nil; len(sent) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	firing, err := w.firing(ctx)
	if err != nil {
		return err
	}
	held, again := map[string]bool{}, 0
	for _, a := range firing {
		held[a.identity()] = true
	}
	w.dropped = map[string]bool{}
	for _, a := range alertsOf(sent, w.form.Pointers) {
		if id := a.identity(); !held[id] && a.EndsAt.After(time.Now()) {
			if w.dropped[id] = true; before[id] {
				again++
			}
		}
	}
	if again == 0 {
		return nil
	}
	summary := fmt.Sprintf("Alertmanager drops the alerts of %s or more, as it does past its --alerts.per-alertname-limit.", render.Count(again, "split"))
	return w.fire(ctx, "dropped", summary, "splitpoint splits")
}

// fire gives no label of the sweeper's own, so that all of one prefix make one alert.
func (w *shortfall) fire(ctx context.Context, reason, summary, command string) error {
	now := time.Now().UTC()
	return w.post(ctx, []alert{{
		Labels:      map[string]string{"alertname": shortfallName, "severity": "page", "reason": reason, "prefix": w.prefix},
		Annotations: map[string]string{"summary": summary, "command": command},
		StartsAt:    now, EndsAt: now.Add(shortfallLease),
	}})
}
