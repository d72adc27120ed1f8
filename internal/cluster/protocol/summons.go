package protocol

import "example.com/splitpoint/internal/cluster"

// Summons waits until someone's Poke of the caller does, and returns that one's partition. After a while it returns none.
//
// It is only a hint: the recorder then saves those logs first, and vouches as soon as they are saved. It also
// reaches a recorder that holds a token, which has no Vouch under way that a Poke could end.
var Summons = method[None, []cluster.Partition](79, "summons", cluster.RoleRecorder, 256).Roomless()

// SummonsLevel is the least at which a recorder makes that call.
const SummonsLevel cluster.Level = 3
