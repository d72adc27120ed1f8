// Package upgrade follows the changelog's steps from each earlier release, on real
// processes: from v0.6 and v0.5 a node at a time and under load, at each level of the map, and from
// the older ones with all stopped. It holds only tests, which build those releases from the
// repository's history, and are skipped where that isn't at hand.
package upgrade
