//go:build !linux

package spool

func noteSpent(string, uint64)  {}
func listSpent(string) []uint64 { return nil }
