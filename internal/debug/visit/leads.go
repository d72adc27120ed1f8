package visit

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lookup"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// A lead begins where an index has just been extended, and takes only records that are at hand. Anything unusual ends it,
// and its segment is then read again when that is due.

// mayLead reports whether a log goes on from a position with no record missing, and will.
func mayLead(l *timeline.Log, from history.Pos) bool {
	return !l.Ended() && from <= l.End+1 && len(l.Lacks(from, l.End)) == 0
}

// beginLeads gives one to each of some indexes that has none, and has come as far as it can.
func (r *room) beginLeads(extended []lookup.Growth) error {
	for _, g := range extended {
		if r.leads[g.Log.Replica] != nil || g.Index.Through+g.Index.Segment <= g.Log.End || !mayLead(g.Log, g.Index.Through+1) {
			continue
		}
		lead, err := g.Index.NewLead(g.Log)
		if lead != nil {
			err = lead.CatchUp(g.Log)
		}
		if err != nil {
			return err
		} else if lead == nil {
			continue
		}
		if r.leads == nil {
			r.leads = map[string]*lookup.Lead{}
		}
		r.leads[g.Log.Replica] = lead
	}
	return nil
}

// catchUpLeads gives them the open room's new records.
func (r *room) catchUpLeads(behind bool) error {
	for replica, lead := range r.leads {
		l, err := r.watch.Forest().Log(replica)
		if err != nil || behind || !l.Room.HoldsItsNews() || !mayLead(l, lead.Next()) {
			delete(r.leads, replica)
		} else if err := lead.CatchUp(l); err != nil {
			return err
		}
	}
	return nil
}

// followWithLead gives a log's lead the records that have been followed.
func (r *room) followWithLead(s source.Sequel) {
	lead := r.leads[s.Replica]
	for i := 0; i < len(s.Records) && lead != nil; i++ {
		if s.Records[i].Time == source.UnknownTime || lead.Next() != s.From+history.Pos(i) {
			delete(r.leads, s.Replica)
			return
		}
		lead.Take(s.Records[i])
	}
}
