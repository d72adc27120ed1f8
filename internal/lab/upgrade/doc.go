// Package upgrade follows the changelog's steps from each earlier release, on
// real processes. It holds only tests, which build those releases from the
// repository's history, and are skipped where that isn't at hand.
package upgrade
