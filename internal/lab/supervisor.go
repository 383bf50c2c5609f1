//go:build linux

package lab

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lockstep/internal/backlog"
	"lockstep/internal/lab/fault"
	"lockstep/internal/lab/function"
	"lockstep/internal/lab/network"
	"lockstep/internal/net/listener"
	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

const (
	// partVariable tells this executable which part of a lab it was started as.
	partVariable   = "LOCKSTEP_LAB_PART"
	supervisorPart = "supervisor"
	processName    = "lockstep"

	// startsAtOnce lets the first workers run while the last are still being built.
	startsAtOnce = 16
	httpTimeout  = 30 * time.Second
	// stderrDelay is how long the standard error is still read at the end. A process that a step has detached may keep it open for good.
	stderrDelay = time.Second
)

// request goes to the supervisor's standard input. The first has Config, and each
// later one has one of the other things. All but Signal get a reply.
type request struct {
	Call   int
	Config *Config              `json:",omitempty"`
	Start  *Service             `json:",omitempty"`
	Invoke *function.Invocation `json:",omitempty"`
	Inject *fault.Fault         `json:",omitempty"`
	Signal *signal              `json:",omitempty"`
}

type signal struct {
	Pid    int
	Signal syscall.Signal
}

// notice comes from the supervisor's standard output. A service's lines and its
// status have the Call that started it.
type notice struct {
	Call   int    `json:",omitempty"`
	Reply  *reply `json:",omitempty"`
	Line   []byte `json:",omitempty"`
	Status *int   `json:",omitempty"`
}

type reply struct {
	Error        string
	NoNamespaces bool
	Endpoint     string
	Pid          int
}

var initialised bool

// Init returns at once, unless this process was started as part of a lab.
func Init() {
	initialised = true
	switch part := os.Getenv(partVariable); part {
	case supervisorPart:
		// A worker needs every one of its descriptors, so it inherits none of ours.
		_ = unix.CloseRange(3, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC)
		logError("starting", supervise())
		os.Exit(0)
	case tcpProxyPart, httpsProxyPart:
		logError("forwarding to the store", serveStoreProxy(part, os.Args[len(os.Args)-1]))
		os.Exit(1)
	case storeModelPart:
		logError("modelling the store", serveStoreModel(os.Args[len(os.Args)-2], os.Args[len(os.Args)-1]))
		os.Exit(1)
	}
}

// supervise runs a lab. What it has for its caller is queued, so that a job goes on while that is stopped.
func supervise() error {
	printed, stderr, err := os.Pipe()
	if err != nil {
		return err
	}
	notices, text := backlog.New(os.Stdout, backlog.Patience), backlog.New(os.Stderr, backlog.Patience)
	var copying sync.WaitGroup
	copying.Go(func() { _, _ = io.Copy(text, printed) })
	sv := &supervisor{
		notices: json.NewEncoder(notices), stderr: stderr.Fd(),
		processes: map[int]*process{}, links: map[netip.Addr]*network.Attachment{}, storeProxies: map[string]string{},
	}
	sv.serveRequests(json.NewDecoder(os.Stdin))
	_ = unix.Dup3(syscall.Stderr, int(stderr.Fd()), unix.O_CLOEXEC) // This closes our end. A start that is under way may still use its number.
	_ = printed.SetReadDeadline(time.Now().Add(stderrDelay))
	copying.Wait()
	// These fail only if the caller is gone, and then the kernel kills us.
	_, _ = text.Close(context.Background()), notices.Close(context.Background())
	return nil
}

// supervisor is the child process that runs a lab. The goroutines that it does
// not wait for end with the process.
type supervisor struct {
	config    Config
	network   *network.Network // nil for plain processes
	faults    *fault.Runner[*process]
	recorder  *event.Recorder
	workerEnv environment
	accepted  chan struct{} // holds a token for each invocation, queued or running
	quota     chan struct{} // and for each that is running
	linkSlots chan struct{} // and for each link, which outlives its worker
	warm      warmPool
	starts    startDraws
	sandboxes sync.Map // as keys, until they are no longer remembered
	starting  chan struct{}
	running   sync.WaitGroup // processes that have not been reaped

	// These belong to the goroutine that reads requests.
	links        map[netip.Addr]*network.Attachment // of services, by first address
	storeProxies map[string]string                  // their addresses, by kind and target

	notifying sync.Mutex
	notices   *json.Encoder
	stderr    uintptr // of the processes

	mu        sync.Mutex
	processes map[int]*process
	closed    bool
}

func (sv *supervisor) serveRequests(requests *json.Decoder) {
	ctx, stop := context.WithCancel(context.Background())
	for {
		var r request
		if requests.Decode(&r) != nil {
			break
		}
		var answer reply
		var err error
		var afterwards func()
		switch {
		case r.Signal != nil:
			for _, p := range sv.matching(func(p *process) bool { return p.pid == r.Signal.Pid }) {
				p.signal(r.Signal.Signal)
			}
			continue
		case r.Config != nil:
			answer, err = sv.open(ctx, *r.Config)
		case r.Start != nil:
			answer.Pid, afterwards, err = sv.startService(r.Call, *r.Start)
		case r.Invoke != nil:
			err = sv.Invoke(*r.Invoke)
		case r.Inject != nil:
			err = sv.inject(*r.Inject, fault.Choose(*r.Inject, sv, rand.New(rand.NewPCG(sv.config.Faults.Seed, uint64(r.Call)))))
		}
		if err != nil {
			answer.Error = err.Error()
		}
		sv.notify(notice{Call: r.Call, Reply: &answer})
		if afterwards != nil {
			go afterwards()
		}
	}
	stop()
	sv.close()
}

