package spool

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// A segment begins with its label, and then has the pages:
//
//	"splitpoint spool" token(16) pages in use(4), then the file's path and a zero, and at its end last read(8), 7 zeros, partial(1)
const (
	usedAt       = len(magic) + len(token{})
	pathAt       = usedAt + 4
	labelBytes   = 16 << 10
	lastReadAt   = labelBytes - 16
	partialAt    = labelBytes - 1
	segmentBytes = labelBytes + memoryPages*pageBytes
)

// abandonedAfter leaves time for a restart in another mount namespace, whose files we can't see.
const abandonedAfter = 10 * time.Minute

// token names a segment. The system's name for it is a part of that. Two of its bytes tell most other folders' segments
// apart without a look into them. Four stand in for a header that a power cut has kept from the disk; in older spools they are random.
//
//	| random: 2 | hash of the folder: 2 | the header's checksum: 4 | random: 8 |
type token [16]byte

// segment is memory that belongs to the kernel, and to no file system: it outlives
// the process, though not the machine, nor a container that is made anew.
type segment struct {
	token    token
	whole    []byte
	memory   []byte // the pages
	unshared error  // why it is only the process's own memory, if it is
}

// newSegment makes do with the process's own memory where the system shares none.
// A kill then loses what the file hasn't got yet.
func newSegment(dir, destination string) (*segment, error) {
	g, err := new(segment), fs.ErrExist
	for errors.Is(err, fs.ErrExist) {
		rand.Read(g.token[:])
		binary.LittleEndian.PutUint16(g.token[2:], uint16(xxh3.HashString(dir)))
		copy(g.token[4:], header(version, destination)[headerSumAt:])
		if g.whole, err = createShared(g.token); errors.Is(err, unix.ENOSPC) {
			removeAbandoned(0)
			g.whole, err = createShared(g.token)
		}
	}
	if err != nil {
		g.unshared = fmt.Errorf("the spool has no shared memory, so a kill loses its newest records: %w", err)
		if g.whole, err = unix.Mmap(-1, 0, segmentBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON); err != nil {
			return nil, os.NewSyscallError("mmap", err)
		}
	}
	g.memory = g.whole[labelBytes:]
	return g, nil
}

func (g *segment) label(path string) {
	copy(g.whole[pathAt:lastReadAt-1], path)
	copy(g.whole, magic+string(g.token[:]))
}

// tokenOf returns the token in a spool file's name, or zero.
func tokenOf(path string) token {
	_, name, _ := strings.Cut(strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)), "-")
	if decoded, _ := hex.DecodeString(name); len(decoded) == len(token{}) {
		return token(decoded)
	}
	return token{}
}

func (t token) standsFor(header []byte) bool { return bytes.Equal(t[4:8], header[headerSumAt:]) }

func (t token) id() uint64 { return binary.LittleEndian.Uint64(t[8:]) }

// findSegment returns a spool file's segment, or nil if that is lost.
func findSegment(path string) *segment {
	t := tokenOf(path)
	if t == (token{}) {
		return nil
	}
	whole, err := attachShared(t)
	if err != nil {
		return nil
	}
	if !bytes.HasPrefix(whole, []byte(magic+string(t[:]))) || isCopy(path, labelledPath(whole)) {
		_ = detachShared(whole) // another's, by the same name
		return nil
	}
	return &segment{token: t, whole: whole, memory: whole[labelBytes:]}
}

// labelledPath returns where a segment's owner had its file.
func labelledPath(whole []byte) string {
	label, _, _ := bytes.Cut(whole[pathAt:labelBytes], []byte{0})
	return string(label)
}

// isCopy reports whether a spool's file is still where its owner had it, and the one at path is another.
func isCopy(path, original string) bool {
	ours, err := os.Stat(path)
	return err == nil && slices.ContainsFunc([]string{suffix, orphanSuffix}, func(ext string) bool {
		theirs, err := os.Stat(withSuffix(original, ext))
		return err == nil && !os.SameFile(ours, theirs)
	})
}

func (g *segment) page(p page) []byte { return g.memory[int(p)*pageBytes:][:pageBytes] }

// used is the number of pages that were ever free or held. Reading another would take memory.
func (g *segment) used() page {
	return min(page(binary.LittleEndian.Uint32(g.whole[usedAt:])), memoryPages)
}

func (g *segment) use(pages page) { binary.LittleEndian.PutUint32(g.whole[usedAt:], uint32(pages)) }

// markNameless says whether the segment has no file, so that nameOrphans must find it. It reports false if that couldn't.
func (g *segment) markNameless(nameless bool) bool {
	return g.unshared == nil && markShared(g.token, nameless)
}

// remove lets the segment end once no process has it.
func (g *segment) remove() {
	if g == nil {
		return
	}
	_ = os.Remove(g.token.tallyPath()) // most have none
	if g.unshared == nil {
		removeShared(g.token)
	}
}

func (g *segment) detach() error {
	switch {
	case g == nil:
		return nil
	case g.unshared != nil:
		return unix.Munmap(g.whole)
	}
	return detachShared(g.whole)
}
