package cluster

// Level numbers a set of formats and rules. It is what lets a cluster be upgraded one node at a time.
//
// A program knows every level up to its [TopLevel]. A cluster is at one level, its [Map]'s, and nobody stores or
// sends anything of a higher one. So whoever has a newer format asks view.Map().Level before using it, and
// goes on reading the older one. The rest follows from these:
//
//   - The level only rises, and only by `admin upgrade`, once every node knows the new one.
//   - No message arrives before its sender's map, so a receiver is never at a lower level than what it gets.
//   - A node's data folder has the level before the node sees a map with it, and an older program refuses that folder.
//   - Nobody talks to a node that doesn't know the cluster's level.
//   - Clients may know only a lower level. A node serves them from [Map.OldestServed] on, at any level of the map.
//
// Level 0 is that of release v0.3, and each later release has added one:
//
//   - Level 1. Every writer is held to two zones. Nodes merge cold history, keep incidents and their feeds, take bulk
//     reads, and tell a room's size. A credential may have a prefix or an expiry. Recorders give their names. Readers and votes
//     count zones. The map may have `seal_after_ns`, `keep_cases_ns`, `heal_after_ns`, `bundles`, `unspread`, `lost_zone`,
//     `lost_elsewhere` and an `absent` node. `node.json` and `vote.json` may have a `permit`, and a request for copies a greatest
//     age.
//   - Level 2. A vote says whether its node has caught up. A vote may have a `fallback`. Zones count with two copies too, and a
//     `leaving` node only breaks ties. The map may have `mended`, and an absent node may be `leaving`. A seal has its time.
//   - Level 3. A run's claim may say where it has forked the log, and a reader may ask a node to save that. It may also say where
//     and when its run's lists of members dropped each name, and hold its tags. A recorder may ask a node which partitions readers
//     wait for. It may name its registry, which the roll keeps, and nodes may have it read that. A pack may bring riders, which
//     open and close runs. Nodes note a run's first restore as it expires, and recorders don't declare it by itself. A coordinator
//     may ask for only a log's last runs, and repair for short blocks. A node stores which rooms have open runs, damage or another
//     home. A sweeper may read a node's new blocks as a stream. A pack may hold short records, and a reply list those as unfounded.
//     A node may store blocks of them, also in merged files, and a floor may keep values for them. Nodes keep expectations, in
//     their index.
//   - Level 4. A node may keep a stub in place of an expired room's runs, and a crowded room's runs as a base and its changes.
//     A claim may say that an earlier run was refused as expired. The roll has an entry for each registry and prefix, a seat may
//     have its scope, kin, start and table, and a write-off may say that its registry was unread. Nodes pass on a recorder that too
//     few have heard. The map may have `lengthened` and a `drained` node. A head may leave out closed logs and runs, and a reader
//     may ask for short blocks.
type Level uint8

// TopLevel is the highest level that this program knows. A new cluster starts at it.
const TopLevel Level = 4

// OldestLevel is the TopLevel of the oldest program that this one works beside. What older ones stored still opens, their maps included.
// Its formats and calls are used under any map. Only the rules of the map itself, which all must agree on, go by a lower level.
const OldestLevel Level = 2

// OldestServed is the TopLevel of the oldest program that is served under the map.
func (m *Map) OldestServed() Level {
	if m.Bundles {
		return OldestLevel + 1
	}
	return OldestLevel
}
