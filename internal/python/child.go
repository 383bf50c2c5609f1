package python

import (
	"bufio"
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
	"unicode/utf8"

	"lockstep/internal/exactjson"
	"lockstep/internal/proc"
	"lockstep/internal/proto/wire"
	"lockstep/internal/python/library"
	"lockstep/python"
	"lockstep/store"
)

// socketBuffer lets a large value cross with few wake-ups.
const socketBuffer = 2 << 20

// sweepTimeout keeps a process that cannot be killed from holding up the report of a failed step.
const sweepTimeout = 5 * time.Second

// child is the Python process that forks the steps (_fork_server.py). It and they end with the worker, and it ends as a step that dies does.
type child struct {
	args    Args
	process *os.Process
	in      *bufio.Reader
	out     *bufio.Writer
	// life ends, with the reason, when the process has.
	life context.Context
	// kill ends it. reap does so when it has hung up, and so may be dead and have left orphans.
	kill, reap func()
	// record is what it has last told of its steps, as the JSON of a recorded.
	record    []byte
	libraries library.Reader
}

func (c *child) start(stores *store.Client, args Args, told orders, hangTimeout time.Duration) error {
	// Starting takes nine descriptors for a moment. The largest full mesh does not leave those beside the store's.
	stores.CloseIdleConnections()
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	for _, end := range ends {
		syscall.CloseOnExec(end)
		_ = syscall.SetsockoptInt(end, syscall.SOL_SOCKET, syscall.SO_SNDBUF, socketBuffer) // The kernel grants what it may.
	}
	_ = syscall.SetNonblock(ends[0], true) // It is a new socket.
	ours, theirs := os.NewFile(uintptr(ends[0]), "Python"), os.NewFile(uintptr(ends[1]), "worker")
	defer theirs.Close()
	// Nothing is written to the lifeline. However the worker ends, that closes it, and see _start.py.
	theirLifeline, lifeline, err := os.Pipe()
	if err != nil {
		return errors.Join(err, ours.Close())
	}
	defer theirLifeline.Close()

	directory, removeDirectory, err := stepsDirectory(told)
	if err != nil {
		return errors.Join(err, ours.Close(), lifeline.Close())
	}
	ctx, kill := context.WithCancel(context.Background())
	cmd := command(ctx, args.Source)
	var killed atomic.Bool // by this worker, which then kills its descendants too
	cmd.Dir, cmd.ExtraFiles = directory, []*os.File{theirs, theirLifeline}
	if err := cmd.Start(); err != nil {
		kill()
		removeDirectory()
		return errors.Join(fmt.Errorf("cannot start Python, which %s may name: %w", library.Variable, err), ours.Close(), lifeline.Close())
	}
	life, ended := context.WithCancelCause(context.Background())
	go func() {
		_ = cmd.Wait() // ProcessState says how it ended.
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
		_, _ = ours.Close(), lifeline.Close()
		if !cmd.ProcessState.Exited() && !killed.Load() {
			killMarked()
		}
		removeDirectory()
		ended(fmt.Errorf("its Python process ended in the step (%v)", cmd.ProcessState))
	}()
	conn := watchedConn{ours, cmd.Process.Pid, hangTimeout}
	*c = child{args: args, process: cmd.Process, in: bufio.NewReader(conn), out: bufio.NewWriter(conn), life: life}
	c.kill, c.reap = func() { killed.CompareAndSwap(false, ctx.Err() == nil); kill() }, kill
	return nil
}

func command(ctx context.Context, source Source) *exec.Cmd {
	source.addOurs()
	job, _ := exactjson.MarshalWith(source, inHex) // It has only strings.
	// The start-up code comes through the environment, so that ps shows the program instead.
	cmd := exec.CommandContext(ctx, library.Interpreter(), "-u", "-P", "-c", "import os; exec(os.environ.pop('LOCKSTEP_START'))", source.Modules[source.Main].Path)
	// The user's settings win over these. With one seed, hash() agrees on all ranks. Without a number of threads,
	// NumPy and pyarrow would start one for each core of the machine.
	defaults := []string{"PYTHONHASHSEED=0", fmt.Sprint("OMP_NUM_THREADS=", runtime.GOMAXPROCS(0))}
	cmd.Env = slices.Concat(defaults, os.Environ(), []string{"LOCKSTEP_START=" + string(source.Modules["lockstep._worker._start"].Source)})
	cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(job), os.Stderr, os.Stderr // The worker's own output is its events.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error {
		descendants := proc.TreeOf(cmd.Process.Pid).Descendants() // Some may have left the group, as timeout(1) does.
		defer descendants.Release()
		if err := cmd.Process.Kill(); err != nil {
			return err // It has been waited for, so the list may be that of another process with its number.
		}
		descendants.Signal(syscall.SIGKILL)
		return nil
	}
	return cmd
}

// inHex spells a path that is not UTF-8 for _start.py.
func inHex(path string) string {
	if utf8.ValidString(path) {
		return path
	}
	return wire.EscapePrefix + hex.EncodeToString([]byte(path))
}

// killMarked ends the processes of this worker's steps that no parent leads to any more.
func killMarked() {
	ctx, cancel := context.WithTimeout(context.Background(), sweepTimeout)
	defer cancel()
	script, _ := python.Source.ReadFile("src/lockstep/_worker/_stray_processes.py")             // It is embedded.
	_ = exec.CommandContext(ctx, library.Interpreter(), "-P", "-S", "-c", string(script)).Run() // The step has failed anyway.
}

// ask sends a message, and returns the child's next.
func (c *child) ask(m message) (next message, err error) {
	if err = m.write(c.out); err == nil {
		next, err = readMessage(c.in)
	}
	if err != nil && !errors.Is(err, errHangs) {
		c.reap()
		<-c.life.Done()
		err = context.Cause(c.life)
	}
	return next, err
}

// Close returns once the process has ended.
func (c *child) Close() error {
	if c.process != nil {
		c.kill()
		<-c.life.Done()
	}
	return nil
}
