package node_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

// meddling sees each of a recorder's packs on its way, and may fail the call or only its reply.
type meddling struct {
	uplink.Destination
	see func(node string, riders []protocol.Rider, pack []byte) (arrives, isAnswered bool)
}

func (m meddling) Call(ctx context.Context, node string, method wire.Method, body []byte) ([]byte, error) {
	if method != protocol.Append {
		return m.Destination.Call(ctx, node, method, body)
	}
	var riders []protocol.Rider
	pack := body
	if protocol.HasRiders(body) {
		var err error
		riders, pack, err = protocol.SplitRiders(body)
		Check(err)
	}
	arrives, isAnswered := m.see(node, riders, pack)
	if arrives {
		if reply, err := m.Destination.Call(ctx, node, method, body); isAnswered {
			return reply, err
		}
	}
	return nil, errors.New("lost on the way")
}

func (r *rig) meddledRecorder(name, spool string, see func(node string, riders []protocol.Rider, pack []byte) (arrives, isAnswered bool)) *recorder.Recorder {
	config := Must(r.admin.Authority.Issue(name, cluster.RoleRecorder, r.admin.Map))
	rec := Must(hook.Open(meddling{uplink.Cluster(config, r.dialer(name)), see}, recorder.Options{Spool: spool}))
	r.Cleanup(func() { crash(rec) })
	time.Sleep(time.Second) // for its first vouches
	return rec
}

func hasErrand(riders []protocol.Rider, errand protocol.Errand) bool {
	return slices.ContainsFunc(riders, func(r protocol.Rider) bool { return r.Errand == errand })
}

// ride sends a node one rider about replica a's log.
func (r *rig) ride(node *wire.Peer, errand protocol.Errand, room string, claim protocol.Claim) (protocol.RiderReply, error) {
	rider := protocol.Rider{Errand: errand, LogClaim: protocol.LogClaim{Log: protocol.LogID{Room: room, Replica: "a"}, Claim: claim}}
	body, err := node.Call(r.soon(), protocol.Append, protocol.WithRiders([]protocol.Rider{rider}, nil))
	var reply protocol.RidersReply
	if err != nil || protocol.Decode(body, &reply) != nil || len(reply.Riders) == 0 {
		return protocol.RiderReply{}, err
	}
	return reply.Riders[0], nil
}

func (r *rig) claimsOn(node, room string) (claims []protocol.Claim) {
	for _, log := range Must(r.hosts[node].node.Store().Room(room)).Logs {
		for _, run := range log.Runs {
			if len(run.Claim) > 0 { // records may overtake the third copy of their claim
				claims = append(claims, Must(protocol.DecodeClaim(run.Claim)))
			}
		}
	}
	return claims
}

func (r *rig) coordinatedCalls() (calls int) {
	for _, method := range []wire.Method{protocol.Open.Method, protocol.Declare.Method, protocol.PutClaims.Method, protocol.Tails.Method} {
		calls += int(r.work(method).Calls)
	}
	return calls
}

func TestAutomaticRunsOpenAndCloseWithNoCoordinator(t *testing.T) {
	for _, size := range []int{1, 3, 6} {
		withCluster(t, size, func(r *rig) {
			for i, letter := range []string{"x", "y", "x"} {
				rec := r.recorder("recorder")
				stayFor(rec, 1+20*i, 20+20*i, letter)
				time.Sleep(time.Second)
			}
			Equal(r.T, "the coordinated calls", r.coordinatedCalls(), 0)
			r.kill(r.names()...) // which loses what isn't synced
			r.start(r.names()...)
			r.awaitReady(r.names()...)
			r.expectSound("x1-20 y21-40 x41-60 closed")
		})
	}
}

func TestAMoveWaitsForTheCloseWithNoCoordinator(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		old, next := r.recorder("old"), r.recorder("next")
		step(old, 1, 10, "x")
		r.flush(old)
		stayFor(next, 11, 20, "y")
		time.Sleep(50 * time.Millisecond)
		Check(Must(old.Log("r", "a")).Close())
		time.Sleep(time.Second)
		r.expect("r", "x1-10 y11-20 closed")
		Equal(r.T, "the coordinated calls", r.coordinatedCalls(), 0)
		Equal(r.T, "where the second run counts from", r.claimsOn("n0", "r")[1].After, history.Pos(10))
	})
}

