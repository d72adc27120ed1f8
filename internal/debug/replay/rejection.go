package replay

import (
	"bytes"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
)

// LateRejection is an event that a replica rejected, and recorded only once the values that it had read had changed.
// The record changes nothing, and its place says nothing of the order. Its payload is {"read": VALUES, "rejected": PAYLOAD}.
type LateRejection struct {
	Payload []byte
	read    []byte
}

// AsLateRejection reports whether a record is one. The Payload is the event's either way.
func AsLateRejection(r *history.Record) (LateRejection, bool) {
	if !IsLateRejection(r) {
		return LateRejection{Payload: r.Payload}, false
	}
	return LateRejection{OwnPayload(r.Payload), canon.Member(r.Payload, "read")}, true
}

// IsLateRejection reports whether a record is one. A reducer confirms that by changing nothing. It rejects the record
// if the event was wrongly rejected, and another has since had its effect.
func IsLateRejection(r *history.Record) bool {
	return r.Caveats().Has(history.RejectedEarlier) && IsLatePayload(r.Payload)
}

// IsLatePayload reports whether a payload has the form of one.
func IsLatePayload(payload []byte) bool {
	return canon.IsObject(payload) && canon.IsObject(canon.Member(payload, "read")) && len(canon.Member(payload, "rejected")) > 0
}

// OwnPayload leaves out of a payload the values of the state that such a one has.
func OwnPayload(payload []byte) []byte {
	if IsLatePayload(payload) {
		return canon.Member(payload, "rejected")
	}
	return payload
}

// HadInputsOf reports whether another record of the event has the same payload, and found all that the rejection read.
func (l LateRejection) HadInputsOf(r *history.Record) bool {
	for key, value := range canon.Members(l.read) {
		if c := r.Change(string(key)); c == nil || !isValue(c.Before, value) {
			return false
		}
	}
	return bytes.Equal(l.Payload, r.Payload)
}

// ReadOutputsOf reports whether it found what a record left, in the keys that they share.
func (l LateRejection) ReadOutputsOf(r *history.Record) bool {
	for key, value := range canon.Members(l.read) {
		if c := r.Change(string(key)); c != nil && !isValue(c.After, value) {
			return false
		}
	}
	return true
}

func isValue(recorded, json []byte) bool {
	return bytes.Equal(recorded, json) || len(recorded) == 0 && canon.IsNull(json)
}

// Throws reports whether the reducer rejects a keyed record's event as a replica may, which then goes on.
func (r *Replayer) Throws(e *timeline.Entry) (bool, error) {
	if IsLateRejection(e.Record) {
		return true, nil
	}
	keys := slices.Clone(e.Changes)
	for i := range keys {
		keys[i].After = keys[i].Before
	}
	var reach reach
	understood, err := r.call(e, keys, &reach)
	return !understood && reach.threw && err == nil, err
}
