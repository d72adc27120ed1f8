package store

import (
	"bytes"
	"errors"

	"example.com/splitpoint/internal/format/field"
)

// Claim is an update to what is said of a run. The store doesn't look inside
// Value, which is never empty.
type Claim struct {
	RunID
	Value []byte
}

// Claim durably merges claims.
func (s *Store) Claim(claims []Claim) error {
	if len(claims) == 0 {
		return nil
	}
	if err := s.enterToWrite(); err != nil {
		return err
	}
	defer s.leave()
	var entry []byte
	for _, c := range claims {
		if !s.options.Erased(c.Room) {
			entry = field.Text(field.Uints(field.Text(field.Text(entry, c.Room), c.Replica), c.Epoch), c.Value)
		}
	}
	if entry == nil {
		return nil
	}
	return s.logged(claimEntry, entry, func(uint64) error { return s.applyClaims(entry) })
}

func (s *Store) applyClaims(entry []byte) error {
	for in := field.NewReader(entry); !in.Done(); {
		peek := in
		r, err := s.lock(peek.View())
		if err != nil {
			return err
		}
		err = s.mergeClaims(r, &in)
		if r.mu.Unlock(); err != nil {
			return err
		}
	}
	return nil
}

// mergeClaims takes in claims for as long as they are of one room, since each save writes all of that.
func (s *Store) mergeClaims(r *room, in *field.Reader) error {
	changed := false
	for peek := *in; !in.Done() && peek.View() == r.name; peek = *in {
		_, replica, epoch, update := in.View(), in.View(), in.Uint(), in.Bytes()
		if in.Failed() {
			return errors.New("malformed claims")
		}
		run := r.run(replica, epoch)
		if merged, err := s.options.MergeClaims(run.claim, update); err != nil {
			return err
		} else if !bytes.Equal(merged, run.claim) {
			run.claim, changed = bytes.Clone(merged), true
		}
	}
	if !changed {
		return nil
	}
	s.feed.note(r)
	return s.save(r)
}

// Meta returns what SetMeta stored, or nil. It is lost if the index is built again.
func (s *Store) Meta(key string) ([]byte, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	return s.index.get(namedKey(metaKeys, key))
}

// SetMeta durably stores a small value of the node's own. It takes a flush of the index.
func (s *Store) SetMeta(key string, value []byte) error { return s.setMeta(key, value, s.flushIndex) }

// NoteMeta is SetMeta for a value that a crash may lose. If it is kept, so is all that was done before it.
func (s *Store) NoteMeta(key string, value []byte) error {
	defer s.unflushed.Store(true)
	return s.setMeta(key, value, s.Err)
}

func (s *Store) setMeta(key string, value []byte, finish func() error) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	if err := s.Err(); err != nil {
		return err
	}
	if err := s.index.set(namedKey(metaKeys, key), value); err != nil {
		return err
	}
	return finish()
}
