package python

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path"
	"sync"
	"syscall"
)

// mostDepartures bounds the names that are kept from one look to the next.
const mostDepartures = 1 << 20

// departures collects the paths of files that are removed from some directories, or moved out of them, on this machine. A folder's ends in a slash.
type departures struct {
	events *os.File
	raw    syscall.RawConn
	// directories are by the kernel's number for their watch.
	directories map[uint32]string

	mu     sync.Mutex
	names  map[string]bool
	missed bool
}

func watchDepartures(directories map[string]bool) (*departures, error) {
	fd, err := syscall.InotifyInit1(syscall.IN_CLOEXEC | syscall.IN_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("cannot watch the inputs' directories, in which temporary files come and go: inotify: %w", err)
	}
	d := &departures{events: os.NewFile(uintptr(fd), "inotify"), directories: map[uint32]string{}, names: map[string]bool{}}
	for directory := range directories {
		number, err := syscall.InotifyAddWatch(fd, directory, syscall.IN_DELETE|syscall.IN_MOVED_FROM)
		if err != nil {
			d.close()
			return nil, fmt.Errorf("cannot watch %s, beside which temporary files come and go: inotify: %w", directory, err)
		}
		d.directories[uint32(number)] = directory
	}
	d.raw, _ = d.events.SyscallConn() // The file is open.
	// The kernel's queue is short. This ends once the file is closed.
	go func() { _ = d.raw.Read(func(fd uintptr) bool { d.drain(fd); return false }) }()
	return d, nil
}

func (d *departures) drain(fd uintptr) {
	d.mu.Lock()
	defer d.mu.Unlock()
	var buffer [4096]byte
	for {
		n, err := syscall.Read(int(fd), buffer[:])
		if err != nil {
			return
		}
		for events := buffer[:n]; len(events) > 0; {
			mask, end := binary.NativeEndian.Uint32(events[4:]), syscall.SizeofInotifyEvent+binary.NativeEndian.Uint32(events[12:])
			if mask&syscall.IN_Q_OVERFLOW != 0 || len(d.names) == mostDepartures {
				d.missed = true
			} else if mask&syscall.IN_IGNORED == 0 {
				name := bytes.TrimRight(events[syscall.SizeofInotifyEvent:end], "\x00")
				file := path.Join(d.directories[binary.NativeEndian.Uint32(events)], string(name))
				if mask&syscall.IN_ISDIR != 0 {
					file += "/"
				}
				d.names[file] = true
			}
			events = events[end:]
		}
	}
}

// take returns the names since the last call.
func (d *departures) take() (names map[string]bool, isComplete bool) {
	err := d.raw.Control(d.drain)
	d.mu.Lock()
	defer d.mu.Unlock()
	names, isComplete = d.names, err == nil && !d.missed
	d.names, d.missed = map[string]bool{}, false
	return names, isComplete
}

func (d *departures) close() { _ = d.events.Close() }
