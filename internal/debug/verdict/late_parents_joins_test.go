package verdict_test

import (
	"maps"
	"testing"
)

// loadWhileAParentIsLate is a healthy room whose logs begin with no restore. While a:4 is late on b, b2 loads b's state with no "from".
func loadWhileAParentIsLate(stays, except bool) *play {
	p, a, b := newPlay()
	b.apply(a.make("views+1"), a.make("old+1"))
	beginCapture(a, b)
	b.apply(a.make("views+1"))
	parent := a.make("likes+1")
	b.apply(a.make("views+1"))
	heir := p.cast("b2")
	heir.state, heir.cut = maps.Clone(b.state), maps.Clone(b.cut)
	if restore := heir.log("restore", "state"); except {
		restore["except"] = [][]string{{"a:4", "a:4"}}
	}
	last := a.make("views+1")
	if heir.apply(parent, last); stays {
		b.apply(parent, last)
	}
	return p
}

func TestALateParentThatAJoinersCutClaimsIsNoDuplicateInALateCapture(t *testing.T) {
	p := loadWhileAParentIsLate(true, false)
	p.wantDoubts(t, "earlier")
	checkAll(p.actors...)
	p.wantDoubts(t, "agree")
}

func TestAMoveWithALateParentIsNoSkipInALateCapture(t *testing.T) {
	loadWhileAParentIsLate(false, true).wantDoubts(t, "earlier; suspect skipped a:4 on b [likes]")
}
