package answer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc64"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"lockstep/internal/lazy"
	"lockstep/store"
)

const (
	placePrefix = "_lockstep-answer-"
	// longestQuery is the age at which a place is taken to be abandoned, although its process cannot be seen.
	// If that is wrong the query fails, since its location was emptied.
	longestQuery = 7 * 24 * time.Hour
	// removalTimeout keeps a store that has gone from holding up a command that is done.
	removalTimeout = 30 * time.Second
)

// A place's name says whose it is: the machine, the process and when it began.
var placeName = lazy.Compile(`^` + placePrefix + `([0-9a-f]{16})-([1-9]\d{0,8})-(\d{1,12})-[a-z0-9]{12}$`)

// A Place is an output location that lasts as long as its process. Any later one removes it if that was killed.
type Place struct {
	URL string

	scratch store.Store
	name    string
	private bool
}

// NewPlace names a place below a directory or a prefix, or else among the machine's temporary files. It writes nothing.
func NewPlace(ctx context.Context, scratch string) (*Place, error) {
	p := &Place{private: scratch == ""}
	if p.private {
		scratch = os.TempDir()
	}
	p.name = fmt.Sprintf("%s%s-%d-%d-%s", placePrefix, thisMachine(), os.Getpid(), time.Now().Unix(), strings.ToLower(rand.Text()[:12]))
	var err error
	if p.scratch, err = store.Open(ctx, store.Absolute(scratch)); err != nil {
		return nil, err
	}
	p.URL = p.scratch.URL(p.name)
	return p, nil
}

// Use calls use, and removes the place afterwards. Meanwhile it removes abandoned ones. It tells warn if its own is left.
func (p *Place) Use(ctx context.Context, use func() error, warn func(error)) error {
	if p.private { // Other users share that directory.
		if err := os.Mkdir(p.URL, 0o700); err != nil {
			return err
		}
	}
	removal, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	swept := make(chan struct{})
	go func() {
		defer close(swept)
		p.sweep(removal)
	}()
	defer func() {
		defer time.AfterFunc(removalTimeout, cancel).Stop()
		if err := p.remove(removal, p.name); err != nil {
			warn(fmt.Errorf("%s may be left behind, until the next query there: %w", p.URL, err))
		}
		<-swept
	}()
	return use()
}

// sweep passes over errors: a place may be another user's, and the next query tries again.
func (p *Place) sweep(ctx context.Context) {
	names := map[string]bool{}
	if store.IsDirectory(p.scratch) {
		entries, _ := os.ReadDir(p.scratch.URL(""))
		for _, e := range entries {
			names[e.Name()] = true
		}
	} else {
		objects, _ := p.scratch.List(ctx, placePrefix)
		for _, o := range objects {
			name, _, _ := strings.Cut(o.Key, "/")
			names[name] = true
		}
	}
	for name := range names {
		if isAbandoned(name) {
			_ = p.remove(ctx, name)
		}
	}
}

func isAbandoned(name string) bool {
	parts := placeName().FindStringSubmatch(name)
	if parts == nil {
		return false
	}
	pid, _ := strconv.Atoi(parts[2]) // The pattern allows only numbers.
	began, _ := strconv.ParseInt(parts[3], 10, 64)
	return time.Since(time.Unix(began, 0)) > longestQuery || parts[1] == thisMachine() && errors.Is(syscall.Kill(pid, 0), syscall.ESRCH)
}

// remove takes the uploads first, since it is the objects that lead a later query to a place.
func (p *Place) remove(ctx context.Context, name string) error {
	if store.IsDirectory(p.scratch) {
		return os.RemoveAll(p.scratch.URL(name))
	}
	if err := store.DiscardUnder(ctx, p.scratch, name+"/"); err != nil {
		return err
	}
	return p.scratch.Delete(ctx, name+"/")
}

// thisMachine is equal for processes that see each other's ids. A system without the two files has no containers either.
func thisMachine() string {
	host, _ := os.Hostname()
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	namespace, _ := os.Readlink("/proc/self/ns/pid")
	return fmt.Sprintf("%016x", crc64.Checksum([]byte(host+string(boot)+namespace), crc64.MakeTable(crc64.ISO)))
}
