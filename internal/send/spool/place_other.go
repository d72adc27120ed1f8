//go:build !linux

package spool

func mountsID() uint64       { return 0 }
func folderID(string) uint64 { return 0 }
