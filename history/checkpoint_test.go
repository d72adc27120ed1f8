package history

import "testing"

func TestACheckMendsTheHashAfterAGapButOnlyARestoreMendsTheCut(t *testing.T) {
	progress := &Progress{Cut: NewCut(new(Origins))}
	for _, step := range []struct {
		record Record
		want   Sight
	}{
		{Record{Pos: 1, Kind: Event, ID: ID{Origin: "a", Seq: 1}}, Sight{}},
		{Record{Pos: 5, Kind: Event, ID: ID{Origin: "a", Seq: 2}}, Sight{Blind: true, Gapped: true}},
		{Record{Pos: 6, Kind: Check, Extra: &Extra{}}, Sight{Gapped: true}},
		{Record{Pos: 7, Kind: Event, ID: ID{Origin: "a", Seq: 3}}, Sight{Gapped: true}},
		{Record{Pos: 8, Kind: Restore, Extra: &Extra{}}, Sight{}},
	} {
		if _, err := progress.Advance(&step.record); err != nil {
			t.Fatal(err)
		}
		var stored Checkpoint
		checkpoint := progress.Checkpoint(ChainHash{})
		encoded, _ := checkpoint.AppendBinary(nil)
		if err := stored.UnmarshalBinary(encoded); err != nil || stored.Sight != step.want {
			t.Errorf("after position %d: %+v, %v; want %+v", step.record.Pos, stored.Sight, err, step.want)
		}
	}
}
