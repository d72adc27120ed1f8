package launch

import "syscall"

// tiedToParent has the system kill a child whose parent is gone.
func tiedToParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
