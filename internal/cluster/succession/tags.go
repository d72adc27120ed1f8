package succession

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
)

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
		if tags := list.Tags(); tags != nil {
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
