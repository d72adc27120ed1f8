package spool

import "path/filepath"

// Spent lists the IDs of the last spools that were deleted from the folder with nothing left in them, where its
// file system has attributes. That holds through a reboot and in a copy of the disk.
func (s *Spool) Spent() []uint64 { return listSpent(filepath.Dir(s.path)) }
