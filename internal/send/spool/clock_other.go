//go:build !linux

package spool

import "time"

func clockOffset(func() time.Time) (time.Duration, bool) { return 0, false }
func storeOffset(string, time.Duration)                  {}
func loadNote(string) clockNote                          { return clockNote{} }
