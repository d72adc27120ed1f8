package calm

import (
	"errors"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack/packtest"
)

func TestARoomGoesOnBesideASplitUntilThatMayHaveChanged(t *testing.T) {
	for name, c := range map[string]struct {
		play func(s *script)
		want error
	}{
		"more events":     {func(s *script) { s.apply("abc", "x:3"); s.check("c", 13) }, nil},
		"a wrong outcome": {func(s *script) { s.apply("ab", "x:3"); s.applyAs("c", 1, 2, "x:3") }, ErrReplay},
		"a drift":         {func(s *script) { s.logs["b"].count += 5; s.apply("abc", "x:3") }, errTwoValues},
		"a wrong check":   {func(s *script) { s.check("c", 13) }, errStated},
		"a repeat":        {func(s *script) { s.apply("c", "x:2") }, errRepeat},
		"two orders":      {func(s *script) { s.apply("ab", "x:3", "y:1"); s.apply("c", "y:1", "x:3") }, Alarm(BesideASplit)},
		"a resync":        {func(s *script) { s.restore("c", 2, "x:1", "x:2") }, Alarm(BesideASplit)},
		"a bad load":      {func(s *script) { s.restore("d", 99, "x:1", "x:2") }, Alarm(BesideASplit)},
		"a close":         {func(s *script) { s.apply("abc", "x:3"); s.logs["c"].isClosed = true }, Alarm(BesideASplit)},
	} {
		for _, shelver := range []*packtest.Shelver{nil, {}} {
			s := newScript("a", "b", "c")
			s.shelver = shelver
			s.apply("ab", "x:1")
			s.applyAs("c", 1, 11, "x:1")
			if _, err := s.send(); !errors.Is(err, errTwoValues) {
				t.Fatalf("at the split: got %v", err)
			}
			s.apply("abc", "x:2")
			Equal(t, "the doubt after it", Must(s.send()).Doubt, Doubt(""))
			c.play(s)
			out, err := s.send()
			if err == nil && out.Doubt != "" {
				err = Alarm(out.Doubt)
			}
			if !errors.Is(err, c.want) {
				t.Errorf("%s: got %v, want %v", name, err, c.want)
			}
			Equal(t, "logs that a visit needn't replay", len(s.room.Ends()), 0)
		}
	}
}

func TestAKeyIsComparedAgainOnceItHasHealed(t *testing.T) {
	s := newScript("a", "b")
	s.apply("a", "x:1")
	s.applyAs("b", 1, 11, "x:1")
	_, _ = s.send() // as above
	s.restore("b", 1, "x:1")
	Must(s.send())
	Equal(t, "damaged keys", len(s.room.damaged), 0)
	s.room.NoteSplits(false)
	s.restore("c", 1, "x:1")
	s.apply("abc", "x:2")
	Equal(t, "the doubt at a load", Must(s.send()).Doubt, Doubt(""))
	s.restore("d", 7, "x:1", "x:2")
	if _, err := s.send(); !errors.Is(err, errStated) {
		t.Errorf("at a bad load: got %v", err)
	}
}

func TestALoadIsHeldToWhatAllLogsHaveChangedOutsideEvents(t *testing.T) {
	for loaded, want := range map[int]error{1: errStated, 7: nil} {
		s := newScript("a", "b")
		s.apply("ab", "x:1")
		s.check("a", 7)
		s.check("b", 7)
		_, _ = s.send() // as above
		s.room.NoteSplits(false)
		s.restore("c", loaded, "x:1")
		if _, err := s.send(); !errors.Is(err, want) {
			t.Errorf("at a load of %d: got %v, want %v", loaded, err, want)
		}
	}
}
