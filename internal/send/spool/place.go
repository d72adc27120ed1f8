package spool

// Place tells whether two spools with one path lie in one folder: they do if either part is equal. Both are zero where the system doesn't say.
type Place struct {
	Mounts uint64 // stands for the machine's boot, and the process's view of the file systems
	Folder uint64 // stands for the folder itself; zero also while the disk doesn't answer
}

// Place says where the spool lies.
func (s *Spool) Place() Place { return Place{mountsID(), s.folder.Load()} }
