package source

import "example.com/splitpoint/history"

// Tagged is the positions of one run, or of several in a row, with the tags that say where those ran.
type Tagged struct {
	First history.Pos  `json:"first"`
	Last  history.Pos  `json:"last"`
	Tags  history.Tags `json:"tags"`
}

// TagsAt returns the tags of the run that wrote a position, or nil. They must not be changed.
func (l *Log) TagsAt(pos history.Pos) history.Tags {
	for _, t := range l.Tagged {
		if t.First <= pos && pos <= t.Last {
			return t.Tags
		}
	}
	return nil
}

// HasOneSetOfTags reports whether TagsAt gives the same for all of the log's retained positions.
func (l *Log) HasOneSetOfTags() bool {
	return len(l.Tagged) == 0 || len(l.Tagged) == 1 && l.Tagged[0].First <= l.Expired+1 && l.Tagged[0].Last >= l.End
}
