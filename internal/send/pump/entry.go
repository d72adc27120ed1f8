package pump

import (
	"encoding/binary"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/field"
)

// What the recorder keeps in its spool, under the spool's version. Each run of
// a log is a queue:
//
//	label   room, replica, count, members, and the tag of the prior run while that is in the spool too
//	words   as below
//	entry   number(8) flags(1) stamp tag content
//
// An entry's position is its number plus the run's offset. Its stamp is in Unix
// milliseconds, and its content is as history.Record.AppendContent writes it.
const (
	wordPassed = iota // the highest number whose entry is not in the queue: saved, or not kept
	wordFlags         // as below, from endingShift the ending, and from givenShift up about intake.given, in units of givenGrain
	wordOffset        // 1 plus the offset of counted numbers, or 0 until the run has its base
	wordEpoch         // the epoch that was granted, or until the run has its base the first to ask for; in version 1, 0 until it is granted
	wordClosed        // 1 plus the last number if the host closed the log: a power cut may keep this and lose entries
	wordTag           // as in protocol.Claim; 0 in a spool of version 1
)

const (
	flagCounted   = 1 << iota // numbers count the run's records
	flagComplete              // the host appends all that it applies, so a spool that is whole shows where the run ends
	flagHostTime              // wordEpoch is by the host's clock, which had not yet been compared with the nodes'
	flagConcludes             // as in protocol.Claim
)

const (
	endingShift  = 4 // before version 3 every ending reads as going
	endingMask   = 7 << endingShift
	flagDropping = 1 << 7 // the run has failed, and its entries up to the next restore are void
)

// Most appends leave the queue's head alone, which is seldom in the cache.
const givenShift, givenGrain = 8, 100 * time.Millisecond

// An entry's flags.
const (
	EntryCanonical = 1 << iota // the content needs no canonicalising
	EntryIfFirst               // its cut holds only if no records come before the run's
	entryCounted               // as flagCounted, since a power cut may keep an entry and lose that; older spools lack it
)

type entry struct {
	number  uint64
	flags   byte
	stamp   int64
	tag     uint64
	content []byte
	end     uint64 // the spool offset after it
}

func appendEntry(b []byte, r *history.Record, stamp int64, tag uint64, flags byte) []byte {
	b = append(binary.LittleEndian.AppendUint64(b, 0), flags)
	return r.AppendContent(binary.AppendUvarint(binary.AppendVarint(b, stamp), tag))
}

func setNumber(entry []byte, number uint64, counted bool) {
	binary.LittleEndian.PutUint64(entry, number)
	entry[8] |= byte(bit(counted)) * entryCounted
}

// readEntry trusts its input, which the spool has checked.
func readEntry(b []byte) entry {
	in := field.NewReader(b[8:])
	return entry{binary.LittleEndian.Uint64(b), in.Byte(), in.Int(), in.Uint(), in.Rest(), 0}
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}
