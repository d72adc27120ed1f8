package pump

import "testing"

func TestWhatARunDoesNext(t *testing.T) {
	for _, c := range []struct {
		name string
		situation
		want action
	}{
		{"a new run claims its log, whatever else it has", situation{state: claiming, unread: true, ending: closed}, doOpen},
		{"so does one that died failing", situation{state: claimingVoid, recovered: true}, doOpen},
		{"news goes before records", situation{state: writing, owesNews: true, unread: true}, doTell},
		{"records go before the close", situation{state: writing, unread: true, unreleased: true, ending: closed}, doSend},
		{"flawed entries are released before it", situation{state: writing, unreleased: true, ending: closed}, doRelease},
		{"a loss in the spool begins a new run", situation{state: writing, rejoins: true, wrote: true, unread: true}, doRenew},
		{"unless this one has written nothing", situation{state: writing, rejoins: true, unread: true}, doKeepRun},
		{"all is saved", situation{state: writing, wrote: true, end: 5, reach: 5}, doRest},
		{"its last records weren't kept", situation{state: writing, wrote: true, end: 3, reach: 5}, doEnd},

		{"closed", situation{state: writing, ending: closed, end: 3, reach: 5}, doClose},
		{"a close would hide our next run", situation{state: writing, ending: closed, follower: ownFollower}, doAnnounce},
		{"or a recovered one", situation{state: writing, ending: closed, follower: recoveredFollower}, doAnnounce},
		{"a drain would hide a recovered one", situation{state: writing, ending: drained, follower: recoveredFollower}, doAnnounce},
		{"but not ours", situation{state: writing, ending: drained, follower: ownFollower}, doDrain},
		{"stopped", situation{state: writing, ending: stopped, found: 5}, doAbandon},
		{"stopped, it first declares its losses", situation{state: writing, ending: stopped, reach: 5}, doEnd},
		{"nobody vouches for a recovered run", situation{state: writing, ending: stopped, recovered: true}, doFinish},
		{"left, having only repeated", situation{state: writing, ending: left, found: 5}, doUndo},
		{"left, having added", situation{state: writing, ending: left, found: 5, wrote: true, end: 6, reach: 6}, doFinish},
		{"an empty log that is left mustn't pass for whole", situation{state: writing, ending: left}, doFinish},

		{"a doubt holds back the vouches", situation{state: writing, doubted: true, found: 5}, doHold},
		{"and turns a close into a stop", situation{state: writing, doubted: true, found: 5, ending: closed, follower: ownFollower}, doAbandon},
		{"going past what was found clears it", situation{state: writing, doubted: true, found: 5, reach: 6, ending: closed}, doClearDoubt},
		{"only reaching that doesn't", situation{state: writing, doubted: true, found: 5, reach: 5, end: 5}, doHold},
		{"adrift, it holds them back too", situation{state: writing, adrift: true}, doHold},
		{"and isn't closed", situation{state: writing, adrift: true, ending: closed, input: Live}, doAbandon},
		{"unless its input is complete", situation{state: writing, adrift: true, ending: closed, input: Complete}, doClose},

		{"misplaced", situation{state: misplaced, unread: true}, doUndo},
		{"failing", situation{state: failing, unread: true, input: Complete, found: 5}, doAbandon},
		{"dropping", situation{state: dropping, unread: true, owesNews: true}, doDrop},
		{"failed", situation{state: failed, found: 5}, doAbandon},
		{"refused", situation{state: refused, input: Complete}, doAbandon},
		{"a complete input that fails at once changes nothing", situation{state: failed, input: Complete, found: 5}, doUndo},
		{"but it can't take records back", situation{state: failed, input: Complete, found: 5, wrote: true}, doAbandon},
		{"nor speak for a dead recorder", situation{state: failed, input: Complete, found: 5, recovered: true}, doAbandon},

		{"erased", situation{state: writing, erased: true, unread: true}, doFailErased},
		{"erased, it fails only once", situation{state: refused, erased: true}, doFinish},
		{"erased, an inherited run loses nothing", situation{state: writing, erased: true, inherited: true}, doFinish},
		{"erased, it waits its turn", situation{state: claiming, erased: true, announced: true}, doHandBack},
		{"sent by another", situation{state: writing, sentByAnother: true, unread: true}, doFinish},
		{"sent by another, it waits its turn", situation{state: claiming, sentByAnother: true, announced: true}, doHandBack},
	} {
		t.Run(c.name, func(t *testing.T) {
			if got := next(&c.situation); got != c.want {
				t.Errorf("its action is %q, want %q", got, c.want)
			}
		})
	}
}
