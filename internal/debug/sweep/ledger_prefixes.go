package sweep

import (
	"context"
	"slices"
	"time"

	"example.com/splitpoint/internal/format/source"
)

// A webhook's sweepers may be given another prefix, and with it another ledger. They find the one with no prefix
// by its key. A signpost, which is a mark named for the webhook, holds the key of the last one that had a prefix.

// adoptPosts takes in, once, what the sweepers of other prefixes have posted to the same webhook since the ledger was saved.
// With no webhook that is all that they found, since the metrics page by its time.
func (l *ledger) adoptPosts(ctx context.Context, nodes Cluster, since time.Time) error {
	if l.signpost != nil {
		return nil
	}
	key := ledgerKey + "-to-" + l.webhook
	signpost, err := nodes.Mark(ctx, l.room, key, 0)
	if err != nil {
		return err
	}
	for _, other := range []string{string(signpost.Value), ledgerKey} {
		if other == "" || other == l.key() {
			continue
		}
		mark, err := nodes.Mark(ctx, l.room, other, 0)
		if err != nil {
			return err
		}
		if stored := decodeLedger(mark.Value); stored.Webhook == l.webhook && stored.Saved.After(since) {
			l.merge(slices.DeleteFunc(stored.Entries, func(e entry) bool { return !e.Announced && l.webhook != "" }))
		}
	}
	signpost.Key, l.signpost = key, &signpost
	return nil
}

func (l *ledger) saveSignpost(ctx context.Context, nodes Cluster) (saved bool, err error) {
	if l.prefix == "" || l.signpost == nil || string(l.signpost.Value) == l.key() {
		return true, nil
	}
	next := source.Mark{Key: l.signpost.Key, Version: l.signpost.Version + 1, Value: []byte(l.key())}
	if saved, err = nodes.SaveMark(ctx, l.room, next); saved {
		l.signpost = &next
	}
	return saved, err
}
