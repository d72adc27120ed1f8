package kv

import (
	"bytes"
	"strconv"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/canon"
)

// value is a key's members, as JSON. One that is absent is nil.
type value struct {
	count, id, ts, value []byte
	// foreign holds the members that kv never writes, each after a comma. They
	// are kept, so that the events after a corrupting one still replay.
	foreign []byte
}

func parseValue(text []byte) (v value, err error) {
	for name, member := range canon.Members(text) {
		switch string(name) {
		case "count":
			v.count = member
		case "id":
			v.id = member
		case "ts":
			v.ts = member
		case "value":
			v.value = member
		default:
			v.foreign = appendMember(canon.AppendText(append(v.foreign, ','), name), ":", member)
		}
	}
	if len(text) > 0 && !canon.IsObject(text) {
		err = reject("the key's value is not an object")
	}
	return v, err
}

// store appends the value to buffer, and points the key's After at it.
func (v *value) store(buffer []byte, key *history.Change) []byte {
	start := len(buffer)
	buffer = v.append(buffer)
	key.After = buffer[start:len(buffer):len(buffer)]
	return buffer
}

func (v *value) append(b []byte) []byte {
	start := len(b)
	b = appendMember(b, `,"count":`, v.count)
	b = appendMember(b, `,"id":`, v.id)
	b = appendMember(b, `,"ts":`, v.ts)
	b = appendMember(b, `,"value":`, v.value)
	b = append(append(b, v.foreign...), '}')
	b[start] = '{'
	if v.foreign != nil {
		b, _ = canon.Faithful.Append(b[:start], bytes.Clone(b[start:])) // only sorts: every member is canonical
	}
	return b
}

func appendMember(b []byte, lead string, member []byte) []byte {
	if member == nil {
		return b
	}
	return append(append(b, lead...), member...)
}

func appendID(b []byte, id history.ID) []byte {
	b = canon.AppendText(b, id.Origin)
	b[len(b)-1] = ':'
	return append(strconv.AppendUint(b, id.Seq, 10), '"')
}
