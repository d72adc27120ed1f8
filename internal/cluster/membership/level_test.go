package membership

import (
	"errors"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
)

func (c *voters) atLevel(level cluster.Level) *cluster.Config {
	m := c.admin.Map.Next()
	m.Level = level
	Check(c.admin.Authority.Sign(m))
	return c.admin.WithMap(m)
}

func TestAVoteKeepsTheOldFormatUntilItAcceptsALevel(t *testing.T) {
	config := startVoters(t, 1).atLevel(0)
	var saved vote
	voter := Must(NewVoter(cluster.NewView(config), nil, func(b []byte) (err error) { saved, err = decode[vote](b); return err }))
	Check(voter.Save())
	Equal(t, "the format at the start", saved.Format, 1)

	next := config.Map.Next()
	Must(voter.cast(ballot{Format: 1, Version: next.Version, Number: 1, Proposal: encode(next)}))
	Equal(t, "after another change", saved.Format, 1)
	next.Level = 1
	Must(voter.cast(ballot{Format: 2, Version: next.Version, Number: 2, Proposal: encode(next)}))
	answer := Must(voter.cast(ballot{Format: 1, Version: next.Version, Number: 3}))
	Equal(t, "after the level, and a promise to an old admin", []int{saved.Format, answer.Format}, []int{2, 2})
}

func TestAnAdminChangesNoMapOfALevelThatItDoesNotKnow(t *testing.T) {
	c := startVoters(t, 1)
	_, err := c.all[0].cast(ballot{Format: 1, Version: 2, Number: 1, Proposal: []byte("{}")})
	Equal(t, "the node refuses an older admin", errors.Is(err, errOldAdmin), true)
	c.admin = c.atLevel(cluster.TopLevel + 1)
	_, err = c.change(Revoke("x"))
	Equal(t, "the admin refuses a newer map", errors.Is(err, errOldAdmin), true)
}
