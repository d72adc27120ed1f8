package history

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash"
	"math/bits"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/internal/format/field"
)

// StateHash is the sum, modulo 2^128, of KeyHash over a replica's keys. The
// empty state's is zero.
type StateHash struct{ Hi, Lo uint64 }

// KeyHash is one key's term in the state hash. An absent key adds nothing.
func KeyHash(key string, value []byte) StateHash {
	if len(value) == 0 {
		return StateHash{}
	}
	return StateHash(xxh3.Hash128Seed(value, xxh3.HashString(key)))
}

// Add returns h + other.
func (h StateHash) Add(other StateHash) StateHash {
	lo, carry := bits.Add64(h.Lo, other.Lo, 0)
	return StateHash{Hi: h.Hi + other.Hi + carry, Lo: lo}
}

// Sub returns h - other.
func (h StateHash) Sub(other StateHash) StateHash {
	lo, borrow := bits.Sub64(h.Lo, other.Lo, 0)
	return StateHash{Hi: h.Hi - other.Hi - borrow, Lo: lo}
}

// Replace returns the hash after key has gone from one value to another.
func (h StateHash) Replace(key string, before, after []byte) StateHash {
	return h.Sub(KeyHash(key, before)).Add(KeyHash(key, after))
}

// After returns the state hash after a record, given the one before it.
func (h StateHash) After(r *Record) StateHash {
	if r.Kind != Event {
		return r.Extra.State
	}
	for i := range r.Changes {
		c := &r.Changes[i]
		h = h.Replace(c.Key, c.Before, c.After)
	}
	return h
}

func (h StateHash) String() string { return fmt.Sprintf("%016x%016x", h.Hi, h.Lo) }

// MarshalText writes 32 hexadecimal digits.
func (h StateHash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText reads 32 hexadecimal digits.
func (h *StateHash) UnmarshalText(text []byte) error {
	raw, err := hex.DecodeString(string(text))
	if err != nil || len(raw) != 16 {
		return fmt.Errorf("%.80q is not a state hash: want 32 hexadecimal digits", text)
	}
	*h = StateHash{Hi: binary.BigEndian.Uint64(raw), Lo: binary.BigEndian.Uint64(raw[8:])}
	return nil
}

// ChainHash binds a record to every record before it, and to its room and
// replica. It is SHA-256, cut to 128 bits, and does not depend on batching.
type ChainHash [16]byte

// ChainStart is the chain hash before a log's first record.
func ChainStart(room, replica string) ChainHash {
	sum := sha256.Sum256(field.Text(field.Text([]byte("splitpoint chain 1"), room), replica))
	return ChainHash(sum[:16])
}

// BodyHash stands for a record's body in its chain. It is SHA-256, cut to 128
// bits. Hashing the body apart lets a node do it once for all the replicas.
type BodyHash [16]byte

// HashBody takes the first result of SplitContent.
func HashBody(body []byte) BodyHash {
	sum := sha256.Sum256(body)
	return BodyHash(sum[:16])
}

// Link returns the chain hash after the record at pos, given the one before it.
// Time is the second result of SplitContent. All of it fits one block of SHA-256.
func (h ChainHash) Link(pos Pos, body BodyHash, time []byte) ChainHash {
	var link [40 + timeBytes]byte
	*(*ChainHash)(link[:]), *(*BodyHash)(link[16:]) = h, body
	binary.LittleEndian.PutUint64(link[32:], uint64(pos))
	sum := sha256.Sum256(link[:40+copy(link[40:], time)])
	return ChainHash(sum[:16])
}

// Chainer extends chains. It only holds scratch space, so one serves any
// number of logs, on one goroutine.
type Chainer struct {
	scratch []byte
	linker  *linker
}

// linker hashes one block that it has padded itself, and reads the sum from the hash's
// saved state. That takes 60 ns where sha256.Sum256, which copies and pads, takes 100.
type linker struct {
	hash  savableHash
	block [sha256.BlockSize]byte
	state [2 * sha256.BlockSize]byte
}

type savableHash interface {
	hash.Hash
	encoding.BinaryAppender
}

// Link is ChainHash.Link, but quicker for many.
func (c *Chainer) Link(prev ChainHash, pos Pos, body BodyHash, time []byte) ChainHash {
	const stateMagicBytes = 4 // the state's words follow, big-endian as in a sum
	if c.linker == nil {
		c.linker = new(linker)
		c.linker.hash, _ = sha256.New().(savableHash) // as its documentation promises
	}
	l := c.linker
	*(*ChainHash)(l.block[:]), *(*BodyHash)(l.block[16:]) = prev, body
	binary.LittleEndian.PutUint64(l.block[32:], uint64(pos))
	clear(l.block[40:56])
	size := 40 + copy(l.block[40:40+timeBytes], time)
	l.block[size] = 0x80
	binary.BigEndian.PutUint64(l.block[56:], uint64(8*size))
	l.hash.Reset()
	l.hash.Write(l.block[:])
	state, _ := l.hash.AppendBinary(l.state[:0]) // it can't fail
	return ChainHash(state[stateMagicBytes:])
}

// Next returns the chain hash after the record at pos, whose content is as
// Record.AppendContent wrote it.
func (c *Chainer) Next(prev ChainHash, pos Pos, content []byte) ChainHash {
	body, time := SplitContent(content)
	return c.Link(prev, pos, HashBody(body), time)
}

// NextRecord is Next for a decoded record.
func (c *Chainer) NextRecord(prev ChainHash, r *Record) ChainHash {
	c.scratch = r.AppendContent(c.scratch[:0])
	return c.Next(prev, r.Pos, c.scratch)
}

func (h ChainHash) String() string { return hex.EncodeToString(h[:]) }
