package sim

import "testing"

func TestASplitHealsOnlyOnceItsKeyIsEqualWhole(t *testing.T) {
	miscount := func(kind Kind, event uint64, replica int, by int64) Fault {
		return Fault{Kind: kind, Event: event, Replicas: []int{replica}, Key: "k4", Add: true, Amount: by}
	}
	alike := []Fault{miscount(Content, 100, 1, 1), miscount(Misapplied, 300, 2, 1)}
	opposite := []Fault{miscount(Misapplied, 100, 2, 2), miscount(Content, 300, 2, -2)}
	overwritten := Fault{Kind: Misapplied, Event: 300, Replicas: []int{2}, Key: "k4", Heal: 10}
	for name, c := range map[string]struct {
		faults       []Fault
		replicas     []string
		since, until uint64 // positions on b
		lasting      int
		earlier      bool
		unsure       bool
	}{
		"the same error on both":       {faults: alike, replicas: []string{"b", "c"}},
		"... before the second":        {faults: alike, replicas: []string{"b", "c"}, until: 200, lasting: 1},
		"... from between them":        {faults: alike, replicas: []string{"b", "c"}, since: 200, earlier: true},
		"... from after both":          {faults: alike, replicas: []string{"b", "c"}, since: 450, unsure: true},
		"... beside a sound replica":   {faults: alike, lasting: 2, unsure: true},
		"... and then a third":         {faults: append(alike[:2:2], miscount(Content, 400, 2, 1)), replicas: []string{"b", "c"}, lasting: 3, unsure: true},
		"a wrong write on a miscount":  {faults: []Fault{opposite[0], overwritten}, since: 200, lasting: 1, earlier: true},
		"... beside another's":         {faults: []Fault{alike[0], overwritten}, since: 200, earlier: true},
		"... and only beside that one": {faults: []Fault{alike[0], overwritten}, replicas: []string{"b", "c"}, since: 200, lasting: 1, earlier: true},
		"opposite errors on one":       {faults: opposite},
		"... until before the second":  {faults: opposite, until: 200, lasting: 1},
		"errors that differ in amount": {faults: []Fault{alike[0], opposite[0]}, replicas: []string{"b", "c"}, lasting: 2},
	} {
		_, truth, err := Generate(Config{Events: 500, Keys: 5, Faults: c.faults})
		if err != nil {
			t.Fatal(err)
		}
		points := map[uint64]*Point{}
		for i, p := range truth.Points {
			if p.Replica == "b" {
				points[uint64(p.Pos)] = &truth.Points[i]
			}
		}
		want := truth.Expect(Range{Replicas: c.replicas, Since: points[c.since], Until: points[c.until]})
		if len(want.Lasting) != c.lasting || want.Earlier != c.earlier || want.Unsure != c.unsure {
			t.Errorf("%s: %d splits last, earlier is %v and unsure %v", name, len(want.Lasting), want.Earlier, want.Unsure)
		}
	}
}
