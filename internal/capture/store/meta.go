package store

import "example.com/splitpoint/internal/capture/store/index"

// Meta returns what SetMeta stored, or nil. It is lost if the index is built again.
func (s *Store) Meta(key string) ([]byte, error) {
	if err := s.calls.enter(); err != nil {
		return nil, err
	}
	defer s.calls.leave()
	return s.index.Get(namedKey(index.MetaKeys, key))
}

// SetMeta durably stores a small value of the node's own. It takes a flush of the index.
func (s *Store) SetMeta(key string, value []byte) error { return s.setMeta(key, value, s.flushIndex) }

// NoteMeta is SetMeta for a value that a crash may lose. If it is kept, so is all that was done before it.
func (s *Store) NoteMeta(key string, value []byte) error {
	defer s.log.noteBypass()
	return s.setMeta(key, value, s.Err)
}

func (s *Store) setMeta(key string, value []byte, finish func() error) error {
	if err := s.calls.enter(); err != nil {
		return err
	}
	defer s.calls.leave()
	if err := s.Err(); err != nil {
		return err
	}
	if err := s.index.Set(namedKey(index.MetaKeys, key), value); err != nil {
		return err
	}
	return finish()
}

// SyncMeta makes all that NoteMeta has been given durable.
func (s *Store) SyncMeta() error {
	if err := s.calls.enter(); err != nil {
		return err
	}
	defer s.calls.leave()
	return s.flushIndex()
}