func (sv *supervisor) open(ctx context.Context, c Config) (r reply, err error) {
	sv.config, sv.recorder = c, event.NewRecorder(sv, "lab")
	sv.quota, sv.starting = make(chan struct{}, cmp.Or(c.Concurrency, wire.MaxRanks)), make(chan struct{}, startsAtOnce)
	authority, err := identity.NewAuthority(c.Secret)
	if err != nil {
		return r, err
	}
	credential, err := authority.Issue(identity.Name{Role: launch.HostRole})
	if err != nil {
		return r, err
	}
	capacity := wire.MaxRanks
	if !c.Plain {
		shape := network.Config{WorkersPerNAT: c.WorkersPerNAT, NATTimeout: c.NATTimeout, Link: network.Cap{Rate: c.LinkRate, Burst: c.LinkBurst, Step: c.LinkStep}}
		shape.NAT, err = network.ParseMix(c.NAT)
		if err != nil {
			return r, err
		}
		if c.Cloud && c.WorkersPerNAT > 1 {
			shape.NAT.MakeLinkLocal()
		}
		if m := c.MultiHost; m != nil {
			shape.SharedAddress = &network.SharedAddress{Address: m.Listen.Addr(), FirstPort: m.FirstPort, LastPort: m.LastPort}
		} else {
			shape.Host = network.Host{Addresses: addressesOf(identity.Relay), Link: network.Cap{Rate: c.RelayRate}}
		}
		sv.network, err = network.New(shape)
		if err != nil {
			return reply{NoNamespaces: c.MultiHost == nil}, err
		}
		capacity = sv.network.Capacity()
	}
	sv.accepted, sv.linkSlots = make(chan struct{}, capacity), make(chan struct{}, capacity)
	sv.workerEnv, err = sv.workerEnvironment()
	if err != nil {
		return r, err
	}
	var l net.Listener
	switch {
	case c.MultiHost != nil:
		l, err = network.Listen(c.MultiHost.Listen)
	case c.Plain:
		l, err = listenOnLoopback()
	default:
		l, err = sv.network.Listen()
	}
	if err != nil {
		return r, err
	}
	sv.faults = fault.Run(ctx, c.Faults, sv)
	serve(listener.TLS(l, credential.TLS(identity.Only(identity.Coordinator))), function.Invoker(Function, sv))
	return reply{Endpoint: l.Addr().String()}, nil
}

func listenOnLoopback() (net.Listener, error) {
	return network.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
}

// serve answers HTTP until the server is closed.
func serve(l net.Listener, h http.Handler) *http.Server {
	server := &http.Server{Handler: h, ReadHeaderTimeout: httpTimeout, ErrorLog: log.New(io.Discard, "", 0)}
	go func() { _ = server.Serve(l) }()
	return server
}

// startService returns the service's pid, and a function that watches it until it ends.
func (sv *supervisor) startService(call int, s Service) (pid int, watch func(), err error) {
	env, err := sv.environment(s.Env)
	if err != nil {
		return 0, nil, err
	}
	env[identity.SecretVariable] = sv.config.Secret
	p := &process{role: s.Role, call: call, last: event.Event{Rank: event.NoRank}}
	if sv.network != nil {
		if sv.config.SubmitterNAT && s.Role == identity.Coordinator {
			p.link, err = sv.network.AddPrivateService(s.Addresses[0])
		} else {
			p.link, err = sv.network.AddService(s.Addresses)
		}
		if err != nil {
			return 0, nil, err
		}
		// The old link was kept until now, so that its kernel would answer with resets.
		if old := sv.links[s.Addresses[0]]; old != nil {
			_ = old.Close()
		}
		sv.links[s.Addresses[0]] = p.link
	}
	if err := sv.start(p, s.Command, env.list()); err != nil {
		return 0, nil, err
	}
	return p.pid, func() { sv.watch(p) }, nil
}

// close kills every process and reaps it, so that its CPU time counts as
// the caller's. The kernel takes the network down afterwards, in its own time.
func (sv *supervisor) close() {
	sv.mu.Lock()
	sv.closed = true
	sv.mu.Unlock()
	// All are stopped first, or the last to die would report the others' deaths.
	all := sv.matching(func(*process) bool { return true })
	for _, s := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		for _, p := range all {
			p.signal(s)
		}
	}
	sv.running.Wait()
	if sv.network != nil {
		sv.network.Close()
	}
}

func (sv *supervisor) notify(n notice) {
	sv.notifying.Lock()
	defer sv.notifying.Unlock()
	_ = sv.notices.Encode(n) // It fails only if the caller is gone.
}

// Write passes on one of the lab's own events.
func (sv *supervisor) Write(line []byte) (int, error) {
	sv.notify(notice{Line: line})
	return len(line), nil
}

// logError prints an error that has no caller to be returned to.
func logError(doing string, err error) {
	if err != nil && !errors.Is(err, errEnded) {
		fmt.Fprintf(os.Stderr, "lab: %s: %v\n", doing, err)
	}
}
