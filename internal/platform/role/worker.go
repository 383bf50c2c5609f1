package role

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"runtime/pprof"
	"syscall"

	"lockstep/internal/backlog"
	"lockstep/internal/build"
	"lockstep/internal/collector"
	"lockstep/internal/limits"
	"lockstep/internal/net/descriptors"
	"lockstep/internal/platform/launch"
	"lockstep/internal/proc"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/identity"
	"lockstep/internal/worker"
	"lockstep/store"
)

// ProfileVariable names a directory into which workers write CPU profiles.
// Off by default: see Local.Profile in package lockstep/lab.
const ProfileVariable = "LOCKSTEP_PROFILE"

const (
	// A store that makes requests wait long needs many at once. Each has buffers, though.
	minStoreConns, maxStoreConns = 16, 32
	memoryPerStoreConn           = 64 << 20
)

// exitUnfit is the status of a process that ends so that the platform cannot use it again.
const exitUnfit = 1

func onPlatform() bool { return os.Getenv(launch.RuntimeVariable) != "" }

func work(programs []Program, own build.ID) int {
	stdout := claimStdout()
	serve, events := launch.Serve, io.Writer(stdout)
	if !onPlatform() {
		ticket, found := launch.TakeTicket()
		if !found {
			fmt.Fprintf(os.Stderr, "A worker is started by a function platform or the lab, which sets %s, "+
				"or by --launcher, whose command must pass on %s or its standard input.\n", launch.RuntimeVariable, launch.TicketVariable)
			return exitUsage
		}
		queued := backlog.New(events, backlog.Patience) // The job's command reads them, and may be stopped.
		defer func() { _ = queued.Close(context.Background()) }()
		serve, events = ticket.Serve, queued
	}
	// Its connections, and what it has learnt of the store, last from one invocation to the next.
	stores := store.NewClient(store.Limits{})
	host := worker.Host{
		Events:   newRecorder(events, stdout, identity.Worker),
		Build:    own,
		Programs: map[string]worker.Program{},
		Prepare:  func(s *control.Settings) { prepare(s, stores) },
		Exit: func() {
			proc.TreeOf(os.Getpid()).Descendants().Signal(syscall.SIGKILL) // those that a step has started
			os.Exit(exitUnfit)
		},
	}
	for _, p := range programs {
		host.Programs[p.Name] = worker.Program{Version: p.Version, Step: p.Step}
	}
	serve(func(ctx context.Context, payload []byte) error {
		var invocation control.Invocation
		if err := json.Unmarshal(payload, &invocation); err != nil {
			return fmt.Errorf("the payload is not an invocation: %w", err)
		}
		stopProfile := profile(invocation)
		err := host.Run(store.WithClient(ctx, stores), invocation)
		stopProfile()
		// Why a worker ended is in its events, and whether another follows is
		// for the coordinator to decide.
		if !worker.Reusable(err) {
			host.Exit()
		}
		return nil
	})
	return 0
}

// A worker has a connection to the store for each ratePerStoreConn of its link, and at least slowLinkConns.
// More overflow a slow link's queue, and some then crawl for seconds after it has drained.
const ratePerStoreConn, slowLinkConns = 400 << 10, 6

// firstRequests is how many a worker sends before the store has answered one. All workers begin
// at once, and those that find the prefix's limit used up should be refused only a few times.
const firstRequests = 2

// prepare fits the process to a job.
func prepare(s *control.Settings, stores *store.Client) {
	conns := min(max(int(s.Memory/memoryPerStoreConn), minStoreConns), maxStoreConns)
	if s.LinkRate > 0 {
		conns = min(conns, max(int(s.LinkRate/ratePerStoreConn), slowLinkConns))
	}
	if s.Topology == control.FullMesh {
		conns = min(conns, descriptors.ForStore(s.Ranks-1))
	}
	memory := limits.BudgetOf(s.Memory)
	link := limits.Limits{LinkRate: s.LinkRate}
	stores.SetLimits(store.Limits{
		Connections: conns, UploadMemory: memory.Uploads, LinkRate: s.LinkRate, Window: firstRequests,
		FlushInterval: link.PartInterval(s.Ranks), WriteInterval: link.WriteInterval(s.Ranks),
	})
	if collector.Pace(s.Memory >= roomyMemory); s.Memory < roomyMemory {
		forgetConstants()
	}
	useHugePages(s.Memory)
	debug.SetMemoryLimit(memory.Heap)
}

// A worker with roomyMemory spends a few megabytes to save time, and a smaller one time to save memory.
const roomyMemory = 1 << 30

// profile starts a CPU profile if one is wanted, and returns what ends it.
func profile(invocation control.Invocation) (stop func()) {
	dir := os.Getenv(ProfileVariable)
	if dir == "" {
		return func() {}
	}
	f, err := os.Create(filepath.Join(dir, fmt.Sprintf("rank-%d.pprof", invocation.Rank)))
	if err == nil {
		err = pprof.StartCPUProfile(f)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "cannot profile:", err)
	}
	return func() {
		pprof.StopCPUProfile()
		_ = f.Close()
	}
}
