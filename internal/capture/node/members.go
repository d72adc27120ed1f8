package node

import (
	"fmt"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// roomMembersBytes keeps a room well within a message, also where its homes have each taken other lists.
// Each run's claim has its own list of members, and a room's claims are held and sent together.
const roomMembersBytes = 100 << 20

// checkMembers refuses claims whose lists would take their room past the limit.
func (n *Node) checkMembers(claims []protocol.LogClaim) error {
	grown := map[string]int{}
	for _, c := range claims {
		bytes := c.Claim.Members.Bytes()
		if bytes <= protocol.FewMembersBytes {
			continue
		}
		log, err := n.store.Log(c.Log.Room, c.Log.Replica)
		if err != nil {
			return err
		}
		if more := bytes - len(log.Run(c.Log.Replica, c.Claim.Epoch).Claim); more > 0 {
			grown[c.Log.Room] += more
		}
	}
	for name, bytes := range grown {
		room, err := n.store.Room(name)
		if err != nil {
			return err
		}
		for _, log := range room.Logs {
			for _, run := range log.Runs {
				bytes += len(run.Claim)
			}
		}
		if bytes > roomMembersBytes {
			return fmt.Errorf("%w: the lists of members of all this room's logs and runs may come to %d MiB", wire.ErrTooLarge, roomMembersBytes>>20)
		}
	}
	return nil
}
