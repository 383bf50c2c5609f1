package coordinator

import (
	"context"
	"net"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/coordinator/machine"
	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/internal/watchdog"
	"lockstep/store"
)

const (
	// smallOutput is the most that a coordinator reads back itself, since a worker could not start in that time.
	smallOutput = 64 << 20
	// smallIfScheduled is that where workers are queued: at 1 Gbit/s, about as long as it would wait for them.
	smallIfScheduled = 4 << 30
	// readerTries may fail for one file, before the coordinator reads it itself.
	readerTries = 3
	// A file waits idleWait for a reader that has just finished another, and a reader readerIdle for a file.
	idleWait, readerIdle = 20 * time.Millisecond, time.Second
	// readerSilence is how long a reader may send nothing.
	readerSilence = 5 * time.Second
)

// readers are workers that read the output back, where the store cannot sum it. They are started only then, after the
// commit. They hold no rank and change nothing, so the Machine and the log know nothing of them, and none needs a fence.
type readers struct {
	*Coordinator
	job       wire.Job
	places    chan wire.Rank // as many as the job has ranks, so that they fit its quota
	tasks     chan readTask
	connected atomic.Int64
	failures  atomic.Int64 // since the last finding. Once every place has had its tries, no more files wait for a reader

	mu    sync.Mutex
	usage report.Usage
	// others is what the rest of the job has used, and stop ends its publishing.
	others report.Usage
	stop   context.CancelCauseFunc
}

type readTask struct {
	ctx   context.Context
	file  store.Staged
	found chan store.Finding
}

func newReaders(c *Coordinator, job wire.Job) *readers {
	r := &readers{Coordinator: c, job: job, places: make(chan wire.Rank, c.Config.Ranks), tasks: make(chan readTask)}
	for rank := range wire.Rank(c.Config.Ranks) {
		r.places <- rank
	}
	return r
}

// forPublishing returns the context in which a log's files are rechecked.
func (r *readers) forPublishing(ctx context.Context, log *joblog.History) context.Context {
	r.failures.Store(0)
	ctx = store.WithRecheck(ctx, r.Config.Recheck)
	var size int64
	for _, f := range log.Files() {
		size += f.Size
	}
	// Workers on this machine would read a directory with the same disk and cores.
	if size <= smallOutput || r.Config.Platform.Scheduled && size <= smallIfScheduled || r.Config.SharedCores > 0 && path.IsAbs(store.Absolute(r.Config.Out)) {
		return ctx
	}
	return store.WithReader(ctx, r.read)
}

// withinMaxCost returns a context that ends once the readers take a job, which has used so much without them, past its limit.
func (r *readers) withinMaxCost(ctx context.Context, others report.Usage) (context.Context, context.CancelCauseFunc) {
	ctx, stop := context.WithCancelCause(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.others, r.stop = others, stop
	return ctx, stop
}

func (r *readers) enforceMaxCost() {
	r.mu.Lock()
	defer r.mu.Unlock()
	all := r.others
	all.Add(r.usage)
	if err := r.Config.ForMachine().CheckCost(func() report.Usage { return all }); err != nil {
		r.stop(err)
	}
}

// read hands a file to a reader, which it launches if none is idle.
func (r *readers) read(ctx context.Context, file store.Staged) store.Finding {
	var place wire.Rank
	select {
	case place = <-r.places:
		defer func() { r.places <- place }()
	case <-ctx.Done():
		return ""
	}
	task := readTask{ctx, file, make(chan store.Finding, 1)}
	for tries := 0; tries < readerTries && r.failures.Load() < int64(readerTries*cap(r.places)); tries++ {
		taken := r.offer(task, idleWait)
		if !taken && ctx.Err() == nil {
			// Without a place in the quota it gets one of the readers that are running.
			_ = r.launch(ctx, control.Ticket{Job: r.job, Peer: wire.Peer{Rank: place}})
			for waits := true; waits; waits = !taken && r.connected.Load() > 0 && ctx.Err() == nil {
				taken = r.offer(task, machine.ReplacementGrace)
			}
		}
		if taken {
			if found := <-task.found; found != "" {
				r.failures.Store(0)
				return found
			}
		}
		r.failures.Add(1)
	}
	return ""
}

// offer reports whether a reader has taken the task in time.
func (r *readers) offer(task readTask, patience time.Duration) bool {
	select {
	case r.tasks <- task:
		return true
	case <-time.After(patience):
	case <-task.ctx.Done():
	}
	return false
}

// serve has a reader read files until there are no more, or it fails.
func (r *readers) serve(ctx context.Context, conn net.Conn, epoch wire.Epoch) {
	r.connected.Add(1)
	defer r.connected.Add(-1)
	r.count(report.Usage{Invocations: 1})
	reader := readerConn{readers: r, conn: conn}
	settings := r.Config.Settings
	settings.Args = nil
	for works := reader.send(control.Down{Epoch: epoch, Welcome: &control.Welcome{Settings: &settings}}); works; {
		select {
		case task := <-r.tasks:
			found := reader.read(task)
			task.found <- found
			works = found != ""
		case <-time.After(readerIdle):
			return
		case <-ctx.Done():
			return
		}
	}
}

// readerConn is the connection to one reader.
type readerConn struct {
	*readers
	conn net.Conn
	used report.Usage // as it last said
}

func (c *readerConn) send(down control.Down) bool {
	_ = c.conn.SetDeadline(time.Now().Add(readerSilence))
	return control.Write(c.conn, down) == nil
}

// read answers each of the reader's heartbeats, until it has its finding.
func (c *readerConn) read(task readTask) store.Finding {
	for down := (control.Down{ReadBack: &task.file}); task.ctx.Err() == nil && c.send(down); down.ReadBack = nil {
		var up control.Up
		if wire.ReadMessage(c.conn, control.MaxMessage, &up) != nil {
			break
		}
		if up.Heartbeat != nil {
			more := up.Heartbeat.Usage.Beyond(c.used)
			more.GBSeconds, c.used = report.GBSeconds(more.WorkerSeconds, c.Config.Memory), up.Heartbeat.Usage
			if c.count(more); more.StoreBytesRead > 0 {
				watchdog.Renew(task.ctx)
			}
			c.enforceMaxCost()
		}
		if up.Found != nil && task.ctx.Err() == nil {
			return *up.Found
		}
	}
	return ""
}

// count adds to what the readers have used, and returns that.
func (r *readers) count(more report.Usage) report.Usage {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.usage.Add(more)
	return r.usage
}
