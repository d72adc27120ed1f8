package disk

import "syscall"

var damageErrors = []error{
	syscall.EIO,
	syscall.EBADMSG, // a file system's own checksum has failed
	syscall.EUCLEAN, // ext4 or XFS has found its metadata corrupt
}
