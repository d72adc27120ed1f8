package verdict

import (
	"encoding/json"
	"errors"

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
		Witness    []witness
	}
}

// readProof reads a culprit's proof, of any version.
func readProof(c *Culprit) (*claim, error) {
	var k claim
	var old proofV1
	switch err := json.Unmarshal(c.Proof, &k); {
	case err == nil && k.Version == proofVersion:
		return &k, nil
	case err != nil || k.Version != 1 || json.Unmarshal(c.Proof, &old) != nil || old.Finding.Side&^1 != 0:
		return nil, errors.New("the culprit's proof is missing, or from another version")
	}
	f := old.Finding
	if c.Kind == Order || c.Kind == Content {
		f.Side = 1
	}
	k = claim{Version: proofVersion, Kind: c.Kind, ID: f.ID, With: f.With, From: f.Witness, Restored: c.Kind == Order}
	for i, side := range []int{1 - f.Side, f.Side} {
		k.At[i], k.WithAt[i] = history.Place{Replica: old.Replicas[side], Pos: f.At[side]}, history.Place{Replica: old.Replicas[side], Pos: f.WithAt[side]}
	}
	earlier := history.Place{Replica: old.Replicas[f.Side], Pos: f.Since}
	switch c.Kind { //nolint:exhaustive // the others need no more
	case Duplicate:
		k.Original, k.At[0] = earlier, history.Place{}
	case Skipped:
		k.At[1].Pos = 0
	case Drift:
		if k.At[0] = (history.Place{}); c.Cause == "" && len(f.Keys) == 1 {
			// The witness, if there is one, is the value that was left and then the one that was found.
			k.From, k.Left, k.Unstated = []witness{{Key: f.Keys[0]}}, []history.Place{earlier}, len(f.Witness) == 0
			if !k.Unstated {
				k.From, k.Left = f.Witness[:1], nil
			}
		}
	}
	c.Witnessed = true
	return &k, nil
}
