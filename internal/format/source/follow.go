package source

import (
	"context"
	"errors"
	"slices"

	"example.com/splitpoint/history"
)

// MaxSequel is the most records of one log that Follow returns.
const MaxSequel = 1 << 13

// ErrNotPlain says that more has happened to a room than that its logs grew. Head
// and Read can tell what.
var ErrNotPlain = errors.New("the room's logs have not simply grown")

// UnknownTime is that of a followed record which came without its own.
const UnknownTime = 0

// Sequel is the newest records of a log that its reader knows up to there.
type Sequel struct {
	Replica string
	Epoch   uint64 // as in Log
	From    history.Pos

	// Records run from From to the log's end, or as far as MaxSequel allows if
	// More is set. Their positions are arbitrary, and their times may be
	// UnknownTime, since replicas that have the same content for an event may share one record.
	Records []*history.Record
	More    bool
	Chain   history.ChainHash // after the last record, if there are any
}

// Follower is a Source that has a cheaper way to Follow than Head and Read.
type Follower interface {
	Follow(ctx context.Context, room string, sequels []Sequel) (done func(), err error)
}

// Follow fills in a new sequel for each of a room's logs, in order of replica.
// Unless it fails, the records are valid until the caller calls done.
func Follow(ctx context.Context, src Source, room string, sequels []Sequel) (done func(), err error) {
	if follower, ok := src.(Follower); ok {
		if done, err = follower.Follow(ctx, room, sequels); err == nil && !slices.ContainsFunc(sequels, Sequel.lacks) {
			return done, nil
		}
		// After a failure no one node may have all the records, and yet they have only grown.
		for i, s := range sequels {
			sequels[i] = Sequel{Replica: s.Replica, Epoch: s.Epoch, From: s.From}
		}
	}
	if err = followByHead(ctx, src, room, sequels); err == nil && slices.ContainsFunc(sequels, Sequel.lacks) {
		err = ErrNotPlain
	}
	return func() {}, err
}

func (s Sequel) lacks() bool {
	unplaced := func(r *history.Record) bool {
		return r == nil || r.Extra != nil && r.Extra.Taken.Run != 0 && r.Extra.From.Pos == 0
	}
	return slices.ContainsFunc(s.Records, unplaced) || s.More && s.Chain == history.ChainHash{}
}

func followByHead(ctx context.Context, src Source, room string, sequels []Sequel) error {
	head, err := src.Head(ctx, room)
	if err != nil {
		return err
	}
	if !slices.EqualFunc(head.Logs, sequels, func(l Log, s Sequel) bool { return l.Replica == s.Replica && l.Epoch == s.Epoch }) {
		return ErrNotPlain
	}
	var ranges []Range
	for i, l := range head.Logs {
		if s := &sequels[i]; l.End >= s.From {
			// The first records of a run can show that it has forked the log just before it.
			if slices.ContainsFunc(l.Missing, func(m Missing) bool { return m.Reason == Chain && m.To+MaxSequel >= s.From }) {
				return ErrNotPlain
			}
			s.Extend(l.End, l.Chain)
			ranges = append(ranges, Range{s.Replica, s.From, s.Next() - 1})
		}
	}
	spans, err := src.Read(Under(ctx, head), room, ranges)
	if errors.Is(err, ErrRearranged) {
		return ErrNotPlain
	}
	for i := range sequels {
		sequels[i].Fill(spans)
	}
	return err
}

// Next is the first position that the sequel has no place for.
func (s *Sequel) Next() history.Pos { return s.From + history.Pos(len(s.Records)) }

// Extend makes empty places for the records through end.
// If that would be too many, it leaves Chain for Fill to find.
func (s *Sequel) Extend(end history.Pos, chain history.ChainHash) {
	if end < s.Next() || s.More {
		return
	}
	if s.More = end-s.From >= MaxSequel; s.More {
		if end, chain = s.From+MaxSequel-1, (history.ChainHash{}); end < s.Next() {
			return
		}
	}
	s.Records, s.Chain = append(s.Records, make([]*history.Record, end+1-s.Next())...), chain
}

// Fill puts in the records that it has places for. The spans must be the logs' own.
func (s *Sequel) Fill(spans []history.Span) {
	for i := range spans {
		span := &spans[i]
		for pos := max(span.First(), s.From); span.Replica == s.Replica && pos <= span.Last() && pos < s.Next(); pos++ {
			if s.Records[pos-s.From] = &span.Records[pos-span.First()]; s.More && pos == s.Next()-1 {
				s.Chain = span.ChainAt(pos)
			}
		}
	}
}
