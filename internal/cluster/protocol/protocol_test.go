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
