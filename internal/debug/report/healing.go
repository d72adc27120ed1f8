package report

import (
	"encoding/json"

	"github.com/fxamacker/cbor/v2"
)

// Healing says whether a split's damage is gone by the end of the range.
// In JSON and in CBOR it is false, true or null, so a reader that expects a
// boolean takes an unknown healing for none.
type Healing uint8

// The three answers.
const (
	Unhealed       Healing = iota // the records show that the damage is still there
	Healed                        // they show that it is gone
	HealingUnknown                // they prove neither
)

// HealedIf is the answer where the records prove it either way.
func HealedIf(gone bool) Healing {
	if gone {
		return Healed
	}
	return Unhealed
}

// And is the healing of two parts of one damage: it lasts if either does, and is gone only if both are.
func (h Healing) And(other Healing) Healing {
	if h == Unhealed || other == Healed {
		return h
	}
	return other
}

// String answers the question "has it healed?".
func (h Healing) String() string {
	return [...]string{Unhealed: "no", Healed: "yes", HealingUnknown: "unknown"}[h]
}

// MarshalJSON implements json.Marshaler.
func (h Healing) MarshalJSON() ([]byte, error) { return json.Marshal(h.nullable()) }

// UnmarshalJSON implements json.Unmarshaler.
func (h *Healing) UnmarshalJSON(text []byte) error { return h.decode(text, json.Unmarshal) }

// MarshalCBOR implements cbor.Marshaler.
func (h Healing) MarshalCBOR() ([]byte, error) { return cbor.Marshal(h.nullable()) }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (h *Healing) UnmarshalCBOR(data []byte) error { return h.decode(data, cbor.Unmarshal) }

func (h Healing) nullable() *bool {
	if h == HealingUnknown {
		return nil
	}
	return new(h == Healed)
}

func (h *Healing) decode(data []byte, unmarshal func([]byte, any) error) error {
	var healed *bool
	err := unmarshal(data, &healed)
	*h = HealingUnknown
	if healed != nil {
		*h = HealedIf(*healed)
	}
	return err
}
