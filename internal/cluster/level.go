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
//   - Clients may know only a lower level. A node serves them from [OldestLevel] on, at any level of the map.
//
// docs/formats.md says what each level has.
type Level uint8

// TopLevel is the highest level that this program knows. A new cluster starts at it.
const TopLevel Level = 3

// OldestLevel is the TopLevel of the oldest program that this one works beside. What older ones stored still opens, their maps included.
const OldestLevel Level = 2
