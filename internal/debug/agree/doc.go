// Package agree owns one fact: whether replicas in which no split was found are proved to be equal.
// A false "agree" is mended here, with one more thing that an agreement requires, unless an earlier
// stage missed a split that the records show. Its files ask:
//
//	agree.go         Did an older split end before the range, and do the last records bear the judge out?
//	compared.go      Was each replica really compared with another?
//	newcomers.go     Or has it only just joined?
//	abandoned.go     Was each state that a resync replaced compared too?
//	checks.go        Does a last check show a change that no match holds yet? stored.go excuses a stored state.
//	unreplayed.go    Does a peer vouch for each record that replay can't judge?
//	untraced.go      Might another source of a snapshot have a split behind it?
//	repeats.go       Had each replica that didn't make a repeat left by then?
//	whole_*.go       Were whole states brought to the same events? snapshots.go asks that of one with no hash.
//
// It sets no outcome: it returns the doubt that is left. Package silence has those about records that no node has:
// an unheard run, or the maker of a snapshot with no source.
package agree
