package launcher

import (
	"bufio"
	"context"
	_ "embed"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"lockstep/internal/proc"
)

//go:embed guard.sh
var guardScript string

const endGrace = 5 * time.Second

// A group is a command and all that it starts on this machine.
type group struct {
	cmd, guard *exec.Cmd
	hold       io.WriteCloser // the guard's input
	pipes      []io.Closer
	// drained is closed once no process has the command's output open.
	drained chan struct{}
}

// startGroup starts a command. Each line of its output goes to one of two functions.
func startGroup(cmd *exec.Cmd, stdout, stderr func(line []byte)) (_ *group, err error) {
	g := &group{cmd: cmd, guard: exec.Command("/bin/sh", "-c", guardScript), drained: make(chan struct{})}
	g.guard.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if g.hold, err = g.guard.StdinPipe(); err != nil {
		return nil, err
	}
	if err := g.guard.Start(); err != nil {
		return nil, err
	}
	var reading sync.WaitGroup
	defer func() {
		go func() { reading.Wait(); close(g.drained) }()
		if err != nil {
			g.end()
		}
	}()
	for stream, take := range map[*io.Writer]func([]byte){&cmd.Stdout: stdout, &cmd.Stderr: stderr} {
		ours, theirs, err := os.Pipe()
		if err != nil {
			return nil, err
		}
		defer theirs.Close()
		*stream, g.pipes = theirs, append(g.pipes, ours)
		reading.Go(func() { eachLine(ours, take) })
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: g.guard.Process.Pid}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	fmt.Fprintln(g.hold, cmd.Process.Pid)
	return g, nil
}

// eachLine leaves out empty lines, and a last one that a kill has cut short.
func eachLine(r io.Reader, take func([]byte)) {
	for lines := bufio.NewReader(r); ; {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return
		}
		if len(line) > 1 {
			take(line)
		}
	}
}

// wait returns how the command ended, once nothing of the group is left. If ctx ends first, it ends them.
func (g *group) wait(ctx context.Context) error {
	end := sync.OnceFunc(g.end)
	defer end()
	defer context.AfterFunc(ctx, end)()
	err := g.cmd.Wait()
	if err == nil {
		<-g.drained // It may have left its worker in the background.
	}
	return err
}

// strays holds the processes of a command that have left its group, as timeout(1) does.
func (g *group) strays() proc.Held {
	if g.cmd.Process == nil {
		return nil
	}
	first, _ := os.FindProcess(g.cmd.Process.Pid) // It never fails on Unix.
	all := append(proc.TreeOf(first.Pid).Descendants(), first)
	isReaped := g.cmd.Process.Signal(syscall.Signal(0)) != nil // Its number may then be a stranger's.
	return slices.DeleteFunc(all, func(p *os.Process) bool {
		if id, _ := syscall.Getpgid(p.Pid); id != g.guard.Process.Pid && !isReaped {
			return false
		}
		_ = p.Release()
		return true
	})
}

func (g *group) end() {
	strays := g.strays()
	defer strays.Release()
	fmt.Fprintln(g.hold) // The guard has no pidfd, so the strays are ours.
	_ = g.hold.Close()
	strays.Signal(syscall.SIGTERM)
	strays.Signal(syscall.SIGCONT)
	select {
	case <-g.drained:
	case <-time.After(endGrace):
	}
	_ = syscall.Kill(-g.guard.Process.Pid, syscall.SIGKILL) // The number is ours until the guard has been reaped.
	strays.Signal(syscall.SIGKILL)
	_ = g.guard.Wait()
	for _, pipe := range g.pipes {
		_ = pipe.Close() // A process that has left the group may hold the other end.
	}
	<-g.drained
}
