package protocol

// Where a replica keeps its name, each move adds a run to its log. A reader that has heard of the closed ones asks only whether they are as they were.

// KnownRuns stands for the runs of a log that are closed and undamaged, through an epoch. It takes EarlyRetirementLevel.
type KnownRuns struct {
	_       struct{} `cbor:",toarray"`
	Replica string
	Through uint64
	Digests []uint64 // as in Retired
}

// Abridged says that a log lacks its KnownRuns, and which of their digests they have.
type Abridged struct {
	_       struct{} `cbor:",toarray"`
	Replica string
	Digest  uint64
}
