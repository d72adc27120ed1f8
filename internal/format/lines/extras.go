package lines

import (
	"errors"
	"slices"
	"strconv"
	"unicode/utf8"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/canon"
)

func parseMembers(value []byte) (members []string, err error) {
	for element := range canon.Elements(value) {
		name, err := parseName("members", element)
		if err != nil {
			return nil, err
		}
		members = append(members, name)
	}
	if members == nil {
		return nil, wrong("members", value, "an array of the room's replicas")
	}
	return members, history.CheckMembers(members)
}

func parseTags(value []byte) (history.Tags, error) {
	tags, isSound := history.Tags{}, canon.IsObject(value)
	for name, text := range canon.Members(value) {
		if isSound = isSound && canon.IsText(text); isSound {
			tags[string(name)] = string(canon.Text(text))
		}
	}
	if !isSound {
		return nil, wrong("tags", value, `an object of texts, such as {"arch":"arm64"}`)
	}
	return tags, tags.Check()
}

func (f *fields) wholeChange(r *history.Record, extra *history.Extra) error {
	if given(f.before)+given(f.after) > 0 {
		return errors.New(`"whole" takes the place of "before" and "after"`)
	}
	before, after := canon.Member(f.whole, "before"), canon.Member(f.whole, "after")
	for _, hash := range [...][]byte{before, after} {
		if !canon.IsText(hash) && string(hash) != "null" {
			return wrong("whole", f.whole, `an object with the strings "before" and "after"`)
		}
	}
	r.Changes = append(r.Changes, history.Change{Key: history.WholeKey, Before: present(before), After: present(after)})
	extra.Whole, extra.Snapshot = true, canon.Member(f.whole, "state")
	return nil
}

func parseRestore(object []byte, r *history.Record, extra *history.Extra) (err error) {
	if extra.Cut, err = parseCut("restore", object); err != nil {
		return err
	}
	if from := canon.Member(object, "from"); !canon.IsNull(from) {
		if err := parseFrom(from, extra); err != nil {
			return err
		}
	}
	return parseState("restore", object, r, extra)
}

// parseFrom reads where a snapshot was taken: at a position, or at a record of a run with automatic positions.
func parseFrom(from []byte, extra *history.Extra) error {
	replica, err := parseName("restore.from.replica", canon.Member(from, "replica"))
	if err != nil {
		return err
	}
	pos, run := canon.Member(from, "pos"), canon.Member(from, "run")
	if pos != nil || run == nil {
		extra.From.Replica = replica
		extra.From.Pos, err = parsePos("restore.from.pos", pos)
		return err
	}
	tag, err := strconv.ParseUint(borrow(canon.Text(run)), 16, 64)
	if err != nil || tag == 0 {
		return wrong("restore.from.run", run, "the text that record printed for the snapshot")
	}
	number, err := parsePos("restore.from.number", canon.Member(from, "number"))
	extra.Taken = history.Counted{Replica: replica, Run: tag, Number: uint64(number)}
	return err
}

func parseCheck(object []byte, r *history.Record, extra *history.Extra) (err error) {
	if given(canon.Member(object, "cut"))+given(canon.Member(object, "except")) > 0 {
		if extra.Cut, err = parseCut("check", object); err != nil {
			return err
		}
	}
	return parseState("check", object, r, extra)
}

// parseCut reads the "cut" and the "except" of a restore or a check.
func parseCut(field string, object []byte) ([]byte, error) {
	tops := canon.Member(object, "cut")
	if !canon.IsObject(tops) {
		return nil, wrong(field+".cut", tops, `an object that gives each origin's last event, such as {"a":10}`)
	}
	var origins history.Origins
	cut := history.NewCut(&origins)
	for origin, value := range canon.Members(tops) {
		seq, ok := canon.Int(value)
		if !ok || seq < 0 || seq > history.MaxPos || len(origin) == 0 || len(origin) > history.MaxNameBytes || !utf8.Valid(origin) {
			return nil, wrong(field+".cut", tops, "origins with whole numbers from 0 to 2^62")
		}
		cut.AddThrough(origins.Dot(history.ID{Origin: borrow(origin), Seq: uint64(seq)}))
	}
	if except := canon.Member(object, "except"); !canon.IsNull(except) {
		holes, ok := parseHoles(&origins, except)
		if !ok {
			return nil, wrong(field+".except", except, `up to 1000 ranges of one origin's events, such as [["a:3","a:5"]]`)
		}
		cut = cut.Without(holes)
	}
	return cut.Bytes(), nil
}

// maxHoles bounds the work of parseHoles, which is quadratic.
const maxHoles = 1000

func parseHoles(origins *history.Origins, value []byte) (holes *history.Cut, ok bool) {
	holes = history.NewCut(origins)
	ranges := slices.Collect(canon.Elements(value))
	if !canon.IsArray(value) || len(ranges) > maxHoles {
		return nil, false
	}
	for _, element := range ranges {
		ends := slices.Collect(canon.Elements(element))
		if len(ends) != 2 {
			return nil, false
		}
		first, firstErr := parseID("", ends[0])
		last, lastErr := parseID("", ends[1])
		if firstErr != nil || lastErr != nil || first.Origin != last.Origin || first.Seq > last.Seq {
			return nil, false
		}
		earlier, through := history.NewCut(origins), history.NewCut(origins)
		first.Seq--
		earlier.AddThrough(origins.Dot(first))
		through.AddThrough(origins.Dot(last))
		holes = holes.Union(through.Without(earlier))
	}
	return holes, true
}

// parseState reads the "state", the "hash" or the "whole" of a restore or a check.
func parseState(field string, object []byte, r *history.Record, extra *history.Extra) error {
	state, hash, whole := canon.Member(object, "state"), canon.Member(object, "hash"), canon.Member(object, "whole")
	switch {
	case given(whole) == 1:
		return parseWholeState(field, whole, r, extra)
	case given(state)+given(hash) != 1:
		return wrong(field, object, `an object with either "state" or "hash", or with "whole"`)
	case given(hash) == 1:
		if extra.State.UnmarshalText(canon.Text(hash)) != nil {
			return wrong(field+".hash", hash, "a state hash of 32 hexadecimal digits")
		}
		return nil
	case !canon.IsObject(state):
		return wrong(field+".state", state, "an object of keys and values")
	}
	extra.Listed = true
	for key, value := range canon.Members(state) {
		if !canon.IsNull(value) {
			r.Changes = append(r.Changes, history.Change{Key: borrow(key), After: value})
			extra.State = extra.State.Add(history.KeyHash(borrow(key), value))
		}
	}
	return nil
}

func parseWholeState(field string, whole []byte, r *history.Record, extra *history.Extra) error {
	hash := present(canon.Member(whole, "hash"))
	if !canon.IsObject(whole) || hash != nil && !canon.IsText(hash) {
		return wrong(field+".whole", whole, `an object with the product's "hash", as a string, and its "state"`)
	}
	extra.Whole, extra.Snapshot = true, canon.Member(whole, "state")
	if hash != nil {
		r.Changes = append(r.Changes, history.Change{Key: history.WholeKey, After: hash})
		extra.Listed, extra.State = true, history.KeyHash(history.WholeKey, hash)
	}
	return nil
}
