package disk

import "syscall"

var damageErrors = []error{syscall.EIO, syscall.EBADMSG}
