package calm

import (
	"errors"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/source"
)

// Each case has a flaw that only one rule sees. With off at zero it is healthy.
func TestEachRuleRaisesItsAlarm(t *testing.T) {
	for _, c := range []struct {
		name string
		want Alarm
		play func(s *script, off int)
	}{
		{"a wrong outcome", errTwoValues, func(s *script, off int) { s.apply("a", "x:2"); s.applyAs("b", 1, 1+off, "x:2") }},
		{"two payloads", errContent, func(s *script, off int) { s.apply("a", "x:2"); s.applyAs("b", 1+off, 1, "x:2") }},
		{"a drift", errTwoValues, func(s *script, off int) { s.logs["b"].count += off; s.apply("ab", "x:2") }},
		{"a repeat", errRepeat, func(s *script, off int) { s.applyAs("b", 1, off, "x:1") }},
		{"a wrong check", errStated, func(s *script, off int) { s.check("b", 1+off) }},
		{"a wrong snapshot", errStated, func(s *script, off int) { s.restore("c", 1+off, "x:1") }},
		{"a wrong write that no match shows", ErrReplay, func(s *script, off int) {
			s.apply("a", "x:2", "y:1")
			s.applyAs("b", 1, 1+off, "y:1")
			s.applyAs("b", 1, 1-off, "x:2")
		}},
		{"the same, across two blocks", ErrReplay, func(s *script, off int) {
			s.applyAs("b", 1, 1+off, "y:1")
			Must(s.send())
			s.apply("a", "x:2", "y:1")
			s.applyAs("b", 1, 1-off, "x:2")
		}},
		{"a missing parent", errHole, func(s *script, off int) {
			s.apply("ab"[:2-off], "y:1")
			s.applyAs("a", 1, 1, "x:2", "y:1")
			s.applyAs("b", 1, 1, "x:2", "y:1")
		}},
		{"a missing event of an origin", errHole, func(s *script, off int) { s.apply("ab"[:2-off], "x:2"); s.apply("ab", "x:3") }},
		{"a state that a restore abandons", Alarm(Rejoined), func(s *script, off int) {
			s.apply("a", "x:2")
			s.apply("b", []string{"x:2", "y:1"}[off])
			s.restore("b", 2, "x:1", "x:2")
		}},
	} {
		for off, want := range []error{nil, c.want} {
			s := newScript("a", "b")
			s.apply("ab", "x:1")
			Must(s.send())
			c.play(s, off)
			out, err := s.send()
			if err == nil && out.Doubt != "" {
				err = Alarm(out.Doubt)
			}
			if !errors.Is(err, want) {
				t.Errorf("%s, off by %d: got %v, want %v", c.name, off, err, want)
			}
		}
	}
}

func TestAReducerThatIsNotTheReplicasRaisesAnAlarm(t *testing.T) {
	s := newScript("a", "b")
	s.applyAs("a", 1, 2, "x:1")
	s.applyAs("b", 1, 2, "x:1")
	if _, err := s.send(); !errors.Is(err, ErrReplay) {
		t.Errorf("got %v", err)
	}
}

func TestASeedWithTwoStatesAtOneCutRaisesAnAlarm(t *testing.T) {
	for off, want := range []Alarm{"", errStated} {
		var seed Seed
		for i, replica := range []string{"a", "b"} {
			last := history.Checkpoint{Pos: 1, State: history.KeyHash("k", countText(1+i*off))}
			seed.ends = append(seed.ends, logEnd{Log: source.Log{Replica: replica, End: 1, Tail: source.Live}, last: last})
		}
		Equal(t, "the difference", Must(NewUnseeded().Sow(&seed, time.Now(), new(Replays))).Differs, want)
	}
}
