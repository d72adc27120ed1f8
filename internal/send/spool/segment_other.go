//go:build !linux && !darwin

package spool

import (
	"errors"
	"time"
)

func createShared(token) ([]byte, error) { return nil, errors.ErrUnsupported }
func attachShared(token) ([]byte, error) { return nil, errors.ErrUnsupported }
func detachShared([]byte) error          { return nil }
func removeShared(token)                 {}
func markShared(token, bool) bool        { return false }
func nameOrphans(string, *segment)       {}
func removeAbandoned(time.Duration)      {}
