package short

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"example.com/splitpoint/history"
)

// contents returns a log whose values are JSON of a few hundred bytes, with drifts, deletions, reads and checks.
func contents(seed uint64, count int) (all [][]byte) {
	random, state := rand.New(rand.NewPCG(seed, 1)), map[string][]byte{}
	for seq := 1; seq <= count; seq++ {
		r := history.Record{ID: history.ID{Origin: "origin", Seq: uint64(seq)}, Time: int64(seq), Stamped: seq%3 == 0}
		r.Payload = fmt.Appendf(nil, `{"set":"title number %d"}`, random.IntN(1000))
		for k := random.IntN(4); k < 6; k += 1 + random.IntN(6) {
			c := history.Change{Key: fmt.Sprint("k", k)}
			switch c.Before = state[c.Key]; random.IntN(20) {
			case 0:
			case 1:
				c.After = c.Before
			case 2:
				c.Before, c.After = []byte(`"drifted"`), []byte("7")
			default:
				c.After = fmt.Appendf(nil, `{"by":"%s","filler":"%s","last":%s,"tail":"the same as ever"}`, r.ID, strings.Repeat("long ", 60), r.Payload)
			}
			r.Changes, state[c.Key] = append(r.Changes, c), c.After
		}
		switch random.IntN(30) {
		case 0:
			r.Extra = &history.Extra{Build: "v2", OwnHash: "abc"}
		case 1:
			r.Kind, r.ID, r.Extra = history.Check, history.ID{}, &history.Extra{Listed: true}
		case 2:
			r.Changes, state = nil, map[string][]byte{}
		}
		all = append(all, r.AppendContent(nil))
	}
	return all
}

func TestALogIsSpelledOutFromWhereItsShortenerSays(t *testing.T) {
	var s Shortener
	var values Values
	wholeBytes, shortBytes := 0, 0
	for i, whole := range contents(1, 3000) {
		pos := history.Pos(i + 1)
		if pos == 1500 {
			s.Forget()
		}
		content := s.Append(nil, pos, whole, new(Scratch))
		if s.Since() == pos {
			values = Values{}
		}
		if s.Since() < Earliest(pos) || pos >= 1500 && s.Since() < 1500 {
			t.Fatalf("%d rests on %d", pos, s.Since())
		}
		if Is(content) && (!new(Checker).Check(content) || new(history.Record).ReadContent(content) == nil || Size(content) < len(whole)) {
			t.Fatalf("%d is malformed, passes for a record, or understates its size", pos)
		}
		if got, err := values.Spell(nil, content); err != nil || !bytes.Equal(got, whole) {
			t.Fatalf("%d: %q, %v; want %q", pos, got, err, whole)
		}
		wholeBytes, shortBytes = wholeBytes+len(whole), shortBytes+len(content)
	}
	if shortBytes*4 > wholeBytes {
		t.Errorf("%d bytes became %d", wholeBytes, shortBytes)
	}
}

func TestAValueThatWasLeftOutIsNeverGuessed(t *testing.T) {
	var s Shortener
	r := history.Record{ID: history.ID{Origin: "a", Seq: 1}, Changes: []history.Change{{Key: "k", Before: []byte("1"), After: []byte("1")}}}
	s.Append(nil, 1, r.AppendContent(nil), new(Scratch))
	if _, err := (Values{}).Spell(nil, s.Append(nil, 2, r.AppendContent(nil), new(Scratch))); !errors.Is(err, ErrUnknown) {
		t.Errorf("with nothing known: %v", err)
	}
	if _, err := (Values{}).Spell(nil, s.Append(nil, 4, r.AppendContent(nil), new(Scratch))); err != nil {
		t.Errorf("after a gap: %v", err)
	}
}

func FuzzEdit(f *testing.F) {
	f.Add([]byte(`{"a":"the first of some","b":[1,2,3]}`), []byte(`{"a":"the first of some","by":"o:7","b":[1,2,3]}`), []byte(`"first of some"`))
	f.Fuzz(func(t *testing.T, before, after, payload []byte) {
		e := event{origin: []byte("o"), seq: 7, payload: payload}
		if got, ok := e.applyEdit(nil, before, e.appendEdit(nil, before, after), len(after)); !ok || !bytes.Equal(got, after) {
			t.Fatalf("%q, %v", got, ok)
		}
	})
}

func FuzzSpell(f *testing.F) {
	var s Shortener
	for i, whole := range contents(2, 40) {
		f.Add(s.Append(nil, history.Pos(i+1), whole, new(Scratch)))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		sound := new(Checker).Check(content)
		left := func() Values { return Values{"k1": []byte(`"a value that was left"`)} }
		whole, err := left().Spell(nil, content)
		if len(whole) > Size(content) {
			t.Fatalf("%d bytes, where %d were stated", len(whole), Size(content))
		}
		if err == nil && sound && new(history.Record).ReadContent(whole) != nil {
			t.Fatal("what is well formed spells no record")
		}
		if want := (history.Record{Pos: 1}); err == nil && want.ReadContent(whole) == nil {
			body, _ := history.SplitContent(content)
			span := Span{First: 1, Records: []Record{{Time: want.Time}}, Chain: new(history.Chainer).Next(history.ChainHash{}, 1, whole)}
			got := new(Speller).Spell(&Batch{Bodies: [][]byte{body}}, &span, left().Get)
			if sound && (len(got) != 1 || !reflect.DeepEqual(got[0].Records[0], want)) {
				t.Fatalf("a speller gives %+v, for %+v", got, want)
			}
		}
	})
}
