package store

import (
	"fmt"

	"example.com/splitpoint/internal/capture/store/index"
)

// The index's version stands for the whole folder, since a program that doesn't know it opens nothing.
// It is levelZeroVersion plus the highest level of the cluster under which the folder has been used, or leastLevel.
const (
	leastLevel         = 2 // whose formats this program writes under any map
	oldestIndexVersion = 2
	levelZeroVersion   = 3
	indexVersion       = 7 // the newest that this program reads
)

// Raise durably gives the folder a level, unless it has that or a higher one.
// If it fails, so has the store, which then writes nothing that needs the level.
func (s *Store) Raise(level uint8) error {
	if err := s.calls.enter(); err != nil {
		return err
	}
	defer s.calls.leave()
	return s.raise(level)
}

func (s *Store) raise(level uint8) error {
	version, err := s.version()
	if err != nil {
		return s.health.Fail(err)
	}
	if level = max(level, leastLevel); version < levelZeroVersion+level {
		version = levelZeroVersion + level
		if err := s.index.Set([]byte(index.VersionKey), []byte{version}); err != nil {
			return s.health.Fail(err)
		} else if err := s.flushIndex(); err != nil {
			return err
		}
	}
	s.journal.takesLayers.Store(version >= levelZeroVersion+layersLevel)
	return nil
}

// shortLevel is that from which records may be short.
const shortLevel = 3

// mayHoldShort spares a folder of a lower level some reads.
func (s *Store) mayHoldShort() bool {
	version, err := s.version()
	return err != nil || version >= levelZeroVersion+shortLevel
}

// version returns zero for an index that has yet to be completed, and an error for one that this program can't read.
func (s *Store) version() (byte, error) {
	version, err := s.index.Get([]byte(index.VersionKey))
	if err != nil || version == nil {
		return 0, err
	}
	if len(version) != 1 || version[0] < oldestIndexVersion || version[0] > indexVersion {
		return 0, fmt.Errorf("its index has version %v, and this program reads versions %d to %d", version, oldestIndexVersion, indexVersion)
	}
	return version[0], nil
}
