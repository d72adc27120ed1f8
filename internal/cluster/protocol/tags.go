package protocol

import (
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/format/field"
)

// A claim keeps its run's history.Tags in empty Jumps, which the readers of v0.5 pass over:
//
//	From  tagsMark
//	To    the list's revision, times 256, plus the piece's number
//	Prev  16 bytes of the list, the last filled up with zeros
//
// The list has, for each tag in order of name, its place in usualTags from 1, or else 0 and its name; and then its value.
// Numbers and texts are as in package field, and an empty name ends it. The highest revision stands.

const (
	tagsMark = renewalMark - 3
	// tagsLevel is the level from which nodes keep tags. Older ones would keep every revision, and never match their peers.
	tagsLevel    cluster.Level = 3
	tagPieceBits               = 8
	tagPieceSize               = len(history.ChainHash{})
	// mostTagPieces has room for any list that history.Tags.Check accepts, whose tags take up to 5 bytes beside their texts.
	mostTagPieces = 2 * history.MaxTagsBytes / tagPieceSize
)

// usualTags take one byte in place of their names. They are part of the format, and can't change.
var usualTags = []string{"host", "arch", "runtime", "time_zone", "locale"}

// TagList is one revision of a run's tags, as its claim has them. It is never changed in place.
type TagList []Jump

// ListTags takes tags that have been checked.
func ListTags(tags history.Tags, revision uint32) (list TagList) {
	var text []byte
	for _, name := range slices.Sorted(maps.Keys(tags)) {
		usual := slices.Index(usualTags, name) + 1
		if text = field.Uints(text, uint64(usual)); usual == 0 {
			text = field.Text(text, name)
		}
		text = field.Text(text, tags[name])
	}
	if text == nil && revision > 0 { // it has to replace the list before
		text = []byte{0}
	}
	for piece := range slices.Chunk(text, tagPieceSize) {
		mark := Jump{From: tagsMark, To: history.Pos(revision)<<tagPieceBits | history.Pos(len(list))}
		copy(mark.Prev[:], piece)
		list = append(list, mark)
	}
	return list
}

// Tags reads the list. It is nil if that is empty or unsound.
func (l TagList) Tags() history.Tags {
	var text []byte
	for i, piece := range l {
		if piece.tagPiece() != i {
			return nil
		}
		text = append(text, piece.Prev[:]...)
	}
	in, tags := field.NewReader(append(text, 0, 0)), history.Tags{}
	for {
		var name string
		if usual := in.Uint(); usual == 0 {
			name = in.Text()
		} else if usual <= uint64(len(usualTags)) {
			name = usualTags[usual-1]
		}
		if name == "" {
			break
		}
		tags[name] = in.Text()
	}
	if in.Failed() || len(tags) == 0 || tags.Check() != nil {
		return nil
	}
	return tags
}

// TagList returns the run's. One that was recorded below level 3 has none.
func (c *Claim) TagList() TagList {
	first := slices.IndexFunc(c.Jumps, Jump.holdsTags)
	if first < 0 {
		return nil
	}
	end := first + 1
	for end < len(c.Jumps) && c.Jumps[end].holdsTags() {
		end++
	}
	return TagList(c.Jumps[first:end:end])
}

// AddTags adds a list, unless the claim has a later one.
func (c *Claim) AddTags(list TagList) {
	if len(list) > 0 {
		c.Jumps = uniteJumps(c.Jumps, list)
	}
}

func (j Jump) holdsTags() bool { return j.From == tagsMark && j.To < tagsMark }

func (j Jump) tagPiece() int { return int(j.To % (1 << tagPieceBits)) }

// keepNewestTags leaves, of sorted jumps' tags, one piece of each number from the highest revision.
func keepNewestTags(jumps []Jump) []Jump {
	var newest history.Pos
	for _, j := range jumps {
		if j.holdsTags() {
			newest = max(newest, j.To>>tagPieceBits)
		}
	}
	jumps = slices.DeleteFunc(jumps, func(j Jump) bool {
		return j.holdsTags() && (j.To>>tagPieceBits < newest || j.tagPiece() >= mostTagPieces)
	})
	return slices.CompactFunc(jumps, func(a, b Jump) bool { return a.holdsTags() && b.holdsTags() && a.To == b.To })
}

// TaggedRuns names, by their random Tag, the openings of one request that share a list.
type TaggedRuns struct {
	_    struct{} `cbor:",toarray"`
	List TagList
	Runs []uint64
}

// CarryTags puts its openings' tags where the request can carry them.
func (r *OpenRequest) CarryTags() {
	for i := range r.Logs {
		o := &r.Logs[i]
		if len(o.Tags) == 0 {
			continue
		}
		if n := len(r.Tagged); n == 0 || !slices.Equal(r.Tagged[n-1].List, o.Tags) {
			r.Tagged = append(r.Tagged, TaggedRuns{List: o.Tags})
		}
		last := &r.Tagged[len(r.Tagged)-1]
		last.Runs = append(last.Runs, o.Tag)
	}
}

// HandOutTags undoes CarryTags, if a level keeps tags.
func (r *OpenRequest) HandOutTags(level cluster.Level) {
	if level < tagsLevel || len(r.Tagged) == 0 {
		return
	}
	lists := make(map[uint64]TagList, len(r.Logs))
	for _, tagged := range r.Tagged {
		list := slices.DeleteFunc(uniteJumps(nil, tagged.List), func(j Jump) bool { return !j.holdsTags() })
		for _, run := range tagged.Runs {
			lists[run] = list
		}
	}
	for i := range r.Logs {
		r.Logs[i].Tags = lists[r.Logs[i].Tag]
	}
}
