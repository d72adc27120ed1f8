package store

import (
	"errors"
	"time"
)

// startChores begins all the periodic work of an open store.
func (s *Store) startChores() {
	s.measureSpace()
	s.every(regroupEvery, s.log.trimIfDue)
	s.every(regroupEvery, s.journal.saveRoomsIfDue)
	s.every(time.Second, s.measureSpace)
	s.every(regroupEvery, s.payIfPinched)
	s.every(loadInterval, s.ingest.measureLoad)
	s.every(time.Second, func() { s.ingest.holes.check(s.rooms) })
	s.every(evictEvery, s.journal.evict)
	s.every(evictEvery, s.trimFeed)
	s.every(expireEvery, func() {
		if err := s.lapseMarksIfDue(); err != nil && s.calls.closing.Err() == nil {
			s.options.Logger.Error("can't delete the marks that are past retention", "error", err)
		}
	})
	if s.options.MergeTurn != nil {
		s.every(mergeEvery, func() {
			if err := s.mergeCold(); err != nil && s.calls.closing.Err() == nil {
				s.options.Logger.Warn("merging failed, and will be tried again", "error", err)
			}
		})
	}
	s.repeat(expireEvery, s.health.Fatal, func() {
		if err := s.freeSpace(); err != nil && s.calls.closing.Err() == nil {
			s.options.Logger.Error("freeing space failed, and will be tried again", "error", err)
		}
	})
}

func (s *Store) measureSpace() {
	s.space.Measure()
	if reserve := s.space.Reserve(); reserve > 0 {
		s.shelf.fitFilesTo(reserve)
	}
}

// freeSpace goes on expiring after a full disk has failed the store.
func (s *Store) freeSpace() error {
	if s.Err() != nil {
		return errors.Join(s.removeWithNoRoom(nil, 0), s.refile(), s.expireOld())
	}
	if err := s.checkLengths(); err != nil && s.calls.closing.Err() == nil {
		s.options.Logger.Error("can't check the block files' lengths", "error", err)
	}
	err := errors.Join(s.health.Fail(s.shelf.sync()), s.expireOld())
	if s.Err() == nil {
		err = errors.Join(err, s.reclaim(), s.refile(), s.gather())
	}
	return err
}

// every runs a chore, as if it were a call, until the store closes or fails.
func (s *Store) every(interval time.Duration, chore func()) { s.repeat(interval, s.Err, chore) }

func (s *Store) repeat(interval time.Duration, failure func() error, chore func()) {
	s.workers.Go(func() {
		ticker := time.NewTicker(interval)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
			case <-s.stopped.Done():
			}
			if failure() != nil || s.calls.enter() != nil {
				return
			}
			chore()
			s.calls.leave()
		}
	})
}
