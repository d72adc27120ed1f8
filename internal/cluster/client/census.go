package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
)

// census is a Client for a question about many rooms. One muster of all partitions stands for every room's flush and roll
// call. Only a recorder that has missed it is asked again, and one that stays silent is waited for once.
type census struct {
	*Client
	began time.Time
	owing owing

	inVain       sync.Map // the sessions that a flush has waited for
	calledInVain atomic.Bool
}

// anyRoom is for the calls that need a room's name, and whose answers here don't depend on it.
const anyRoom = "-"

// TakeCensus implements source.CensusTaker.
func (c *Client) TakeCensus(ctx context.Context, prefix string, since time.Time) (_ source.Source, unlisted, err error) {
	s := &census{Client: c, began: time.Now()}
	if s.owing, err = c.musterEverywhere(ctx, source.Now); err != nil {
		return nil, nil, err
	}
	return s, cmp.Or(s.unlistedByTheSilent(ctx, prefix), s.unlistedByARestore(ctx, since)), ctx.Err()
}

// unlistedByTheSilent says who may hold a room with some prefix that no node knows, for longer than capture may lag.
func (s *census) unlistedByTheSilent(ctx context.Context, prefix string) error {
	if s.owing.isNothing() {
		return nil
	}
	lately, err := s.musterEverywhere(ctx, source.Lately)
	liesElsewhere := func(e protocol.Enrolled) bool { return !e.About.Scope.MayMeet(prefix) }
	lately.registered, lately.registries = slices.DeleteFunc(lately.registered, liesElsewhere), slices.DeleteFunc(lately.registries, liesElsewhere)
	silent := source.NameRecorders(source.ErrUnheard, append(lately.labels, labels(lately.registered)...))
	if err != nil || lately.anyUnregistered() {
		return cmp.Or(err, silent)
	}
	if unread := slices.DeleteFunc(lately.registries, func(e protocol.Enrolled) bool { return e.For <= protocol.MaxLag }); len(unread) > 0 {
		return unreadable(unread)
	}
	for _, registry := range registriesOf(lately.registered) { // if that can be read, the nodes have opened the runs of its rows
		if _, err := s.readRegistryUnlessDown(ctx, protocol.RegistryQuery{Registry: registry, Room: anyRoom}); err != nil {
			return fmt.Errorf("%w, and %w", silent, err)
		}
	}
	return nil
}

// unlistedByARestore fails if one of all nodes may have lost a whole room that has records since some time.
func (s *census) unlistedByARestore(ctx context.Context, since time.Time) error {
	v, err := s.lookForRuns(ctx, anyRoom)
	if err == nil && slices.ContainsFunc(v.writeOffs, func(w protocol.WriteOff) bool { return w.Restored && !since.After(time.UnixMicro(w.Through)) }) {
		return v.unconfirmed.Loss()
	}
	return err
}

func (c *Client) musterEverywhere(ctx context.Context, reach source.Reach) (owing, error) {
	request := c.musterRequest(anyRoom, reach)
	request.Everywhere = true
	found, enough := c.askMuster(ctx, request)
	if !enough {
		return found, cmp.Or(ctx.Err(), source.ErrUnavailable)
	}
	return found, nil
}

func (s *census) hasMissedIt(session protocol.Session) bool {
	return slices.Contains(s.owing.unregistered, session) || slices.ContainsFunc(s.owing.registered, func(e protocol.Enrolled) bool { return e.Session == session })
}

// ForeseeFlush implements source.Foreseer. The census was that.
func (s *census) ForeseeFlush(ctx context.Context, _ string, _ []string) context.Context { return ctx }

// FreshHead implements source.Source, for the moment of the census.
func (s *census) FreshHead(ctx context.Context, room string, replicas []string) (source.Head, error) {
	anyVouchWillDo := time.Since(s.began) > protocol.MaxLag // one that makes a log live is from after the census
	v, err := s.lookTwice(ctx, room)
	if err != nil {
		return source.Head{}, err
	}
	fresh := map[protocol.Session]bool{}
	var worthAWait []protocol.Session
	for _, session := range v.toFlush(replicas, nil) {
		// A muster lists no recorder that has taken leave, so the vouch's own time counts too.
		if !v.vouched[session].Before(s.began) && (anyVouchWillDo || !s.hasMissedIt(session)) {
			continue
		} else if _, was := s.inVain.Load(session); !was {
			worthAWait = append(worthAWait, session)
		}
		fresh[session] = false
	}
	vouched := s.awaitFlushes(ctx, v, worthAWait, nil)
	for i, session := range worthAWait {
		if fresh[session] = vouched[i]; !vouched[i] {
			s.inVain.Store(session, true)
		}
	}
	if slices.Contains(vouched, true) {
		if v, err = s.lookTwice(ctx, room); err != nil {
			return source.Head{}, err
		}
	}
	return v.head(fresh, s.Map()), nil
}

// Muster implements source.Musterer, for the moment of the census.
func (s *census) Muster(ctx context.Context, room string, reach source.Reach) error {
	if s.owing.isNothing() {
		return nil
	}
	request := s.musterRequest(room, reach)
	if reach == source.Now {
		request.Ago = time.Since(s.began)
	}
	request.AtOnce = s.calledInVain.Load()
	return s.muster(ctx, room, request)
}

// CallRoll implements source.RollCaller, for the moment of the census.
func (s *census) CallRoll(ctx context.Context, room string) error {
	if s.owing.isNothing() || s.calledInVain.Load() {
		return s.Muster(ctx, room, source.Now)
	}
	silent := s.Client.CallRoll(ctx, room)
	if source.SilenceOf(silent) == source.SomeSilent {
		s.calledInVain.Store(true)
	}
	return silent
}
