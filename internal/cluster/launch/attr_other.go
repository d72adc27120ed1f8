//go:build !linux

package launch

import "syscall"

// tiedToParent needs Linux.
func tiedToParent() *syscall.SysProcAttr { return nil }