func TestRidersOpenNothingOnTheWordOfOneHomeOrOfSpares(t *testing.T) {
	withCluster(t, 5, func(r *rig) {
		order := r.order("r")
		r.cut(order[2], "*")
		first := r.recorder("first")
		stayFor(first, 1, 10, "x")
		Check(first.Close(r.soon()))
		for _, spare := range order[3:] {
			reply := Must(r.ride(r.reader.Wire().Peer(spare), protocol.Look, "r", protocol.Claim{Epoch: protocol.EpochAt(time.Now())}))
			Equal(r.T, "a spare takes the log for new", reply.Done, false)
		}
		// The only home that the next recorder hears takes the log for new too.
		r.heal()
		r.cut(order[2], order[0], order[1])
		r.cut("next", order[0], order[1])
		next := r.recorder("next")
		stayFor(next, 11, 20, "y")
		time.Sleep(20 * time.Second)
		r.heal()
		Check(next.Close(r.soon()))
		r.expectSound("x1-10 y11-20 closed")
		Equal(r.T, "where the second run counts from", r.claimsOn(order[0], "r")[1].After, history.Pos(10))
	})
}

func TestAHomeThatIsCatchingUpLooksAtNothing(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.countAndClose(10, "x")
		r.cut("n0", "n1")
		r.wipe("n0")
		time.Sleep(5 * time.Second)
		for _, errand := range []protocol.Errand{protocol.Look, protocol.Enter} {
			reply := Must(r.ride(r.reader.Wire().Peer("n0"), errand, "new", protocol.Claim{Epoch: protocol.EpochAt(time.Now()), Tag: 2}))
			Equal(r.T, "it is done", reply.Done, false)
		}
	})
}

func TestAHomeRefusesToEnterAnEpochThatItKnows(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home, epoch := r.reader.Wire().Peer("n0"), protocol.EpochAt(time.Now())
		first := protocol.Claim{Epoch: epoch, Tag: 2}
		Equal(r.T, "the first is done", Must(r.ride(home, protocol.Enter, "r", first)).Done, true)
		other := protocol.Claim{Epoch: epoch, Tag: 4, Base: protocol.Base{Pos: 7}, After: 7}
		Equal(r.T, "the second is done", Must(r.ride(home, protocol.Enter, "r", other)).Done, false)
		Equal(r.T, "the claims", r.claimsOn("n0", "r"), []protocol.Claim{first})
	})
}

func TestARunKeepsTheBaseThatOneHomeMayHave(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.countAndClose(10, "x")
		// A run begins that no node hears of until the next has looked at the log.
		r.cut("late", "*")
		late := r.recorder("late")
		stayFor(late, 11, 15, "y")
		time.Sleep(time.Second)
		var meanwhile sync.Once
		over := make(chan struct{})
		next := r.meddledRecorder("next", r.TempDir(), func(node string, riders []protocol.Rider, _ []byte) (arrives, isAnswered bool) {
			if !hasErrand(riders, protocol.Enter) {
				return true, true
			}
			meanwhile.Do(func() {
				go func() {
					defer close(over)
					r.mend("late", "*")
					Check(late.Close(r.soon()))
					r.cut("n0", "n1", "n2") // so that the coordinator doesn't hear of the claim
				}()
			})
			<-over
			return node == "n0", false
		})
		stayFor(next, 16, 20, "x")
		Check(next.Close(r.soon()))
		r.heal()
		r.awaitWhole()
		r.expectSound("x1-10 y11-15 x16-20 closed")
		Equal(r.T, "its base", r.claimsOn("n1", "r")[2].Base.Pos, history.Pos(10))
	})
}

