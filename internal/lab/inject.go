//go:build linux

package lab

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/lab/fault"
	"lockstep/internal/lab/network"
	"lockstep/internal/proto/identity"
	"lockstep/internal/report/event"
)

// The reasons in the events that record a fault's end.
const (
	woken  = "wake"
	healed = "heal"
)

// Live implements fault.Lab.
func (sv *supervisor) Live(role identity.Role) []*process {
	return sv.matching(func(p *process) bool { return p.role == role && p.serving() })
}

// Inject implements fault.Lab.
func (sv *supervisor) Inject(f fault.Fault, victims []*process) {
	logError("the fault "+string(f.Do), sv.inject(f, victims))
}

func (sv *supervisor) inject(f fault.Fault, victims []*process) error {
	if f.Everywhere() {
		return sv.injectInto(f, nil)
	}
	if len(victims) == 0 || !f.Do.Suits(victims[0].role) {
		return errors.New("no process fits the fault")
	}
	var all errgroup.Group
	for _, p := range victims {
		if p.Alive() && (!f.Do.Kills() || p.markKilled()) {
			all.Go(func() error { return sv.injectInto(f, p) })
		}
	}
	return all.Wait()
}

// injectInto injects f into p, or into the whole lab if p is nil, and schedules its end.
func (sv *supervisor) injectInto(f fault.Fault, p *process) error {
	if f.Do.Kills() {
		defer p.signal(syscall.SIGKILL)
	}
	undo, err := sv.apply(f, p)
	if err != nil {
		return err
	}
	sv.record(string(f.Do), p, &f)
	if undo == nil || f.For == 0 {
		return nil
	}
	time.AfterFunc(time.Duration(f.For), func() {
		if p != nil && !p.Alive() {
			return
		}
		reason := healed
		if f.Do == fault.Freeze {
			reason = woken
		}
		sv.record(reason, p, &f)
		logError("undoing the fault "+string(f.Do), undo())
	})
	return nil
}

// apply carries out a fault, and returns what undoes it. It only stops a process that
// is to be killed, so that the fault's event can be recorded before the death.
func (sv *supervisor) apply(f fault.Fault, p *process) (network.Undo, error) {
	switch f.Do {
	case fault.Kill:
		p.signal(syscall.SIGSTOP)
		return nil, nil
	case fault.KillSilently, fault.ReuseAddress:
		p.signal(syscall.SIGSTOP)
		if err := p.link.Unplug(); err != nil || f.Do == fault.KillSilently {
			return nil, err
		}
		return nil, p.link.ReserveAddress(p.Rank(), addressesOf(identity.Rendezvous))
	case fault.Freeze:
		p.signal(syscall.SIGSTOP)
		return func() error { p.signal(syscall.SIGCONT); return nil }, nil
	case fault.CutOff, fault.Lose:
		return p.link.Drop(network.Loss{
			In: f.Direction != fault.Out, Out: f.Direction != fault.In, Parties: sv.parties(f.From), Share: cmp.Or(f.Loss, 1), Seed: uint32(sv.config.Faults.Seed),
		})
	case fault.Slow:
		return p.link.Slow(int64(f.Rate))
	case fault.Throttle:
		p.cpu.set(min(f.Cores, sv.workerCores()))
		return func() error { p.cpu.set(sv.workerCores()); return nil }, nil
	case fault.Flush:
		if p == nil {
			return nil, sv.network.Flush()
		}
		return nil, p.link.Flush()
	case fault.Blackhole:
		return sv.network.Blackhole(cmp.Or(f.Share, 1), uint32(sv.config.Faults.Seed)<<1)
	case fault.Duplicate:
		call, _ := p.assignment()
		return nil, sv.Invoke(call)
	}
	return nil, f.Check()
}

func (sv *supervisor) parties(names []string) (all []netip.Prefix) {
	for _, name := range names {
		switch name {
		case fault.Store:
			all = append(all, netip.PrefixFrom(network.Router, 32))
		case fault.Peers:
			all = append(append(all, sv.network.Workers()...), addressesOf(identity.Relay))
		case string(identity.Worker):
			all = append(all, sv.network.Workers()...)
		default:
			all = append(all, addressesOf(identity.Role(name)))
		}
	}
	return all
}

// record writes the event for what was done to p, or to the whole lab if p is nil.
func (sv *supervisor) record(reason string, p *process, f *fault.Fault) {
	e := event.Event{Rank: event.NoRank}
	detail := struct {
		Role  identity.Role `json:"role,omitempty"`
		Pid   int           `json:"pid,omitempty"`
		Phase event.Kind    `json:"phase,omitempty"`
		Fault *fault.Fault  `json:"fault,omitempty"`
	}{Fault: f}
	if p != nil {
		p.mu.Lock()
		e = p.last
		p.mu.Unlock()
		detail.Role, detail.Pid, detail.Phase = p.role, p.pid, e.Kind
	}
	e.Kind, e.Reason = event.Fault, reason
	e.Detail, _ = json.Marshal(detail) // it has nothing that could fail
	sv.recorder.Record(e)
}
