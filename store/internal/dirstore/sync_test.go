package dirstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lockstep/store/contract"
	"lockstep/store/internal/backend"
	"lockstep/store/internal/request"
)

// A write that still succeeds when every fsync fails has not waited for one.
func TestNoWriteToADirectorySucceedsWithoutASync(t *testing.T) {
	if ranInChild(t) {
		return
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, data := t.Context(), []byte("data")
	s, err := Open(ctx, t.TempDir())
	must(err)
	stage := func(key string) contract.Upload {
		u, err := s.Stage(ctx, key)
		must(err)
		_, err = u.Write(data)
		must(err)
		return u
	}
	unfinished := stage("unfinished")
	staged, err := stage("staged").Finish()
	must(err)

	_, err = filterCall([]uint32{unix.SYS_FSYNC}, unix.SECCOMP_RET_ERRNO|uint32(unix.EIO), 0)
	must(err)
	_, finishErr := unfinished.Finish()
	for name, err := range map[string]error{
		"Put": s.Put(ctx, "put", data), "Create": s.Create(ctx, "created", data),
		"Finish": finishErr, "Publish": s.Publish(ctx, staged), "Sync": s.Sync(ctx, "staged"),
	} {
		if !errors.Is(err, unix.EIO) {
			t.Errorf("%s returned %v", name, err)
		}
	}
	for _, key := range []string{"put", "created"} {
		if _, err := s.Get(ctx, key); !errors.Is(err, contract.ErrNotFound) {
			t.Errorf("%s got its name before its bytes were synced", key)
		}
	}
}

func TestTheChecksBeforePublishingOutlastAnIOError(t *testing.T) {
	if ranInChild(t) {
		return
	}
	ctx, s := request.WithPatience(t.Context(), time.Hour), Directory{request.ClientOf(t.Context()), t.TempDir()}
	upload, err := s.Stage(ctx, "k=1/new")
	if err != nil {
		t.Fatal(err)
	}
	staged, err := upload.Finish()
	if err := errors.Join(err, s.Put(ctx, "k=1/old")); err != nil {
		t.Fatal(err)
	}
	next := failCalls(t, unix.SYS_RENAMEAT)
	for name, check := range map[string]func() error{
		"CheckPublishable": func() error { return CheckPublishable(ctx, s, []contract.Staged{staged}, nil) },
		"CheckRemovable":   func() error { return CheckRemovable(ctx, s, []string{"k=1/old"}) },
	} {
		next <- unix.EIO
		next <- unix.EIO // Only a second try at the same folder takes this.
		if err := check(); err != nil || len(next) > 0 {
			t.Fatalf("%s returns %v, with %d errors unmet", name, err, len(next))
		}
	}
}

func TestAWriteOutlastsAnIOErrorThatLeavesItsTemporaryFile(t *testing.T) {
	if ranInChild(t) {
		return
	}
	ctx, s := request.WithPatience(t.Context(), time.Hour), Directory{request.ClientOf(t.Context()), t.TempDir()}
	next := failCalls(t, unix.SYS_FSYNC, unix.SYS_UNLINKAT)
	for range 3 { // the sync, and both of os.Remove's calls
		next <- unix.EIO
	}
	err := s.Create(ctx, "entry", []byte("data"))
	data, _ := s.Get(ctx, "entry")
	if left, _ := os.ReadDir(s.root); err != nil || string(data) != "data" || len(left) != 1 {
		t.Errorf("it wrote %q, and left %v: %v", data, left, err)
	}
}

// failCalls has some system calls return the errors that wait in a channel.
func failCalls(t *testing.T, numbers ...uint32) chan unix.Errno {
	next := make(chan unix.Errno, 3)
	intercept(t, func(uint64) reply {
		if len(next) > 0 {
			return reply{negatedErrno: -int32(<-next)}
		}
		return reply{flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	}, numbers...)
	return next
}

// A power cut keeps what was synced, and may keep anything else. A round is saved by Put, Finish and
// Create, and success is reported after Publish or Sync, so these are all that has to survive one.
func TestWhatADirectoryHasAcknowledgedSurvivesAPowerCut(t *testing.T) {
	if ranInChild(t) {
		return
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, d := t.Context(), watchDisk(t)
	s, err := Open(ctx, filepath.Join(d.top, "new", "out"))
	must(err)
	survives := func(call, key, want string) {
		t.Helper()
		if got := d.afterPowerCut(s.URL(key)); got != want {
			t.Errorf("after %s and a power cut, %s holds %.20q, and not %.20q", call, key, got, want)
		}
	}

	for _, text := range []string{"first", "second"} {
		must(s.Put(ctx, "state/1/rank", []byte(text), []byte(" checkpoint")))
		survives("Put", "state/1/rank", text+" checkpoint")
	}
	must(os.MkdirAll(s.URL("log/job"), 0o777)) // by another process, which has yet to sync it
	must(s.Create(ctx, "log/job/1", []byte("entry")))
	survives("Create", "log/job/1", "entry")

	// diedAfterLinking leaves a file as a writer does that was killed before it synced the name.
	diedAfterLinking := func(key, text string) {
		must(s.Put(ctx, "elsewhere", []byte(text)))
		must(os.Link(s.URL("elsewhere"), s.URL(key)))
	}
	diedAfterLinking("log/job/2", "the same entry")
	must(s.Create(ctx, "log/job/2", []byte("the same entry")))
	survives("a second Create", "log/job/2", "the same entry")
	diedAfterLinking("_SUCCESS", "manifest")
	must(s.Sync(ctx, "_SUCCESS"))
	survives("Sync", "_SUCCESS", "manifest")

	for key, text := range map[string]string{"day=1/hour=2/small": "rows", "large": strings.Repeat("rows", 6<<20), "again": "more rows"} {
		upload, err := s.Stage(ctx, key)
		must(err)
		_, err = upload.Write([]byte(text))
		must(err)
		staged, err := upload.Finish()
		must(err)
		survives("Finish", waitsAt(staged), text)
		if key == "again" { // A coordinator died in the middle of publishing it.
			must(os.Link(s.URL(waitsAt(staged)), s.URL(key)))
		}
		d.keepUntilDurable(s.URL(waitsAt(staged)), s.URL(key))
		must(s.Publish(ctx, staged))
		survives("Publish", key, text)
	}

	// An earlier output's _SUCCESS must not come back over some of its files, nor those under the next one.
	success, err := s.List(ctx, "_SUCCESS")
	must(err)
	must(s.RemoveVersion(ctx, success[0]))
	survives("RemoveVersion", "_SUCCESS", noFile)
	must(s.Remove(ctx, []string{"large", "day=1/hour=2/small"}))
	survives("Remove", "large", noFile)
	survives("Remove", "day=1/hour=2/small", noFile)
}

const noFile = "no file"

// A disk has what fsync has made durable under a directory, by inode.
type disk struct {
	t   *testing.T
	top string

	mu      sync.Mutex
	bytes   map[uint64]string
	entries map[uint64]map[string]uint64
	kept    map[string]string // names that must stay until others are durable
}

// watchDisk stops every fsync of the process, for good, until the disk has seen it.
func watchDisk(t *testing.T) *disk {
	d := &disk{t: t, top: t.TempDir(), bytes: map[uint64]string{}, entries: map[uint64]map[string]uint64{}, kept: map[string]string{}}
	intercept(t, func(fd uint64) reply {
		d.sync(fmt.Sprint("/proc/self/fd/", fd))
		return reply{}
	}, unix.SYS_FSYNC)
	return d
}

// A reply is a seccomp_notif_resp. The zero one says that the call has succeeded, and does not make it.
type reply struct {
	id, _        uint64
	negatedErrno int32
	flags        uint32
}

// intercept has answer reply to some system calls, for good. It is given the first argument.
func intercept(t *testing.T, answer func(uint64) reply, numbers ...uint32) {
	listener, err := filterCall(numbers, unix.SECCOMP_RET_USER_NOTIF, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER|unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH)
	if err != nil {
		t.Fatal(err)
	}
	go func() { // It ends with the process.
		for {
			var call struct { // seccomp_notif
				id   uint64
				_    [24]byte
				args [6]uint64
			}
			if _, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call))); errno != 0 {
				continue // A signal has interrupted one of the two calls, and it is then made again.
			}
			r := answer(call.args[0])
			r.id = call.id
			_, _, _ = unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&r)))
		}
	}()
}

