package role

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"lockstep/internal/lazy"
)

// constants matches the entry in smaps of a read-only part of a file, none of whose pages has been changed.
var constants = lazy.Compile(`(?m)^(\w+-\w+) r-.p \S+ \S+ [1-9].*\n(?:[A-Z].*\n)*?Anonymous: +0 kB`)

// Linux may cache a file in folios of 2 MiB, and then makes all of one resident if any of it is read, unless it spans mappings.
// Without stripes, a worker had 13 MiB more or less by how its executable had been copied.
const stripeBytes = 128 << 10

// forgetConstants takes the executable's code and constants out of the process's memory. Those that it needs come back.
// The source that it has hashed is megabytes of them, and is never read again.
func forgetConstants() {
	mappings, _ := os.ReadFile("/proc/self/smaps") // Without them it only stays larger.
	for _, m := range constants().FindAllSubmatch(mappings, -1) {
		var from, to uintptr
		if _, err := fmt.Sscanf(string(m[1]), "%x-%x", &from, &to); err == nil {
			for at := from + stripeBytes/2; at < to; at += 2 * stripeBytes { // Any flag that differs from its neighbours' splits a mapping.
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, min(stripeBytes, to-at), unix.MADV_DONTDUMP)
			}
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, from, to-from, unix.MADV_DONTNEED)
		}
	}
}
