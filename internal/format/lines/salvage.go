package lines

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/canon"
)

// maxMemberBytes has room for a name whose every byte is escaped.
const maxMemberBytes = 8 * history.MaxNameBytes

// salvage finds the log and the position of a line that can't be parsed, or is
// too long to keep. It follows only strings and brackets, and parses each of the
// line's short members by itself, so a fault in one doesn't hide the others.
type salvage struct {
	depth, objects    int
	inString, escaped bool
	member            []byte // the unfinished one, up to a byte past the limit
	found             fields
	ambiguous         bool // a name or the position occurs twice
}

// scan takes the next part of the line.
func (s *salvage) scan(part []byte) {
	for _, c := range part {
		switch {
		case s.inString:
			s.inString, s.escaped = s.escaped || c != '"', !s.escaped && c == '\\'
		case c == '"':
			s.inString = true
		case s.depth == 0 && c == '{':
			s.depth, s.objects, s.member = 1, s.objects+1, s.member[:0]
			continue
		case s.depth == 1 && (c == ',' || c == '}'):
			if s.endMember(); c == '}' {
				s.depth = 0
			}
			continue
		case c == '{' || c == '[':
			s.depth++
		case c == '}' || c == ']':
			s.depth--
		}
		if len(s.member) <= maxMemberBytes {
			s.member = append(s.member, c)
		}
	}
}

func (s *salvage) endMember() {
	if len(s.member) <= maxMemberBytes {
		_, _, _ = canon.Usual.Fields(nil, slices.Concat([]byte("{"), s.member, []byte("}")), func(name, value []byte, _ bool) {
			if field := s.found.named(name); field == &s.found.room || field == &s.found.replica || field == &s.found.pos {
				s.ambiguous, *field = s.ambiguous || *field != nil, value
			}
		})
	}
	s.member = s.member[:0]
}

// balanced reports whether the line has the outline of one whole object.
func (s *salvage) balanced() bool { return s.objects == 1 && s.depth == 0 && !s.inString }

// stray reports whether the line is whole, and gives both names as texts of which one can be no log's.
func (s *salvage) stray() bool {
	room, _, _ := s.place()
	return room == "" && s.balanced() && !s.ambiguous && canon.IsText(s.found.room) && canon.IsText(s.found.replica)
}

// room returns the room's name, if the line gave that.
func (s *salvage) room() string {
	if room, err := parseName("", s.found.room); err == nil {
		return room
	}
	return ""
}

// place returns no names unless the line gave both, and no position unless it gave one too.
func (s *salvage) place() (room, replica string, pos history.Pos) {
	room, roomErr := parseName("", s.found.room)
	replica, replicaErr := parseName("", s.found.replica)
	if roomErr != nil || replicaErr != nil || s.ambiguous {
		return "", "", 0
	}
	pos, _ = parsePos("", s.found.pos)
	return room, replica, pos
}