// sync checks what a power cut just before this fsync could leave, and then makes a file or a directory durable.
func (d *disk) sync(name string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	_ = filepath.WalkDir(d.top, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && !strings.Contains(name, backend.TempPrefix) && !strings.Contains(name, backend.StagedDir) {
			if data, _ := os.ReadFile(name); d.bytes[inode(name)] != string(data) {
				d.t.Errorf("%s got its name before its bytes were synced", name)
			}
		}
		return nil
	})
	for old, name := range d.kept {
		if d.find(name) != 0 {
			delete(d.kept, old)
		} else if inode(old) == 0 {
			d.t.Errorf("%s was removed before %s was synced", old, name)
		}
	}
	_, _ = unix.Open(name, unix.O_RDONLY, 0) // It stays open, so that no other file gets its inode.
	if data, err := os.ReadFile(name); err == nil {
		d.bytes[inode(name)] = string(data)
		return
	}
	children, _ := os.ReadDir(name)
	d.entries[inode(name)] = map[string]uint64{}
	for _, child := range children {
		d.entries[inode(name)][child.Name()] = inode(name + "/" + child.Name())
	}
}

func (d *disk) keepUntilDurable(old, name string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.kept[old] = name
}

// find returns the inode that synced directories lead to, or zero.
func (d *disk) find(name string) uint64 {
	if name == d.top {
		return inode(name)
	}
	return d.entries[d.find(filepath.Dir(name))][filepath.Base(name)]
}

func (d *disk) afterPowerCut(name string) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.find(name) == 0 {
		return noFile
	}
	return d.bytes[d.find(name)]
}

// inode returns zero if there is no such file.
func inode(name string) uint64 {
	var stat unix.Stat_t
	_ = unix.Stat(name, &stat)
	return stat.Ino
}

// ranInChild runs the test in a process of its own, unless this is that process. A filter cannot be taken off again.
func ranInChild(t *testing.T) bool {
	const inChild = "STORE_TEST_FILTER_SYNC"
	if os.Getenv(inChild) != "" {
		return false
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), inChild+"=1")
	if output, err := child.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return true
}

// filterCall puts a seccomp action in the place of some system calls in this process.
func filterCall(numbers []uint32, action uint32, flags uintptr) (listener uintptr, _ error) {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the call's number
	}
	for _, number := range numbers {
		filter = append(filter, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: number, Jf: 1}, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: action})
	}
	filter = append(filter, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW})
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC|flags, uintptr(unsafe.Pointer(program)))
	if errno != 0 {
		return 0, errno
	}
	return listener, nil
}