func TestARunWhoseRecorderDiesAsItEntersIsSentByTheNext(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.countAndClose(10, "x")
		spool, entered := r.TempDir(), make(chan struct{}, 3)
		dying := r.meddledRecorder("dying", spool, func(node string, riders []protocol.Rider, _ []byte) (arrives, isAnswered bool) {
			if hasErrand(riders, protocol.Enter) {
				r.cut("dying", "n1", "n2")
				entered <- struct{}{}
				time.Sleep(time.Millisecond)
				return node == "n0", node == "n0"
			}
			return true, true
		})
		r.cut("n0", "n1", "n2")
		stayFor(dying, 11, 20, "y")
		<-entered
		time.Sleep(10 * time.Millisecond)
		crash(dying)
		Equal(r.T, "the runs on n0 and n1", []int{len(r.claimsOn("n0", "r")), len(r.claimsOn("n1", "r"))}, []int{2, 1})
		Check(r.recorderOn("next", spool).Close(r.soon()))
		r.heal()
		r.awaitWhole()
		r.expectSound("x1-10 y11-20 closed")
	})
}

func TestNoCloseRidesBeforeItsRecordsAreSavedAndNoRecordBeforeItsBase(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.countAndClose(10, "x")
		var isMended, isEarly atomic.Bool
		rec := r.meddledRecorder("recorder", r.TempDir(), func(node string, _ []protocol.Rider, pack []byte) (arrives, isAnswered bool) {
			if len(pack) == 0 {
				return true, true
			}
			based := slices.DeleteFunc(r.names(), func(name string) bool { return len(r.claimsOn(name, "r")) < 2 || r.claimsOn(name, "r")[1].After == 0 })
			if len(based) < 2 {
				isEarly.Store(true)
			}
			return node == "n0" || isMended.Load(), true
		})
		stayFor(rec, 11, 20, "y")
		time.Sleep(3 * time.Second)
		for _, name := range r.names() {
			Equal(r.T, "it is closed on "+name, r.claimsOn(name, "r")[1].Closed, false)
		}
		isMended.Store(true)
		Check(rec.Close(r.soon()))
		Equal(r.T, "a record came before its base was saved", isEarly.Load(), false)
		r.expectSound("x1-10 y11-20 closed")
	})
}

func TestARidersClaimIsCheckedAsAnyOtherIs(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		tenant, claim := r.clientFor("b/").Wire().Peer("n0"), protocol.Claim{Epoch: protocol.EpochAt(time.Now()), Tag: 2}
		for _, errand := range []protocol.Errand{protocol.Look, protocol.Enter, protocol.Tell} {
			Equal(r.T, "the answer outside the prefix", Must(r.ride(tenant, errand, "a/1", claim)), protocol.RiderReply{})
		}
		Equal(r.T, "the claims outside the prefix", len(r.claimsOn("n0", "a/1")), 0)

		sealing := claim
		sealing.Sealed, sealing.Spent.Oldest = true, 1
		Must(r.ride(tenant, protocol.Tell, "b/1", sealing))
		Equal(r.T, "what a recorder may say", r.claimsOn("n0", "b/1"), []protocol.Claim{claim})

		if _, err := r.ride(tenant, protocol.Tell, "b/2", protocol.Claim{}); err == nil {
			r.Error("a claim with no epoch was taken")
		}

		r.edit(func(m *cluster.Map) (err error) { m.Erased, err = m.Erased.With("b/erased"); return err })
		Equal(r.T, "an erased room is entered", Must(r.ride(tenant, protocol.Enter, "b/erased", claim)).Done, false)
		Equal(r.T, "its claims", len(r.claimsOn("n0", "b/erased")), 0)
	})
}

func TestNobodyRidesBelowTheirLevel(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.edit(func(m *cluster.Map) error { m.Level = protocol.RiderLevel - 1; return nil })
		var hasRidden atomic.Bool
		rec := r.meddledRecorder("recorder", r.TempDir(), func(_ string, riders []protocol.Rider, _ []byte) (arrives, isAnswered bool) {
			hasRidden.CompareAndSwap(false, len(riders) > 0)
			return true, true
		})
		stayFor(rec, 1, 10, "x")
		Check(rec.Close(r.soon()))
		r.expectSound("x1-10 closed")
		Equal(r.T, "a rider was sent", hasRidden.Load(), false)
		if _, err := r.ride(r.reader.Wire().Peer("n0"), protocol.Look, "r", protocol.Claim{Epoch: 1}); err == nil {
			r.Error("a rider was taken")
		}
	})
}

