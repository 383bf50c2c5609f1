// Package memtest shows whether assembly stays within its buffers.
package memtest

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// AtEachEdge calls check twice. Its place returns a copy of some bytes that is valid during the call, and lies first just
// after memory that cannot be touched, and then just before such.
func AtEachEdge(t testing.TB, check func(place func([]byte) []byte)) {
	for _, atEnd := range []bool{false, true} {
		var mapped [][]byte
		check(func(b []byte) []byte {
			page := os.Getpagesize()
			size := (len(b)/page + 1) * page
			all, err := unix.Mmap(-1, 0, size+2*page, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
			if err != nil || unix.Mprotect(all[page:][:size], unix.PROT_READ|unix.PROT_WRITE) != nil {
				t.Fatal("no memory can be mapped: ", err)
			}
			at := page
			if mapped = append(mapped, all); atEnd {
				at += size - len(b)
			}
			return append(all[at:at:at+len(b)], b...)
		})
		var err error
		for _, all := range mapped {
			err = errors.Join(err, unix.Munmap(all))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}
