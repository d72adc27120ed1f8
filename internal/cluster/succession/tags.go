package succession

import (
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/field"
	"example.com/splitpoint/internal/format/source"
)

// knownTags spares a head the decoding of each run's, since all of a server's runs have the same.
var knownTags, _ = lru.New[string, history.Tags](1024) // fails only for a size below one

// tagsOf is protocol.TagList.Tags. The caller must not change them.
func tagsOf(list protocol.TagList) history.Tags {
	if len(list) == 0 {
		return nil
	}
	key := make([]byte, 0, 256)
	for i := range list {
		key = append(field.Uints(key, uint64(list[i].To)), list[i].Prev[:]...)
	}
	tags, isKnown := knownTags.Peek(string(key))
	if !isKnown {
		tags = list.Tags()
		knownTags.Add(string(key), tags)
	}
	return tags
}

// tagged is source.Log.Tagged. A run's tags expire with its last record.
func (l *Log) tagged() (all []source.Tagged) {
	var before protocol.TagList // of the last piece, if that is in all
	for _, p := range l.Pieces {
		list := p.Run.TagList()
		if p.To <= l.Expired {
			continue
		} else if before != nil && slices.Equal(list, before) {
			all[len(all)-1].Last = p.To
			continue
		}
		before = nil
		if tags := tagsOf(list); tags != nil {
			all, before = append(all, source.Tagged{First: max(p.From, l.Expired+1), Last: p.To, Tags: tags}), list
		}
	}
	return all
}

// silentHosts is source.Log.SilentHosts, given the sessions that vouch for the log.
func (l *Log) silentHosts(live map[protocol.Session]bool) (hosts []string) {
	for _, r := range l.Unsealed() {
		if live[r.Session] && !r.Abandoned {
			continue
		}
		if host := r.TagList().Tags()[history.HostTag]; host != "" {
			hosts = append(hosts, host)
		}
	}
	return hosts
}
