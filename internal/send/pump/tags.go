package pump

import (
	"maps"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
)

// tagging is one revision of a run's tags. All of a recorder's runs share the first, and none is changed in place.
// The spool doesn't keep it, so a run whose recorder dies before the nodes have heard of it has no tags.
type tagging struct {
	revision uint32 // from 1, or 0 for no tags
	list     protocol.TagList
}

func firstTagging(tags history.Tags) *tagging {
	if len(tags) == 0 {
		return nil
	}
	return &tagging{1, protocol.ListTags(tags, 1)}
}

func (t *tagging) orNone() tagging {
	if t == nil {
		return tagging{}
	}
	return *t
}

// SetTags adds tags to the run's, as history.Tags.With does.
func (l *Log) SetTags(given history.Tags) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	old := l.tags.orNone()
	had := old.list.Tags()
	tags := had.With(given)
	if err := tags.Check(); err != nil {
		return Invalid("%v", err)
	}
	if l.err != nil || maps.Equal(tags, had) {
		return l.err
	}
	l.tags = &tagging{old.revision + 1, protocol.ListTags(tags, old.revision+1)}
	l.touch()
	return nil
}
