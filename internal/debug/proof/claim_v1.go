package proof

import (
	"encoding/json"

	"example.com/splitpoint/history"
)

// proofV1 is the proof in a case of version 1. Its two sides are whole logs.
type proofV1 struct {
	Replicas [2]string
	Finding  struct {
		Side       int
		ID, With   history.ID
		At, WithAt [2]history.Pos
		Since      history.Pos
		Keys       []string
		Witness    []Witness
	}
}

func readV1(text []byte, kind Kind, cause string) (*Claim, error) {
	var old proofV1
	if json.Unmarshal(text, &old) != nil || old.Finding.Side < 0 || old.Finding.Side > 1 {
		return nil, errUnreadable
	}
	f := old.Finding
	if kind == Order || kind == Content {
		f.Side = 1
	}
	k := Claim{Version: Version, Kind: kind, ID: f.ID, With: f.With, From: f.Witness, Restored: kind == Order}
	for i, side := range []int{1 - f.Side, f.Side} {
		k.At[i], k.WithAt[i] = history.Place{Replica: old.Replicas[side], Pos: f.At[side]}, history.Place{Replica: old.Replicas[side], Pos: f.WithAt[side]}
	}
	earlier := history.Place{Replica: old.Replicas[f.Side], Pos: f.Since}
	switch kind { //nolint:exhaustive // the others need no more
	case Duplicate:
		k.Original, k.At[0] = earlier, history.Place{}
	case Skipped:
		k.At[1].Pos = 0
	case Drift:
		k.At[0] = history.Place{}
		if cause == "" && len(f.Keys) == 1 {
			// The witness, if there is one, is the value that was left and then the one that was found.
			k.From, k.Left, k.Unstated = []Witness{{Key: f.Keys[0]}}, []history.Place{earlier}, len(f.Witness) == 0
			if !k.Unstated {
				k.From, k.Left = f.Witness[:1], nil
			}
		}
	}
	return &k, nil
}
