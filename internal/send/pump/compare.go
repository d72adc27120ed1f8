package pump

import (
	"bytes"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/canon"
)

// What one comparison covers at most. A quarter of MaxDigests fit in a call even if each is also Rounded and Short,
// and a node reads all their content within it.
const maxCompared, maxComparedBytes = protocol.MaxDigests / 4, 32 << 20

// mayBeHeld reports whether the log may have a record at a position. Either the run is past it, or the
// run fills a gap and has yet to ask. Then it still writes the record, since its own chain needs that.
func (w *writer) mayBeHeld(pos history.Pos) bool {
	return pos <= w.progress.Pos || (w.told.numbered && w.compared < pos && pos <= w.found)
}

// comparison is a log's next entries, for as long as they are at consecutive positions that may be held.
type comparison struct {
	protocol.CompareRequest
	tags, ends []uint64                // of each entry, and the offset after it
	plain      map[int]protocol.Digest // by index, of each record that has marks of its numbers, as it is without
}

func (r *reader) comparison(w *writer) (c comparison) {
	c.Log, c.Rounded, c.plain = w.log.id, map[int]protocol.Digest{}, map[int]protocol.Digest{}
	c.Printed, c.Short = w.rounding() == canon.Printed, map[int]protocol.Digest{}
	size, unread, seen := 0, w.unread, w.seen
	r.scan(w, func(pos history.Pos, e entry) bool {
		n := len(c.Digests)
		if !w.mayBeHeld(pos) || n == maxCompared || size > maxComparedBytes ||
			(n > 0 && (pos != c.From+history.Pos(n) || c.Filling != (pos > w.progress.Pos))) {
			return false
		}
		// A flawed one may be the very record that left a gap here.
		if content := r.decode(w, pos, &e); content != nil {
			c.From, c.Filling, c.Digests = pos-history.Pos(n), pos > w.progress.Pos, append(c.Digests, protocol.DigestOf(content))
			c.tags, c.ends, size = append(c.tags, e.tag), append(c.ends, e.end), size+len(content)
			plain := r.record.WithoutNumberMarks()
			if plain != &r.record {
				c.plain[n] = protocol.DigestOf(plain.AppendContent(nil))
			}
			if rounded := plain.Rounded().AppendContent(nil); !bytes.Equal(rounded, content) {
				c.Rounded[n] = protocol.DigestOf(rounded)
				if short := plain.Respelt(canon.Short.Round).AppendContent(nil); !bytes.Equal(short, content) {
					c.Short[n] = protocol.DigestOf(short)
				}
			}
		}
		return true
	})
	if c.Filling { // they will be read again
		w.unread, w.seen, w.large, w.rejoin, r.flaws = unread, seen, false, 0, nil
	}
	return c
}

// compareWithSaved asks the nodes, unless the run recalls the records.
func (w *writer) compareWithSaved(c *comparison) (protocol.CompareReply, error) {
	if !c.Filling && w.recall.has(c.From, c.Digests) {
		return protocol.CompareReply{Same: len(c.Digests)}, nil
	}
	p := w.log.recorder.pump
	reply, err := p.link.Compare(p.ctx, c.CompareRequest)
	if _, isMarked := c.plain[reply.Same]; err == nil && isMarked && !reply.InGap {
		return c.comparePlain(p, reply)
	}
	for i := reply.Expired; err == nil && w.recall != nil && !c.Filling && i < min(reply.Same, len(c.Digests)); i++ {
		w.recall.note(c.From+history.Pos(i), c.Digests[i])
	}
	return reply, err
}

// comparePlain asks again from a record that has differed, since 1.0 equals 1 and an earlier release stored no such mark.
// If that takes it further, the comparison ends where this reply does, and the next has the marks again.
func (c *comparison) comparePlain(p *pump, first protocol.CompareReply) (protocol.CompareReply, error) {
	for i, digest := range c.plain {
		if i >= first.Same {
			c.Digests[i] = digest
		}
	}
	reply, err := p.link.Compare(p.ctx, c.CompareRequest)
	if err != nil || reply.Same <= first.Same {
		return first, err
	}
	c.tags = c.tags[:min(reply.Same, len(c.tags))]
	return reply, nil
}

// compare checks the next entries against what is saved. If one fails, w.unread is past it.
func (w *writer) compare(s *stream) error {
	p, c := w.log.recorder.pump, comparison{}
	done := s.read(maxComparedBytes, func(r *reader) { c = r.comparison(w) })
	done()
	if len(c.tags) == 0 {
		w.repeats = false
		return nil
	}
	reply, err := w.compareWithSaved(&c)
	w.repeats = false
	if err != nil {
		return err
	}
	next := c.From + history.Pos(reply.Same)
	if reply.Expired > 0 {
		w.unread = max(w.unread, c.ends[reply.Expired-1])
		expired, passed := w.errorAt(c.From, c.tags[0], ErrExpired), receipt{offset: c.ends[reply.Expired-1], repeat: true}
		p.post(func() { p.passExpired(w, expired, c.From+history.Pos(reply.Expired)-1) })
		s.acknowledge(passed)
	}
	switch {
	case c.Filling && reply.Same > 0:
		w.compared = next - 1
		return nil
	case reply.Same > reply.Expired:
		s.acknowledge(receipt{pos: next - 1, offset: c.ends[reply.Same-1], repeat: true})
	}
	if reply.Same == len(c.tags) {
		return nil
	}
	w.unread = c.ends[reply.Same]
	if reply.InGap {
		return w.errorAt(next, c.tags[reply.Same], ErrInGap)
	}
	return w.errorAt(next, c.tags[reply.Same], ErrConflict)
}
