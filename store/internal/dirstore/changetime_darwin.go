package dirstore

import (
	"syscall"
	"time"
)

func changeTime(stat *syscall.Stat_t) int64 { return stat.Ctimespec.Nano() }

// birthTime is zero if it is not known.
func birthTime(name string) time.Time {
	var stat syscall.Stat_t
	if syscall.Lstat(name, &stat) != nil {
		return time.Time{}
	}
	return time.Unix(stat.Birthtimespec.Unix())
}
