// Package mem has the buffers and the small loops over bytes that packages columnar
// and parquet share. They avoid clearing, copying and branching where Go's own would.
package mem

import (
	"math/bits"
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"
	"weak"
)

// Large buffers are used again, because fresh memory costs a page fault and a
// clearing for every 4 KiB. There are four sizes to each doubling.
var buffers [4 * bits.UintSize]sync.Pool

const smallestBuffer = 256

func bufferClass(n int) (class, size int) {
	last := max(n, smallestBuffer) - 1
	shift := bits.Len(uint(last)) - 3
	return 4*shift + last>>shift, (last>>shift + 1) << shift
}

// Get returns n bytes that are not zeroed.
func Get(n int) []byte {
	class, size := bufferClass(n)
	if size >= giant {
		if last := lastGiant.Swap(nil); last != nil {
			if b := last.Value(); b != nil && cap(*b) >= n && cap(*b) <= 2*size {
				return (*b)[:n]
			}
		}
	}
	for larger := range 4 { // Up to twice the size is better than fresh memory.
		if b, ok := buffers[class+larger].Get().(*[]byte); ok {
			return (*b)[:n]
		}
	}
	return Fresh(size)[:n]
}

// Fresh returns n bytes that are neither zeroed nor touched. If a block's first page has been used before, make clears all of it.
func Fresh(n int) []byte {
	beforeTaking(n)
	var block strings.Builder          // Go has no other way to ask.
	block.Grow(max(n, smallestBuffer)) // A tiny one would not be aligned.
	block.WriteByte(0)
	return unsafe.Slice(unsafe.StringData(block.String()), n)
}

// Put takes any slice that nothing refers to any more.
func Put(b []byte) {
	if class, size := bufferClass(cap(b)); size == cap(b) && size >= giant {
		lastGiant.Store(new(weak.Make(&b)))
	} else if size == cap(b) {
		buffers[class].Put(&b)
	}
}

// A sync.Pool keeps a buffer from other cores and, for a while, from the collector. A small worker has no room for a second giant one beside it.
const giant = 32 << 20

var lastGiant atomic.Pointer[weak.Pointer[[]byte]]
