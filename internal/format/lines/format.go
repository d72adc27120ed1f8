package lines

import (
	"slices"
	"strconv"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/canon"
)

// Append appends a record's history line, newline included. If state is not
// nil, the line also gives it, as "hash", and a recorder's stamp, as
// "captured". Parse ignores both, so the line records the same content again.
func Append(b []byte, room, replica string, r *history.Record, state *history.StateHash) []byte {
	r = r.AsWritten()
	b = strconv.AppendUint(append(appendNames(b, room, replica), `,"pos":`...), uint64(r.Pos), 10)
	switch r.Kind {
	case history.Event:
		b = appendEvent(b, r)
	case history.Restore:
		b = appendRestore(append(b, ','), r)
	case history.Check:
		if b = append(b, `,"check":{`...); len(r.Extra.Cut) > 0 {
			b = append(appendCut(b, r.Extra.Cut), ',')
		}
		b = append(appendState(b, r), '}')
	}
	if !r.Stamped {
		b = appendTime(append(b, `,"time":`...), r.Time)
	}
	if r.Extra != nil && r.Extra.Build != "" {
		b = canon.AppendText(append(b, `,"reducer":`...), r.Extra.Build)
	}
	if r.Extra != nil && r.Extra.OwnHash != "" {
		b = canon.AppendText(append(b, `,"own_hash":`...), r.Extra.OwnHash)
	}
	if state != nil {
		b = canon.AppendText(append(b, `,"hash":`...), state.String())
		if r.Stamped {
			b = appendTime(append(b, `,"captured":`...), r.Time)
		}
	}
	return append(b, "}\n"...)
}

// AppendRestore appends a restore's line with no room, replica or position, for whoever loads its state to add those.
func AppendRestore(b []byte, r *history.Record) []byte {
	return append(appendRestore(append(b, '{'), r), "}\n"...)
}

func appendRestore(b []byte, r *history.Record) []byte {
	b = appendState(append(appendCut(append(b, `"restore":{`...), r.Extra.Cut), ','), r)
	if from := r.Extra.From; from.Pos != 0 {
		b = canon.AppendText(append(b, `,"from":{"replica":`...), from.Replica)
		b = append(strconv.AppendUint(append(b, `,"pos":`...), uint64(from.Pos), 10), '}')
	}
	return append(b, '}')
}

// AppendMembers appends the line in which a replica names all its room's replicas.
func AppendMembers(b []byte, room, replica string, members []string) []byte {
	b = append(appendNames(b, room, replica), `,"members":[`...)
	for _, member := range members {
		b = append(canon.AppendText(b, member), ',')
	}
	return append(closeList(b, ']'), "}\n"...)
}

func appendNames(b []byte, room, replica string) []byte {
	b = canon.AppendText(append(b, `{"room":`...), room)
	return canon.AppendText(append(b, `,"replica":`...), replica)
}

func appendEvent(b []byte, r *history.Record) []byte {
	b = append(appendID(append(b, `,"id":`...), r.ID), `,"parents":[`...)
	for _, parent := range r.Parents {
		b = append(appendID(b, parent), ',')
	}
	b = appendValue(append(closeList(b, ']'), `,"payload":`...), r.Payload)
	if r.Whole() && len(r.Changes) == 1 {
		b = appendValue(append(b, `,"whole":{"before":`...), r.Changes[0].Before)
		b = appendValue(append(b, `,"after":`...), r.Changes[0].After)
		if len(r.Extra.Snapshot) > 0 {
			b = append(append(b, `,"state":`...), r.Extra.Snapshot...)
		}
		return append(b, '}')
	}
	b = append(b, `,"before":{`...)
	for _, c := range r.Changes {
		b = appendMember(b, c.Key, c.Before)
	}
	return appendAfter(append(closeList(b, '}'), `,"after":`...), r.Changes)
}

func appendAfter(b []byte, changes []history.Change) []byte {
	b = append(b, '{')
	for _, c := range changes {
		b = appendMember(b, c.Key, c.After)
	}
	return closeList(b, '}')
}

func appendState(b []byte, r *history.Record) []byte {
	if r.Whole() {
		if b = append(b, `"whole":{`...); len(r.Changes) > 0 {
			b = appendMember(b, "hash", r.Changes[0].After)
		}
		if len(r.Extra.Snapshot) > 0 {
			b = appendMember(b, "state", r.Extra.Snapshot)
		}
		return closeList(b, '}')
	}
	if r.Extra.Listed {
		return appendAfter(append(b, `"state":`...), r.Changes)
	}
	return canon.AppendText(append(b, `"hash":`...), r.Extra.State.String())
}

// appendCut writes a cut's tops, and its holes if it has any. A source has
// checked the cut already, so one that doesn't decode is written as null.
func appendCut(b, encoded []byte) []byte {
	var origins history.Origins
	cut, err := history.ReadCut(&origins, encoded)
	if err != nil {
		return append(b, `"cut":null`...)
	}
	b = append(b, `"cut":{`...)
	for top := range cut.Tops() {
		b = appendMember(b, origins.ID(top).Origin, strconv.AppendUint(nil, top.Seq, 10))
	}
	if b = closeList(b, '}'); !cut.HasHoles() {
		return b
	}
	b = append(b, `,"except":[`...)
	for _, hole := range sortedHoles(cut) {
		b = appendID(append(b, '['), hole[0])
		b = append(appendID(append(b, ','), hole[1]), "],"...)
	}
	return closeList(b, ']')
}

// sortedHoles lists the first and the last event of each hole.
func sortedHoles(cut *history.Cut) (holes [][2]history.ID) {
	for dot, last := range cut.Holes() {
		first := cut.Origins().ID(dot)
		holes = append(holes, [2]history.ID{first, {Origin: first.Origin, Seq: last}})
	}
	slices.SortFunc(holes, func(a, b [2]history.ID) int { return a[0].Compare(b[0]) })
	return holes
}

func appendID(b []byte, id history.ID) []byte {
	b = canon.AppendText(b, id.Origin)
	return append(strconv.AppendUint(append(b[:len(b)-1], ':'), id.Seq, 10), '"')
}

func appendTime(b []byte, nanos int64) []byte {
	return append(time.Unix(0, nanos).UTC().AppendFormat(append(b, '"'), time.RFC3339Nano), '"')
}

func appendMember(b []byte, name string, value []byte) []byte {
	return append(appendValue(append(canon.AppendText(b, name), ':'), value), ',')
}

func appendValue(b, value []byte) []byte {
	if len(value) == 0 {
		return append(b, "null"...)
	}
	return append(b, value...)
}

// closeList ends a list whose every item was followed by a comma.
func closeList(b []byte, bracket byte) []byte {
	if b[len(b)-1] == ',' {
		b = b[:len(b)-1]
	}
	return append(b, bracket)
}
