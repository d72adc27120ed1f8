package sweep

import (
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// These keep the Board's calls to a credential's prefix: see protocol.Guard.

func guardChanges(from *wire.Session, request changesRequest, answer func(changesRequest) (changes, error)) (changes, error) {
	c, err := answer(request)
	return changes{
		Rooms: protocol.NamesWithin(from.Prefix, c.Rooms),
		Busy:  protocol.NamesWithin(from.Prefix, c.Busy),
		Asked: protocol.NamesWithin(from.Prefix, c.Asked),
		Next:  c.Next.Within(from.Prefix),
	}, err
}

func guardSurvey(from *wire.Session, request surveyRequest, answer func(surveyRequest) (page, error)) (page, error) {
	if err := protocol.AdmitListing(from, request.Room); err != nil {
		return page{}, err
	}
	p, err := answer(request)
	p.Notices = protocol.Within(from.Prefix, p.Notices, notice.room)
	for _, n := range p.Notices {
		p.By = append(p.By, n.by)
	}
	for i, s := range p.Sweepers {
		p.Sweepers[i].OutOfReach = keep(s.OutOfReach, func(room *string) bool {
			return from.Prefix.Covers(*room) && (request.Room == "" || request.Room == *room)
		})
	}
	return p, err
}

func (c checkIn) rooms() []string { return protocol.RoomsOf(c.Notices, notice.room) }

func (n notice) room() string { return n.Room }
