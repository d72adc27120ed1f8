package pump

import "example.com/splitpoint/history"

// situation is all that decides a run's next action.
type situation struct {
	state  state
	ending ending
	input  Input

	recovered     bool // its recorder is dead
	inherited     bool // and it is all sent, and only waits to be closed
	sentByAnother bool // or another recorder has finished it
	erased        bool // the cluster has erased its room
	announced     bool // the run before it waits for it to claim the log
	follower      follower

	owesNews   bool // the nodes have yet to hear of its base, members, rival or session
	rejoins    bool // its next entry comes after some that the spool has lost
	unread     bool // it has entries to send
	unreleased bool // it has entries in the spool
	wrote      bool
	doubted    bool // the host may have missed a record
	adrift     bool // its last record was dropped as expired

	found history.Pos // where the earlier runs ended when it began
	end   history.Pos // the last of its positions that is saved or declared lost
	reach history.Pos // the last that the host has given, if that says anything new
}

// follower says whether a later run of the log waits, of which the nodes have yet to hear.
type follower uint8

const (
	noFollower follower = iota
	ownFollower
	recoveredFollower
)

// action is one step of a run.
type action string

const (
	// These make a call, and the run is busy until it has the answer.
	doOpen    action = "open"
	doSend    action = "send entries"
	doTell    action = "declare the news"
	doEnd     action = "declare its last positions lost"
	doClose   action = "declare it closed"
	doDrain   action = "declare it drained"
	doUndo    action = "leave the log as it was found"
	doAbandon action = "declare it abandoned"

	// These are done at once, and the next action follows in the same round.
	doKeepRun    action = "go on past the loss"
	doRelease    action = "release the entries that need no sending"
	doClearDoubt action = "clear the doubt"

	// These end its part in the round.
	doAnnounce   action = "have the next run claim the log"
	doHandBack   action = "let the run before it go on"
	doRenew      action = "give the rest to a new run"
	doDrop       action = "drop entries up to a restore"
	doFailErased action = "fail as erased"
	doFinish     action = "finish"
	doRest       action = "rest"
	doHold       action = "hold back the vouches"
)

// next says what a run needs. It changes nothing.
func next(s *situation) action {
	if s.sentByAnother || s.erased {
		return nextUnwanted(s)
	}
	switch s.state {
	case claiming, claimingVoid:
		return doOpen
	case writing:
		return nextWriting(s)
	case misplaced:
		return doUndo
	case failing:
		return doAbandon
	case dropping:
		return doDrop
	case refused, failed:
		if s.input == Complete && s.addedNothing() && !s.recovered {
			return doUndo // the input will be given again
		}
		return doAbandon
	}
	return doRest
}

// nextUnwanted is for a run of which the nodes will hear no more from us.
func nextUnwanted(s *situation) action {
	switch {
	case s.announced:
		return doHandBack // runs finish in their order
	case s.sentByAnother, s.inherited, s.state.hasFailed():
		return doFinish // it has nothing to lose, or has said so
	}
	return doFailErased
}

func nextWriting(s *situation) action {
	switch {
	case s.owesNews:
		return doTell // before the records that rest on it
	case s.rejoins && s.wrote:
		return doRenew // nodes of earlier releases fill only a gap that a run begins with
	case s.rejoins:
		return doKeepRun
	case s.unread:
		return doSend
	case s.unreleased:
		return doRelease // they were dropped as flawed, or were saved already
	case s.doubted && s.reach > s.found:
		return doClearDoubt // that position will be declared, if it isn't saved
	}
	return nextCaughtUp(s)
}

// nextCaughtUp is for a run that has sent all that it has.
func nextCaughtUp(s *situation) action {
	switch ending := s.trustedEnding(); {
	case ending == closed && s.follower != noFollower:
		return doAnnounce // or the log would read as complete without the next run
	case ending == closed:
		return doClose
	case ending == drained && s.follower == recoveredFollower:
		return doAnnounce // our vouch for a drained run covers only our own host's
	case ending == drained:
		return doDrain
	case s.reach > s.end:
		return doEnd
	case ending == left && s.addedNothing():
		return doUndo
	case ending == stopped && !s.recovered:
		return doAbandon // or our vouches would go on covering it
	case ending != going:
		return doFinish
	case s.doubted || s.adrift:
		return doHold
	}
	return doRest
}

// trustedEnding is the run's ending, unless the replica may have applied more than that says.
func (s *situation) trustedEnding() ending {
	mayHaveStartedOver := s.adrift && s.input != Complete
	if s.ending != going && (s.doubted || mayHaveStartedOver) {
		return stopped
	}
	return s.ending
}

// addedNothing reports whether closing the run leaves its log as it was. If that had no records, it would pass for whole.
func (s *situation) addedNothing() bool { return s.end == 0 && !s.wrote && s.found > 0 }
