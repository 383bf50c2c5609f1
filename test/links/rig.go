// Package links runs meshes in the lab with nothing above them but the
// exchange: no coordinator, no store and nobody to replace a worker. So whatever
// passes here was done by the links themselves.
package links

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"lockstep/internal/lab"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
)

// Timeout bounds each wait for the workers.
const Timeout = 90 * time.Second

// Rig is a lab with a rendezvous and some relays.
type Rig struct {
	*lab.Lab
	authority  *identity.Authority
	rendezvous string
	dir        string
	launching  sync.Mutex
}

// Start starts a rig. The program must have called Init.
func Start(config lab.Config, relays int) (*Rig, error) {
	config.Secret, config.Worker, config.Stderr = identity.NewSecret(), lab.Command{Args: []string{"worker"}}, os.Stderr
	authority, err := identity.NewAuthority(config.Secret)
	if err != nil {
		return nil, err
	}
	r := &Rig{authority: authority}
	r.dir, err = os.MkdirTemp("", "links")
	if err != nil {
		return nil, err
	}
	r.Lab, err = lab.Start(config)
	if err != nil {
		return nil, errors.Join(err, os.Remove(r.dir))
	}
	var addresses []string
	for n := range relays {
		address, failed := r.serve(identity.Relay, n)
		addresses, err = append(addresses, address), errors.Join(err, failed)
	}
	if err == nil {
		r.rendezvous, err = r.serve(identity.Rendezvous, 0, addresses...)
	}
	if err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

func (r *Rig) serve(role identity.Role, n int, relays ...string) (string, error) {
	ip := r.Address(role, n)
	address := netip.AddrPortFrom(ip, 7400).String()
	command := lab.Command{Args: append([]string{string(role), address}, relays...)}
	_, err := r.StartService(lab.Service{Command: command, Role: role, Addresses: []netip.Addr{ip}})
	return address, err
}

// Close ends the lab.
func (r *Rig) Close() error { return errors.Join(r.Lab.Close(), os.RemoveAll(r.dir)) }

// JobConfig is what the ranks of a job agree on.
type JobConfig struct {
	Ranks int
	// Both are off by default: see lockstep.TopologyGrid and lockstep.Job.RequireDirect.
	Grid, RequireDirect bool
}

// Job is ranks that wait for orders, which come over a Unix socket so that no
// fault of the network can touch them.
type Job struct {
	JobConfig
	// Registered is when the latest rank did.
	Registered time.Time

	rig      *Rig
	id       wire.Job
	listener *net.UnixListener
	conns    []net.Conn
	roster   []wire.Incarnation
	round    wire.Round
}

// Launch starts a job's ranks, perProcess to a worker, and waits until they have
// registered. The first few get their gateways in rank order.
func (r *Rig) Launch(shape JobConfig, perProcess int) (*Job, error) {
	j := &Job{JobConfig: shape, rig: r, id: wire.Job(rand.Uint64()), conns: make([]net.Conn, shape.Ranks), roster: make([]wire.Incarnation, shape.Ranks)}
	var err error
	j.listener, err = net.ListenUnix("unix", &net.UnixAddr{Name: filepath.Join(r.dir, j.id.String())})
	if err != nil {
		return nil, err
	}
	all := make([]wire.Rank, shape.Ranks)
	for i := range all {
		all[i] = wire.Rank(i)
	}
	if err := j.launch(slices.Collect(slices.Chunk(all, perProcess))); err != nil {
		j.Close()
		return nil, err
	}
	return j, nil
}

// Replace starts the next incarnation of a rank.
func (j *Job) Replace(rank wire.Rank) error {
	_ = j.conns[rank].Close()
	return j.launch([][]wire.Rank{{rank}})
}

func (j *Job) launch(workers [][]wire.Rank) error {
	arrived, err := j.invoke(workers)
	for _, conn := range arrived {
		var first Report
		if err == nil {
			err = first.read(conn)
		}
		if err != nil {
			_ = conn.Close()
			continue
		}
		j.conns[first.Rank] = conn
		if first.At.After(j.Registered) {
			j.Registered = first.At
		}
	}
	return err
}

func (j *Job) invoke(workers [][]wire.Rank) (arrived []net.Conn, err error) {
	const inOrder = 4
	j.rig.launching.Lock()
	defer j.rig.launching.Unlock()
	_ = j.listener.SetDeadline(time.Now().Add(Timeout))
	expected := 0
	for i, ranks := range workers {
		a := assignment{JobConfig: j.JobConfig, Rendezvous: j.rig.rendezvous, Orders: j.listener.Addr().String()}
		for _, rank := range ranks {
			j.roster[rank]++
			name := identity.Name{
				Role: identity.Worker, Job: j.id, Peer: wire.Peer{Rank: rank, Incarnation: j.roster[rank]},
				Ranks: j.Ranks, Expires: time.Now().Add(24 * time.Hour),
			}
			credential, err := j.rig.authority.Issue(name)
			if err != nil {
				return arrived, err
			}
			a.Credentials = append(a.Credentials, credential)
		}
		payload, _ := json.Marshal(a)
		if err := j.rig.Invoke(ranks[0], payload); err != nil {
			return arrived, err
		}
		for expected += len(ranks); len(arrived) < expected && (i < inOrder || i == len(workers)-1); {
			conn, err := j.listener.Accept()
			if err != nil {
				return arrived, fmt.Errorf("%d of %d ranks started: %w", len(arrived), expected, err)
			}
			arrived = append(arrived, conn)
		}
	}
	return arrived, nil
}

// Close ends the job's workers.
func (j *Job) Close() {
	_ = j.listener.Close()
	for _, conn := range j.conns {
		if conn != nil {
			_ = conn.Close()
		}
	}
}

// Do has every rank carry out an order, as a round of its own.
func (j *Job) Do(order Order) (Reports, error) {
	j.round++
	order.Round, order.Roster = j.round, j.roster
	message, err := wire.EncodeMessage(order)
	if err != nil {
		return nil, err
	}
	for _, conn := range j.conns {
		_, _ = conn.Write(message) // the read that follows fails too, and may say why
	}
	reports := make(Reports, j.Ranks)
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	for rank, conn := range j.conns {
		stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
		err := reports[rank].read(conn)
		stop()
		if err != nil {
			return nil, fmt.Errorf("rank %d, in round %d: %w", rank, j.round, err)
		}
	}
	return reports, nil
}
