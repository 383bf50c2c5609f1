package dirstore

import (
	"errors"
	"syscall"
)

// isProtected asks the kernel, which checks that a name may be removed before it finds that a file is no directory.
// Owners and modes would mislead in a user namespace.
func isProtected(file string) bool { return errors.Is(syscall.Rmdir(file), syscall.EPERM) }
