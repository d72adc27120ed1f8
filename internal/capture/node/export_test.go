package node

import "time"

// FeelQueue has the node's shedding go by a pack that has waited so long for a core.
func (n *Node) FeelQueue(wait time.Duration) { n.shedder.Word(wait, time.Now()) }
