package main

import (
	"errors"

	"github.com/spf13/pflag"

	"lockstep/internal/lab"
	"lockstep/internal/lab/fault"
)

// labFlags are the flags that shape a lab.
type labFlags struct {
	lab.Config
	faults string // the schedule's path
}

func (c *labFlags) add(flags *pflag.FlagSet) {
	// For when to set this and --workers-per-nat, see Local.NAT and Local.WorkersPerNAT in package lockstep/lab.
	flags.StringVar(&c.NAT, "nat", "", "the lab's gateways: preserving, cone or symmetric, each perhaps with +reset or +link-local, or shares as in cone=90,symmetric=10 (default "+lab.DefaultNAT+")")
	flags.IntVar(&c.WorkersPerNAT, "workers-per-nat", 0, "workers that share a gateway (default 1)")
	flags.DurationVar(&c.NATTimeout, "nat-timeout", 0, "idle mappings are dropped silently after this long (default "+lab.DefaultNATTimeout.String()+")")
	// Off by default: see Local.SubmitterNAT in package lockstep/lab.
	flags.BoolVar(&c.SubmitterNAT, "submitter-nat", false, "put the coordinator behind a gateway too, so that workers call it through the relays")
	flags.DurationVar(&c.Lifetime, "lifetime", 0, "a worker is killed at this age (default 15m, or the timeout of a Lambda function)")
	// Off by default: see Local.Concurrency in package lockstep/lab.
	flags.IntVar(&c.Concurrency, "concurrency", 0, "the platform's quota of workers at once (default none)")
	// Off by default: see Local.ModelAWS in package lockstep/lab.
	flags.Func("cloud", "model this `cloud`, which must be aws: cold starts, CPU by memory, queued invocations, reused processes and a store as slow as S3", func(name string) error {
		c.Cloud = name == "aws"
		if !c.Cloud {
			return errors.New("the only cloud with a model is aws")
		}
		return nil
	})
	// Off by default: see Local.NoNamespaces in package lockstep/lab.
	flags.BoolVar(&c.Plain, "no-namespaces", false, "run plain local processes, with no NAT, as a job does by itself where namespaces cannot be had")
	// Off by default: see lockstep.Job.LinkRate.
	flags.Func("link-rate", "cap each worker's link at this `rate` each way, as in 625mbit (default no cap)", func(text string) error {
		return (*fault.Rate)(&c.LinkRate).UnmarshalText([]byte(text))
	})
	// Off by default: see lockstep.Job.LinkBurst.
	flags.Var((*size)(&c.LinkBurst), "link-burst", "what a worker may move each way before --link-rate holds, as in 300MiB (default none)")
	// Off by default: see Local.LinkStep and Local.ColdStart in package lockstep/lab.
	flags.DurationVar(&c.LinkStep, "link-step", 0, "a capped link passes its bytes only at this interval, as in 100ms (default: evenly)")
	flags.DurationVar(&c.ColdStart, "cold-start", 0, "the median time that a new worker takes to start, as in 2.4s (default: none, or that of --cloud)")
	// Off by default: see Local.Cores in package lockstep/lab.
	flags.Float64Var(&c.Cores, "cores", 0, "hold each worker to this much CPU (default: no limit, or under --cloud by its memory)")
	// Off by default: see Local.Faults in package lockstep/lab.
	flags.StringVar(&c.faults, "faults", "", "a `file` with a schedule of faults; see docs/lab.md")
}
