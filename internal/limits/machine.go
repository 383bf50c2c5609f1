package limits

import (
	"os"
	"runtime"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// OnThisMachine returns l for workers that share the caller's machine.
func (l Limits) OnThisMachine() Limits {
	l.SharedCores, l.SharedMemory = runtime.NumCPU(), machineMemory()
	return l
}

// machineMemory returns the machine's bytes, or its container's if those are
// fewer, or zero on a system that does not say.
func machineMemory() int64 {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	info, err := fs.Meminfo()
	if err != nil || info.MemTotalBytes == nil {
		return 0
	}
	text, _ := os.ReadFile("/sys/fs/cgroup/memory.max") // it is absent, or says "max", if there is no limit
	limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	if err != nil {
		return int64(*info.MemTotalBytes)
	}
	return min(limit, int64(*info.MemTotalBytes))
}
