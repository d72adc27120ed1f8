package timeline

import "example.com/splitpoint/history"

// A late run moves the records after it. What was worked out from a log's first records outlasts that, if a chain hash ties it to them.

// Tie names a log's records through a position. The zero value names none, and so holds in no log.
type Tie struct {
	_     struct{} `cbor:",toarray"`
	Pos   history.Pos
	Chain history.ChainHash
}

// TieAt returns that of the records through a position. It is zero if the one there is missing.
func (l *Log) TieAt(pos history.Pos) (Tie, error) {
	if pos == 0 || pos > l.End || len(l.Lacks(pos, pos)) > 0 {
		return Tie{}, nil
	}
	chain, err := l.ChainAt(pos)
	return Tie{Pos: pos, Chain: chain}, err
}

// Holds reports whether the log is proved to have a tie's records, in the same places.
func (l *Log) Holds(t Tie) (bool, error) {
	isLacking := len(l.Lacks(t.Pos, t.Pos)) > 0
	switch {
	case t.Pos == 0, t.Pos > l.End, isLacking && t.Pos != l.Expired:
		return false, nil
	case isLacking:
		chain, err := l.ChainAtFloor()
		return chain == t.Chain && chain != history.ChainHash{}, err
	}
	chain, err := l.ChainAt(t.Pos)
	return chain == t.Chain, err
}
