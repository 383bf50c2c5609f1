package main

import (
	"flag"
	"fmt"
	"time"

	"lockstep/internal/lab"
	"lockstep/internal/lab/fault"
	"lockstep/internal/proto/wire"
	"lockstep/test/links"
)

// meshRun prints each step's figures as it goes, and skips the rest after an error.
type meshRun struct {
	rig  *links.Rig
	job  *links.Job
	last links.Report
	err  error
}

func mesh(args []string) error {
	var (
		flags  = flag.NewFlagSet("mesh", flag.ExitOnError)
		shape  links.JobConfig
		config lab.Config
	)
	flags.IntVar(&shape.Ranks, "ranks", 100, "ranks in the job")
	// Off by default: see lockstep.TopologyGrid.
	flags.BoolVar(&shape.Grid, "grid", false, "use the grid, not the full mesh")
	flags.StringVar(&config.NAT, "nat", "cone", "kinds of gateway, as for the lab")
	flags.IntVar(&config.WorkersPerNAT, "workers-per-nat", 1, "workers that share a gateway")
	flags.DurationVar(&config.NATTimeout, "nat-timeout", lab.DefaultNATTimeout, "after which an idle mapping is dropped")
	perProcess := flags.Int("per-process", 1, "ranks to a worker process")
	relays := flags.Int("relays", 2, "relay processes")
	// This, -idle, -replace, -flush and -loss each add a fault, and are off so that a clean mesh is timed. Turn one on to
	// time the recovery from it. They only measure, so they have no gain. See journal/detours.md and
	// journal/healing-links.md.
	blackholes := flags.Float64("blackholes", 0, "share of the pairs of gateways that drop everything")
	size := flags.Int("size", 1024, "bytes for each pair in an all-to-all")
	idle := flags.Duration("idle", 0, "then be silent for this long")
	replace := flags.Bool("replace", false, "then kill a rank silently and replace it")
	flush := flags.Bool("flush", false, "then flush every mapping")
	loss := flags.Float64("loss", 0, "then lose this share of every worker's packets during an all-to-all")
	_ = flags.Parse(args)

	config.Workers = shape.Ranks / *perProcess
	if *blackholes > 0 {
		config.Faults = fault.Schedule{Seed: uint64(time.Now().UnixNano()), Faults: []fault.Fault{{Do: fault.Blackhole, Share: *blackholes}}}
	}
	var t meshRun
	t.rig, t.err = links.Start(config, *relays)
	if t.err != nil {
		return t.err
	}
	defer t.rig.Close()
	start := time.Now()
	t.job, t.err = t.rig.Launch(shape, *perProcess)
	if t.err != nil {
		return t.err
	}
	fmt.Printf("%d ranks registered in %.2f s\n", shape.Ranks, t.job.Registered.Sub(start).Seconds())

	const batchSize = 256 << 10
	barrier := links.Order{Barriers: 1}
	shuffle := links.Order{Batches: (*size + batchSize - 1) / batchSize, Size: min(*size, batchSize)}
	t.step("first barrier", t.job.Registered, barrier)
	if reports := t.step("100 barriers", time.Now(), links.Order{Barriers: 101}); t.err == nil {
		// The first waits for the order to reach every rank.
		times := reports[0].Barriers[1:]
		fmt.Printf("a barrier: median %v, 99th percentile %v\n", links.Percentile(times, 50), links.Percentile(times, 99))
	}
	t.step("all-to-all", time.Now(), shuffle)
	if *idle > 0 {
		start := time.Now()
		time.Sleep(*idle)
		t.step("idle", start, barrier)
		t.step("all-to-all", time.Now(), shuffle)
	}
	if victim := wire.Rank(shape.Ranks / 2); *replace && t.err == nil {
		t.err = t.rig.Inject(fault.Fault{Do: fault.KillSilently, Ranks: []wire.Rank{victim}})
		if t.err == nil {
			t.err = t.job.Replace(victim)
		}
		t.step("replacement", t.job.Registered, barrier)
	}
	if *loss > 0 && t.err == nil {
		t.err = t.rig.Inject(fault.Fault{Do: fault.Lose, Share: 1, Loss: *loss})
		t.step("lossy all-to-all", time.Now(), shuffle)
	}
	if *flush && t.err == nil {
		start := time.Now()
		t.err = t.rig.Inject(fault.Fault{Do: fault.Flush})
		t.step("flush, all-to-all", start, shuffle)
		t.step("all-to-all", time.Now(), shuffle)
	}
	return t.err
}

func (t *meshRun) step(name string, start time.Time, order links.Order) (reports links.Reports) {
	if t.err == nil {
		reports, t.err = t.job.Do(order)
	}
	if t.err != nil {
		return nil
	}
	now, was := reports.Total(), t.last
	t.last = now
	fmt.Printf("%-17s %6.2f s %6.1f CPU-s | bytes direct %d, forwarded %d, relayed %d | so far: %d links, %d losses, %.1f GB, at most %d rendezvous messages\n",
		name, now.At.Sub(start).Seconds(), (now.CPU - was.CPU).Seconds(), now.Direct-was.Direct, now.Forwarded-was.Forwarded, now.Relayed-was.Relayed,
		now.Links, now.Losses, float64(now.Memory)/1e9, now.RendezvousMessages)
	return reports
}
