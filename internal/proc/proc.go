// Package proc reads what Linux says of processes. A process that has gone, or
// one on another system, has no children and has used nothing.
package proc

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func directory(pid int) string { return "/proc/" + strconv.Itoa(pid) }

// Status is the text of /proc/PID/status.
type Status string

// StatusOf returns a process's status now.
func StatusOf(pid int) Status {
	text, _ := os.ReadFile(directory(pid) + "/status")
	return Status(text)
}

func (s Status) field(name string) string {
	_, rest, _ := strings.Cut("\n"+string(s), "\n"+name+":")
	value, _, _ := strings.Cut(rest, "\n")
	return strings.TrimSpace(value)
}

func (s Status) bytes(name string) int64 {
	kib, _ := strconv.ParseInt(strings.TrimSuffix(s.field(name), " kB"), 10, 64)
	return kib << 10
}

// Stopped reports whether a signal has stopped the process.
func (s Status) Stopped() bool { return strings.HasPrefix(s.field("State"), "T") }

// Pending reports whether a signal waits to be delivered to it.
func (s Status) Pending(signal syscall.Signal) bool {
	mask, _ := strconv.ParseUint(s.field("ShdPnd"), 16, 64)
	return mask&(1<<(signal-1)) != 0
}

// Tree is a process, followed by its descendants.
type Tree []int

// TreeOf returns a process's tree now. It reads a file for each thread.
func TreeOf(pid int) Tree {
	tree := Tree{pid}
	for i := 0; i < len(tree); i++ {
		threads := directory(tree[i]) + "/task"
		entries, _ := os.ReadDir(threads)
		for _, thread := range entries {
			children, _ := os.ReadFile(filepath.Join(threads, thread.Name(), "children"))
			for field := range strings.FieldsSeq(string(children)) {
				if child, err := strconv.Atoi(field); err == nil {
					tree = append(tree, child)
				}
			}
		}
	}
	return tree
}

// Lender is the name of a process that only waits for its fork, whose memory includes its own.
const Lender = "lockstep-lender"

// PeakMemory returns the most that the processes are known to have held at once. That
// is what they hold now, or the peak of one of them, so that its spike is not missed.
func (t Tree) PeakMemory() (peak int64) {
	var now int64
	for _, pid := range t {
		status := StatusOf(pid)
		if status.field("Name") == Lender {
			continue
		}
		now, peak = now+status.bytes("VmRSS"), max(peak, status.bytes("VmHWM"))
	}
	return max(now, peak)
}

// CPU returns the time that the processes have used.
func (t Tree) CPU() (used time.Duration) {
	const scheduledTime = 2 // the low bits of clock_getcpuclockid's result
	for _, pid := range t {
		var clock unix.Timespec
		_ = unix.ClockGettime(int32(^pid<<3|scheduledTime), &clock)
		used += time.Duration(clock.Nano())
	}
	return used
}
