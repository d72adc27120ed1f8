package protocol

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"

	"example.com/splitpoint/history"
)

func TestClaimsMergeInAnyOrder(t *testing.T) {
	updates := []Claim{
		{Epoch: 5, Session: Session{1}, Members: []string{"b", "a"}, Spent: Spent{Oldest: 2, After: 2, Before: 3}},
		{Epoch: 5, Session: Session{1}, Members: []string{"c"}, Unfenced: true, Spent: Spent{Oldest: 1, After: 2, Before: 4}},
		{Epoch: 5, Base: Base{Pos: 10, Chain: history.ChainHash{7}, Epoch: 2}},
		{Epoch: 5, Base: Base{Pos: 20, Epoch: 5}}, // its own records
		{Epoch: 5, End: 30},
		{Epoch: 5, End: 40, Closed: true},
	}
	want := Claim{Epoch: 5, Session: Session{1}, Members: []string{"a", "b", "c"}, Base: updates[2].Base, End: 40, Closed: true, Unfenced: true}
	want.Spent = Spent{Oldest: 2, After: 2, Before: 4}
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		var merged Claim
		for _, i := range append(random.Perm(len(updates)), random.IntN(len(updates))) {
			if merged = merged.Merge(updates[i]); !merged.Includes(updates[i]) {
				t.Fatalf("%+v doesn't include %+v", merged, updates[i])
			}
		}
		if !reflect.DeepEqual(merged, want) {
			t.Fatalf("got %+v, want %+v", merged, want)
		}
	}
}

func TestTheLatestMembersAndSessionStand(t *testing.T) {
	updates := []Claim{
		{Session: Session{9}, Members: []string{"a", "z"}},
		{Session: Session{9}, Members: []string{"a", "b", "c"}, Revised: 1},
		{Members: []string{"a", "b"}, Revised: 2},
		{Session: Session{8}, Drained: true, Adopted: 1},
		{Session: Session{7}, Drained: true, Adopted: 2},
		{End: 4},
	}
	want := Claim{Session: Session{7}, Members: []string{"a", "b"}, Revised: 2, Drained: true, Adopted: 2, End: 4}
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		var merged Claim
		for _, i := range random.Perm(len(updates)) {
			merged = merged.Merge(updates[i])
		}
		if !reflect.DeepEqual(merged, want) {
			t.Fatalf("got %+v, want %+v", merged, want)
		}
	}
}

func TestOtherVersionsAndShortBodiesAreRefused(t *testing.T) {
	body := Encode(OpenRequest{Logs: []Opening{{Log: LogID{Room: "r"}, Epoch: 1}}})
	bad := [][]byte{append([]byte{Version + 1}, body[1:]...), append(body[:len(body):len(body)], 0)}
	for size := range body {
		bad = append(bad, body[:size])
	}
	for _, b := range bad {
		if err := Decode(b, new(OpenRequest)); !errors.Is(err, ErrMalformed) {
			t.Errorf("%x gave %v", b, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Encode([]LogClaim{{Log: LogID{Room: "r", Replica: "a"}, Claim: Claim{Epoch: 1, Members: []string{"a"}}}}))
	f.Fuzz(func(t *testing.T, body []byte) {
		var claims, again []LogClaim
		if Decode(body, &claims) != nil {
			return
		}
		if err := Decode(Encode(claims), &again); err != nil || !reflect.DeepEqual(claims, again) {
			t.Fatalf("%+v came back as %+v, %v", claims, again, err)
		}
	})
}

func FuzzCopyReply(f *testing.F) {
	f.Add(CopyReply{Answered: 1, Blocks: []Copied{{Age: 5, Block: []byte("one")}, {Block: []byte("two")}}}.append(nil))
	f.Fuzz(func(t *testing.T, body []byte) {
		reply, err := decodeCopyReply(body)
		if err != nil {
			return
		}
		if again, err := decodeCopyReply(reply.append(nil)); err != nil || !reflect.DeepEqual(reply, again) {
			t.Fatalf("%+v came back as %+v, %v", reply, again, err)
		}
	})
}

// typicalRoom has four logs, each continued once.
func typicalRoom() Holding {
	members := []string{"eu-west-17", "eu-west-4", "us-east-112", "us-east-9"}
	holding := Holding{Standing: Standing{Map: 3, Ready: true}}
	for _, replica := range members {
		first := Claim{Epoch: 1<<40 | 12345, Session: Session{1}, Members: members, End: 5000, Closed: true}
		second := Claim{Epoch: 2<<40 | 12345, Session: Session{2}, Members: members, Base: Base{Pos: 5000, Epoch: first.Epoch}, Unfenced: true}
		holding.Logs = append(holding.Logs, Log{Replica: replica, Runs: []Run{
			{Claim: first, Expired: 1024, Extents: []Extent{{From: 1025, To: 5000, Time: 1e18}}, Damaged: []Interval{{From: 2000, To: 2100}}},
			{Claim: second, Extents: []Extent{{From: 5003, To: 9000, Gap: 2, Chain: history.ChainHash{9}, Time: -1}}, Restores: []history.Pos{5003}},
		}})
	}
	return holding
}

func BenchmarkHeadReply(b *testing.B) {
	reply := HeadReply{Rooms: []Holding{typicalRoom()}}
	b.ReportAllocs()
	for b.Loop() {
		if err := Decode(Encode(reply), new(HeadReply)); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(Encode(reply))), "bytes")
}

// These bytes must never be written again.
func TestAClaimOfEachVersion(t *testing.T) {
	const fields = "\x05\x50\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x81\x61a\xf6\x18\x28\xf5\xf4\xf4\x83\x00\x00\x00"
	const since2 = "\xf4\x07\x02\xf4\xf4\xf4\xf5\x03\xf4"
	for stored, want := range map[string]Claim{
		"\x01\x89" + fields:                       {Fencing: true},
		"\x02\x92" + fields + since2:              {Tag: 7, After: 2, Rivalled: true, Restored: 3},
		"\x03\x94" + fields + since2 + "\x04\x09": {Tag: 7, After: 2, Rivalled: true, Restored: 3, Began: 4, Lasted: 9},
		"\x04\x98\x19" + fields + since2 + "\x04\x09\x06\x08\xf5\xf5\x81\x83\x0b\x0c\xf6": {Tag: 7, After: 2, Rivalled: true, Restored: 3, Began: 4, Lasted: 9, Revised: 6, Adopted: 8, Late: true, Undated: true, Jumps: []Jump{{From: 11, To: 12}}},
	} {
		want.Epoch, want.Session, want.Members, want.End, want.Closed = 5, Session{1}, []string{"a"}, 40, true
		for _, stored := range [][]byte{[]byte(stored), EncodeClaim(want)} {
			if got, err := DecodeClaim(stored); err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("%x reads as %+v, %v", stored, got, err)
			}
		}
	}
}