func TestARestoreThatNoDeclarationNamesIsNotedAsItExpires(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		rec := r.recorder("recorder")
		Check(Must(rec.Log("r", "a")).Restore(&recorder.State{Cut: map[string]uint64{}}))
		step(rec, 1, 10, "x")
		r.flush(rec)
		time.Sleep(time.Second)
		Equal(r.T, "the restore that is declared", r.claimsOn("n0", "r")[0].Restored, history.Pos(0))
		r.outlive()
		for _, name := range r.names() {
			Equal(r.T, "the restore that "+name+" has noted", r.claimsOn(name, "r")[0].Restored, history.Pos(1))
		}
	})
}

// reopen gives a log so many runs of one event.
func (r *rig) reopen(rec *recorder.Recorder, from, to int, letter string) {
	for n := from; n <= to; n++ {
		stayFor(rec, n, n, letter)
		r.flush(rec)
	}
	time.Sleep(time.Second) // for the third home, whose commit may wait for the clock
}

func TestAnOpeningLooksOnlyAtTheLastOfManyRuns(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		rec := r.recorder("recorder")
		r.reopen(rec, 1, 40, "x")
		Equal(r.T, "the coordinated calls", r.coordinatedCalls(), 0)
		look := Must(r.ride(r.reader.Wire().Peer("n0"), protocol.Look, "r", protocol.Claim{Epoch: protocol.EpochAt(time.Now().Add(time.Second))}))
		Equal(r.T, "the look", []any{look.Done, look.Since}, []any{true, r.claimsOn("n0", "r")[39].Epoch})
		r.expectSound("x1-40 closed")

		r.outlive()
		r.reopen(rec, 41, 42, "y")
		r.expect("r", "expired1-40 y41-42 closed")
		Equal(r.T, "the runs that are left", len(r.claimsOn("n0", "r")), 3)
	})
}

func TestRunsThatGoOnFromAMovedOneAreMovedAlike(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		rec, late := r.recorder("recorder"), r.recorder("late")
		r.reopen(rec, 1, 20, "x")
		r.cut("late", "*")
		stayFor(late, 21, 25, "y")
		time.Sleep(time.Second)
		r.reopen(rec, 26, 30, "x")
		r.heal()
		r.flush(late)
		r.reopen(rec, 31, 35, "y")
		r.expectSound("x1-20 y21-25 x26-30 y31-35 closed")
	})
}

// A spare asks the homes about a late tail only if it knows that the log has a later run.
func TestSparesHearOfTheRunsThatRide(t *testing.T) {
	withCluster(t, 5, func(r *rig) {
		spares := r.order("r")[3:]
		r.countAndClose(10, "x")
		time.Sleep(100 * time.Millisecond)
		Equal(r.T, "the coordinated calls", r.coordinatedCalls(), 0)
		r.cut("next", spares...)
		next := r.recorder("next")
		step(next, 11, 20, "y")
		r.flush(next)
		knowsBoth := func(spare string) bool { return len(r.claimsOn(spare, "r")) == 2 }
		Equal(r.T, "too few spares to save a tail lack the new run", slices.ContainsFunc(spares, knowsBoth), true)
		time.Sleep(10 * time.Millisecond) // the last one isn't waited for, but it is told long before repair would
		for _, spare := range spares {
			claims := r.claimsOn(spare, "r")
			Equal(r.T, "the runs that a spare knows", len(claims), 2)
			Equal(r.T, "the first is closed there", claims[0].Closed, true)
		}
	})
}

func TestASpareComparesABusyRoomOnlyForItsClaims(t *testing.T) {
	withCluster(t, 5, func(r *rig) {
		spare := r.order("r")[3]
		r.cut("recorder", spare) // so that only repair brings it claims
		rec := r.recorder("recorder")
		write := func(from, to int) {
			for n := from; n <= to; n++ {
				step(rec, n, n, "x")
				time.Sleep(time.Second / 2)
			}
		}
		write(1, 20)
		Equal(r.T, "the runs that the spare knows", len(r.claimsOn(spare, "r")), 1)
		before := r.hosts[spare].node.Store().Stats().RoomReads
		write(21, 40)
		Equal(r.T, "its reads while the room only grew", r.hosts[spare].node.Store().Stats().RoomReads, before)
		Check(Must(rec.Log("r", "a")).Close())
		time.Sleep(5 * time.Second)
		Equal(r.T, "it has heard of the close", r.claimsOn(spare, "r")[0].Closed, true)
	})
}
