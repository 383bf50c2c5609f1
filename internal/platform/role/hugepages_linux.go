package role

import (
	"bytes"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hugeHeap is how much of the heap is put on huge pages. A worker with less than
// twice that goes without, since they round its memory up.
const hugeHeap = 1 << 30

// isAdvised spares a second collection and a second gigabyte, when a worker is fitted to its job again.
var isAdvised atomic.Bool

// useHugePages has the heap that is yet to be used backed by huge pages, where
// the kernel gives those only on request. A worker lives for seconds, and on small
// pages it spends a tenth to a fifth of its time touching memory for the first time.
//
// Go has no way to ask. But the advice stays with the addresses of a block after
// it has been collected, and the lowest free addresses are used first.
func useHugePages(memory int64) {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if memory < 2*hugeHeap || !bytes.Contains(mode, []byte("[madvise]")) || isAdvised.Swap(true) {
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // The block would start a collection that cannot free it yet.

	var block strings.Builder // make would clear it, and so touch all of it, if its first page had been used before
	block.Grow(hugeHeap)
	block.WriteByte(0)
	_ = unix.Madvise(unsafe.Slice(unsafe.StringData(block.String()), hugeHeap), unix.MADV_HUGEPAGE) // It is only advice.
	runtime.GC()
}
