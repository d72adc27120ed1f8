package protocol

import (
	"bytes"
	"errors"
	"testing"

	"example.com/splitpoint/internal/base/expect"
)

var someRiders = []Rider{
	{Errand: Look, LogClaim: LogClaim{Log: LogID{Room: "r", Replica: "a"}, Claim: Claim{Epoch: 1}}},
	{Errand: Tell, LogClaim: LogClaim{Log: LogID{Room: "s", Replica: "b"}, Claim: Claim{Epoch: 2, End: 7, Closed: true, Members: Members{"a", "b"}}}},
}

func TestRidersComeApartFromTheirPack(t *testing.T) {
	body := WithRiders(someRiders, []byte("pack"))
	riders, pack, err := SplitRiders(body)
	expect.Check(err)
	expect.Equal(t, "the parts", []any{riders, string(pack)}, []any{someRiders, "pack"})
	for length := 1; length < len(body)-len(pack); length++ {
		_, _, err := SplitRiders(body[:length])
		expect.Equal(t, "a cut request is malformed", errors.Is(err, ErrMalformed), true)
	}
	crowd := make([]Rider, MaxRiders+1)
	for i := range crowd {
		crowd[i] = someRiders[0]
	}
	_, _, err = SplitRiders(WithRiders(crowd, nil))
	expect.Equal(t, "a crowd is malformed", errors.Is(err, ErrMalformed), true)
}

func FuzzSplitRiders(f *testing.F) {
	f.Add(WithRiders(someRiders, []byte("pack")))
	f.Fuzz(func(t *testing.T, body []byte) {
		if !HasRiders(body) {
			return
		}
		if riders, pack, err := SplitRiders(body); err == nil {
			again, samePack, err := SplitRiders(WithRiders(riders, pack))
			if err != nil || len(again) != len(riders) || !bytes.Equal(pack, samePack) {
				t.Fatalf("%d riders come back as %d: %v", len(riders), len(again), err)
			}
		}
	})
}
