package spool

import "path/filepath"

// Place tells whether two spools with one path lie in one folder: they do if either part is equal. Both are zero where the system doesn't say.
type Place struct {
	Mounts uint64 // stands for the machine's boot, and the process's view of the file systems
	Folder uint64 // stands for the folder itself, in that boot; zero also while the disk doesn't answer
}

// Place says where the spool lies.
func (s *Spool) Place() Place { return Place{mountsID(), s.folder.Load()} }

// Spent lists the IDs of the last spools that were deleted from the folder with nothing left in them, where its
// file system has attributes. That holds through a reboot and in a copy of the disk, between which no Place can tell.
func (s *Spool) Spent() []uint64 { return listSpent(filepath.Dir(s.path)) }
