//go:build linux

package lab

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"time"

	"lockstep/internal/lab/fault"
	"lockstep/internal/lab/network"
	"lockstep/internal/limits"
	"lockstep/internal/proto/wire"
)

// Check refuses what Start would, without starting anything.
func (c Config) Check() error { return c.complete() }

// complete fills in the defaults, and refuses what the lab cannot honour.
func (c *Config) complete() error {
	c.NAT = cmp.Or(c.NAT, DefaultNAT)
	c.WorkersPerNAT = cmp.Or(c.WorkersPerNAT, 1)
	c.NATTimeout = cmp.Or(c.NATTimeout, DefaultNATTimeout)
	c.Lifetime = min(cmp.Or(c.Lifetime, limits.DefaultLifetime), limits.LongestLifetime)
	c.Memory = cmp.Or(c.Memory, limits.DefaultMemory)
	if c.Events == nil {
		c.Events = io.Discard
	}
	if _, err := network.ParseMix(c.NAT); err != nil {
		return err
	}
	switch {
	case c.WorkersPerNAT < 1 || c.WorkersPerNAT > network.MaxWorkersPerNAT:
		return fmt.Errorf("a gateway takes 1 to %d workers, not %d", network.MaxWorkersPerNAT, c.WorkersPerNAT)
	case c.NATTimeout < 0 || c.Lifetime < 0 || c.Memory < 0 || c.LinkRate < 0 || c.LinkBurst < 0 || c.Cores < 0 || c.Concurrency < 0 || c.ColdStart < 0:
		return errors.New("the lab's limits cannot be negative")
	case math.IsNaN(c.Cores) || math.IsInf(c.Cores, 0): // The supervisor gets them as JSON.
		return errors.New("--cores must be a finite number")
	case c.LinkStep != 0 && (c.LinkRate == 0 || c.LinkStep < shortestStep || c.LinkStep > longestStep):
		return fmt.Errorf("--link-step needs a --link-rate, and must be from %s to %s", shortestStep, longestStep)
	case float64(c.LinkBurst) > float64(c.LinkRate)*network.LongestBurst.Seconds():
		return fmt.Errorf("--link-burst needs a --link-rate that would carry it within %s", network.LongestBurst)
	case c.MultiHost != nil && c.MultiHost.FirstPort <= c.MultiHost.Listen.Port() && c.MultiHost.Listen.Port() <= c.MultiHost.LastPort:
		return fmt.Errorf("the lab host cannot listen on %s, which is one of its gateways' ports", c.MultiHost.Listen)
	case c.Plain && (c.NAT != DefaultNAT || c.WorkersPerNAT != 1 || c.NATTimeout != DefaultNATTimeout || c.LinkRate != 0 || c.SubmitterNAT):
		return errors.New("plain processes have no NAT to shape and no links to cap")
	}
	if err := c.Faults.Check(); err != nil {
		return err
	}
	for _, f := range c.Faults.All() {
		if err := c.allows(f); err != nil {
			return err
		}
	}
	if err := c.Worker.resolve(); err != nil {
		return err
	}
	return wire.CheckText("the executable", c.Worker.Path)
}

func (c *Config) allows(f fault.Fault) error {
	switch {
	case c.Plain && f.Do.NeedsNetwork():
		return fmt.Errorf("the fault %s needs namespaces", f.Do)
	case c.MultiHost != nil && (f.Do == fault.Blackhole || f.Do == fault.ReuseAddress || f.From != nil):
		return errors.New(`a lab host cannot tell who is on other machines, so it cannot do blackhole, reuse-address or "from"`)
	}
	return nil
}

func (c *Command) resolve() (err error) {
	if c.Path == "" {
		c.Path, err = os.Executable()
	} else {
		c.Path, err = exec.LookPath(c.Path)
	}
	return err
}

// A link's steps cost system calls, so they cannot be much shorter. With longer ones TCP would time out at each.
const shortestStep, longestStep = 10 * time.Millisecond, time.Second
