package history

import "testing"

func TestACheckMendsTheHashAfterAGapAndWithACutTheCutToo(t *testing.T) {
	stated := NewCut(new(Origins))
	stated.AddThrough(stated.Origins().Dot(ID{Origin: "a", Seq: 9}))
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
		{Record{Pos: 10, Kind: Check, Extra: &Extra{Cut: stated.Bytes()}}, Sight{}},
		{Record{Pos: 11, Kind: Check, Extra: &Extra{Cut: []byte{0}}}, Sight{}}, // with no gap, the events say where it stands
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
	if got := progress.Cut.Size(); got != 9 {
		t.Errorf("the cut holds %d events, want the 9 that the check after the gap gave", got)
	}
}
