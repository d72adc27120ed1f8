//go:build !linux

package spool

func mountsID() uint64          { return 0 }
func folderID(string) uint64    { return 0 }
func noteSpent(string, uint64)  {}
func listSpent(string) []uint64 { return nil }
