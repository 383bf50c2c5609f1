package links

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/exchange"
	"lockstep/internal/lab"
	"lockstep/internal/net/mesh"
	"lockstep/internal/net/relay"
	"lockstep/internal/net/rendezvous"
	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

// Init returns unless this process was started as a part of a rig.
func Init() {
	lab.Init()
	if len(os.Args) < 2 {
		return
	}
	switch role := identity.Role(os.Args[1]); role {
	case identity.Worker:
		launch.Serve(work)
	case identity.Rendezvous, identity.Relay:
		log.Fatal(serve(role, netip.MustParseAddrPort(os.Args[2]), os.Args[3:]))
	}
}

func serve(role identity.Role, address netip.AddrPort, relays []string) error {
	authority, err := identity.FromEnvironment()
	if err != nil {
		return err
	}
	first, err := net.Listen("tcp4", address.String())
	if err != nil {
		return err
	}
	if role == identity.Relay {
		server, err := relay.New(authority)
		if err != nil {
			return err
		}
		return server.Serve(context.Background(), first)
	}
	second, err := net.Listen("tcp4", netip.AddrPortFrom(address.Addr(), 0).String())
	if err != nil {
		return err
	}
	var options rendezvous.Options
	for _, r := range relays {
		options.Relays = append(options.Relays, netip.MustParseAddrPort(r))
	}
	server, err := rendezvous.New(authority, options)
	if err != nil {
		return err
	}
	return server.Serve(context.Background(), first, second)
}

// assignment is a worker's payload.
type assignment struct {
	JobConfig
	Credentials        []*identity.Credential
	Rendezvous, Orders string
}

func work(ctx context.Context, payload []byte) error {
	var a assignment
	if err := json.Unmarshal(payload, &a); err != nil {
		return err
	}
	var ranks errgroup.Group
	for _, credential := range a.Credentials {
		ranks.Go(func() error { return (&rank{assignment: &a, Peer: credential.Name.Peer}).run(ctx, credential) })
	}
	return ranks.Wait()
}

type rank struct {
	*assignment
	wire.Peer
	mesh     atomic.Pointer[mesh.Mesh]
	exchange *exchange.Exchange
	losses   atomic.Int64
}

func (k *rank) run(ctx context.Context, credential *identity.Credential) error {
	orders, err := net.Dial("unix", k.Orders)
	if err != nil {
		return err
	}
	defer orders.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	config := exchange.Config{
		Job: credential.Name.Job, Self: k.Peer, Ranks: k.Ranks, Window: 2 << 20,
		ReceiveBuffer: 64 << 20, ReplayBuffer: 1 << 30,
	}
	k.exchange = exchange.New(config, func(frames []wire.Frame) {
		if m := k.mesh.Load(); m != nil {
			m.Send(frames)
		}
	}, func(event.Event) {})
	go k.exchange.Run(ctx)
	m, err := mesh.Start(ctx, mesh.Config{
		Credential: credential, Ranks: k.Ranks, Grid: k.Grid, RequireDirect: k.RequireDirect, Rendezvous: []string{k.Rendezvous},
		Deliver: k.exchange.Deliver,
		Lost:    func(r wire.Rank) { k.losses.Add(1); k.exchange.Lost(r) },
	})
	k.mesh.Store(m)

	for report := (Report{}); ; {
		var order Order
		if wire.WriteMessage(orders, k.complete(report, err)) != nil || err != nil || wire.ReadMessage(orders, maxMessage, &order) != nil {
			return nil //nolint:nilerr // the rig has been told, or has hung up
		}
		report, err = k.carryOut(ctx, order)
	}
}

func (k *rank) complete(r Report, err error) Report {
	if err != nil {
		return Report{Failure: err.Error()}
	}
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	share := int64(len(k.Credentials))
	r.Stats, r.Rank, r.At, r.Losses = k.mesh.Load().Stats(), k.Rank, time.Now(), k.losses.Load()
	r.CPU, r.Memory = time.Duration((usage.Utime.Nano()+usage.Stime.Nano())/share), privateMemory()/share
	return r
}

// privateMemory leaves out the pages of the executable, which workers share.
func privateMemory() int64 {
	var size, resident, shared int64
	text, _ := os.ReadFile("/proc/self/statm")
	_, _ = fmt.Sscan(string(text), &size, &resident, &shared)
	return (resident - shared) * int64(os.Getpagesize())
}

func (k *rank) carryOut(ctx context.Context, order Order) (report Report, err error) {
	k.exchange.Begin(wire.Attempt{Round: order.Round})
	for rank, incarnation := range order.Roster {
		k.exchange.Meet(wire.Peer{Rank: wire.Rank(rank), Incarnation: incarnation})
	}
	err = k.mesh.Load().Ready(ctx)
	if err == nil && order.Batches > 0 {
		err = k.shuffle(ctx, order)
	}
	for err == nil && len(report.Barriers) < order.Barriers {
		start := time.Now()
		err = k.exchange.Barrier(ctx)
		report.Barriers = append(report.Barriers, time.Since(start))
	}
	return report, err
}

func batch(order Order, from, to wire.Rank, n int) []byte {
	word := binary.LittleEndian.AppendUint64(nil, uint64(from)<<48|uint64(to)<<32|uint64(order.Round)<<20|uint64(n))
	return bytes.Repeat(word, order.Size/len(word))
}

func (k *rank) shuffle(ctx context.Context, order Order) error {
	send := func(ctx context.Context, out exchange.Outlet) error {
		for i := range order.Batches * k.Ranks {
			to := wire.Rank((int(k.Rank) + 1 + i) % k.Ranks)
			if err := out(ctx, to, batch(order, k.Rank, to, i/k.Ranks), false); err != nil {
				return err
			}
		}
		return nil
	}
	receive := func(ctx context.Context, in exchange.Inlet) error {
		next := make([]int, k.Ranks)
		for got := 0; ; got++ {
			b, release, err := in(ctx)
			if errors.Is(err, io.EOF) && got == order.Batches*k.Ranks {
				return nil
			}
			if err != nil {
				return fmt.Errorf("after %d batches: %w", got, err)
			}
			if n := next[b.From]; n == order.Batches || !bytes.Equal(b.Data, batch(order, b.From, k.Rank, n)) {
				return fmt.Errorf("batch %d from rank %d is wrong", n, b.From)
			}
			next[b.From]++
			release()
		}
	}
	all := make([]wire.Rank, k.Ranks)
	for r := range all {
		all[r] = wire.Rank(r)
	}
	return k.exchange.AllToAll(ctx, exchange.Shuffle{Send: send, Receive: receive, From: all, To: all})
}
