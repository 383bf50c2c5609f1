package proc

import (
	"os"
	"strconv"
	"syscall"
)

// Held are processes that are held by pidfd, where the kernel has that. A process's number can be a
// stranger's as soon as it has ended, and a signal to one of these then goes to nobody.
type Held []*os.Process

// Descendants holds those of a tree that still descend from its first process. That must be the caller, or its unreaped child.
// Hold them before killing any, since nothing leads to a child whose parent has died.
func (t Tree) Descendants() (held Held) {
	family := map[int]*os.Process{}
	for _, pid := range t[1:] {
		p, _ := os.FindProcess(pid) // It never fails on Unix.
		// Only now is it safe to ask who has the number.
		parent, _ := strconv.Atoi(StatusOf(pid).field("PPid"))
		if parent == t[0] || family[parent] != nil && family[parent].Signal(syscall.Signal(0)) == nil {
			held, family[pid] = append(held, p), p
		} else {
			_ = p.Release()
		}
	}
	return held
}

// Signal signals those that have not ended.
func (h Held) Signal(s syscall.Signal) {
	for _, p := range h {
		_ = p.Signal(s)
	}
}

// Release closes their descriptors, which the garbage collector would do only later.
func (h Held) Release() {
	for _, p := range h {
		_ = p.Release()
	}
}
