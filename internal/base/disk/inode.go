package disk

import "syscall"

// Inode is what a file system knows of a file, and no copy of the file takes along. Times are in Unix nanoseconds.
type Inode struct {
	Number uint64
	Born   int64 // zero where the file system doesn't say
	// Changed moves with every write, and with any change of the file's times, owner or links. Written can be set back.
	Changed, Written int64
}

// InodeOf returns the zero Inode for a file that is only in memory.
func InodeOf(fs FS, name string) (Inode, error) {
	info, err := fs.Stat(name)
	if err != nil {
		return Inode{}, err
	}
	stat, ok := info.Sys().(*syscall.Stat_t)
	if !ok {
		return Inode{}, nil
	}
	inode := Inode{Number: stat.Ino, Written: info.ModTime().UnixNano()}
	inode.Born, inode.Changed = inodeTimes(name, stat)
	return inode, nil
}
