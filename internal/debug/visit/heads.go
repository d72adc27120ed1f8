package visit

import (
	"slices"
	"time"

	"example.com/splitpoint/internal/format/source"
)

// A head need only have the records that were acknowledged, and the sweeper may have read newer ones on one node.
// A book that rests on records which a head lacks is discarded. So the sweeper first gives those time to arrive.

// resendGrace is how long after a book was saved its newest records may still be on their way to a second node.
const resendGrace = 20 * time.Second

// head returns one that has all that the book rests on, if the recorders keep up.
func (r *room) head() (source.Head, error) {
	isLive := func(l source.Log) bool { return l.Tail == source.Live }
	head, err := r.src.Head(r.ctx, r.name)
	if ahead := r.book().ReadPast(head); err == nil && len(ahead) > 0 && slices.ContainsFunc(head.Logs, isLive) {
		return r.src.FreshHead(r.ctx, r.name, ahead)
	}
	return head, err
}

// awaitSweptRecords fails while a head lacks records that the book rests on, and that their recorder may yet send.
func (r *room) awaitSweptRecords(head source.Head) error {
	if time.Since(time.Unix(0, int64(r.book().Version))) > resendGrace {
		return nil
	}
	for _, l := range head.Logs {
		if anchor := r.book().Anchors[l.Replica]; !l.Ended() && anchor.Epoch == l.Epoch && anchor.Pos > l.End {
			lacked := source.Range{Replica: l.Replica, From: l.End + 1, To: anchor.Pos}
			return &source.MissingError{Missing: []source.Missing{{Range: lacked, Reason: source.Unavailable}}}
		}
	}
	return nil
}
