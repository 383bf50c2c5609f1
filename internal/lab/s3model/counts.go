package s3model

import (
	"cmp"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// countedBuckets is how many buckets are counted apart. More share their counts, by a hash of the name.
const countedBuckets = 256

// Counts is how many requests each bucket has had in the current second, and the totals.
// It has no pointers, so that the processes of one proxy can share it. The zero value is ready.
type Counts struct {
	reads, writes [countedBuckets]secondCount

	servedReads, servedWrites, refused, stalled atomic.Int64
	// drawn is how many requests have had their chance to stall.
	drawn atomic.Uint64
}

// Totals returns the counts of all requests so far.
func (c *Counts) Totals() Totals {
	return Totals{Reads: c.servedReads.Load(), Writes: c.servedWrites.Load(), Refused: c.refused.Load(), Stalled: c.stalled.Load()}
}

// Totals is how many requests a proxy has had. Each is a read or a write that was served, or was refused.
type Totals struct {
	Reads   int64 `json:"reads"`
	Writes  int64 `json:"writes"`
	Refused int64 `json:"refused"`
	Stalled int64 `json:"stalled"` // of those that were served
}

// NewCountsFile returns a file in memory for ShareCounts.
func NewCountsFile() (*os.File, error) {
	fd, err := unix.MemfdCreate("s3model", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), "counts")
	if err := file.Truncate(int64(unsafe.Sizeof(Counts{}))); err != nil {
		_ = file.Close()
		return nil, err
	}
	return file, nil
}

// ShareCounts returns the counts in a file, which are the same for every process that has it.
func ShareCounts(file *os.File) (*Counts, error) {
	memory, err := unix.Mmap(int(file.Fd()), 0, int(unsafe.Sizeof(Counts{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return (*Counts)(unsafe.Pointer(&memory[0])), nil
}

// Admit counts a request, and reports whether it is within its bucket's limit for this second.
func (c *Counts) Admit(bucket, method string, limit int) bool {
	switch {
	case c.add(bucket, method, time.Now()) > limit:
		c.refused.Add(1)
		return false
	case IsWrite(method):
		c.servedWrites.Add(1)
	default:
		c.servedReads.Add(1)
	}
	return true
}

// Stall draws and counts a stall for a body of some length, which is -1 if it is not known.
func (c *Counts) Stall(m Model, length int64) time.Duration {
	draws := rand.New(rand.NewPCG(cmp.Or(m.Seed, rand.Uint64()), c.drawn.Add(1)))
	stall := m.stall(draws, max(length, 0))
	if stall > 0 {
		c.stalled.Add(1)
	}
	return stall
}

// add counts a request, and returns how many of its class its bucket has had in this second.
func (c *Counts) add(bucket, method string, now time.Time) int {
	counts := &c.reads
	if IsWrite(method) {
		counts = &c.writes
	}
	return counts[crc32.ChecksumIEEE([]byte(bucket))%countedBuckets].add(uint32(now.Unix()))
}

// secondCount has a second in its upper half, and that second's requests in its lower.
type secondCount struct{ atomic.Uint64 }

func (c *secondCount) add(second uint32) int {
	for {
		old := c.Load()
		next := old + 1
		// A caller that read the clock just before the second changed counts towards the new one.
		if was := uint32(old >> 32); second != was && second+1 != was {
			next = uint64(second)<<32 + 1
		}
		if c.CompareAndSwap(old, next) {
			return int(uint32(next))
		}
	}
}
