// Package facts says what the records show of each compared lineage, whichever splits there are.
//
// It owns these facts, and no later stage works one out again:
//
//	extent*.go        Where the range ends on each lineage, and which records are missing from it. Package roster says who has left.
//	facts.go          The events that a lineage has applied, and those whose records it has lost.
//	matches.go        Whether two lineages have a match at all, and whether a refusal is down to retention or to a gap.
//	sides.go          Which lineages a side of an incident stands for.
//	holes*.go,
//	late_parents*.go  Which of the pass's holes are still open, by package scope's rules. It waits for the events on their way.
//	sources.go        How far package lineage's links can be trusted: proved, a guess, or perhaps a merge.
//	untraced.go       Whether a claim rests on the source of a snapshot that no `from` leads to.
//	restores.go       Whether a snapshot is the state that its source held.
//	checks.go         What a lineage's checks say, and running_hash.go whether its running hash is that of a state.
//	preludes.go       What a log with no opening restore began with.
//	probes.go         Two lineages' hashes at events that neither need have passed through.
//	replay.go         What a guessed source would hold, but for its own faults.
//	voices.go         Whether a vote has heard every log.
//	behind.go         Which replicas lack events that another has.
//
// Where the maker of a snapshot with no source may lie is for package silence. An Extent only carries its Orphans.
//
// It knows nothing of findings. Records are read when a fact is first asked for, and the answer is kept.
package facts
