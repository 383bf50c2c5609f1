package dirstore

import (
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

func isProtected(name string) bool {
	var file, dir unix.Stat_t
	if unix.Lstat(name, &file) != nil || unix.Stat(filepath.Dir(name), &dir) != nil {
		return false
	}
	isLocked := file.Flags&(unix.UF_IMMUTABLE|unix.SF_IMMUTABLE|unix.UF_APPEND|unix.SF_APPEND) != 0
	return isLocked || dir.Mode&unix.S_ISVTX != 0 && !slices.Contains([]int{0, int(file.Uid), int(dir.Uid)}, os.Geteuid())
}
