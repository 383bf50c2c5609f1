// Campaign runs many joins with faults drawn from seeds, judges each, and
// prints a table of where the faults were injected. With --long it runs one join for
// more than 20 minutes instead, under the real limits. Arguments after -- go to
// each join of a campaign.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"sync"
	"syscall"
	"time"

	"lockstep/test/trial"
)

const (
	// Some of the faults drawn wait for an event that never comes, or come as
	// the job ends. A run counts if enough of them were injected.
	enough = 3
	// hang is when a run that takes seconds without faults is given up.
	hang = 5 * time.Minute
)

// The verdicts on a run.
const (
	exact      = "exact"
	unfinished = "unfinished"
	wrong      = "wrong"
)

// results is the file that a campaign writes.
type results struct {
	Commit   string    `json:"commit"`
	DataSeed uint64    `json:"data_seed"`
	Variants int       `json:"variants"`
	Keys     string    `json:"keys"`
	Random   string    `json:"random"`
	AtOnce   int       `json:"at_once"`
	Runs     []outcome `json:"runs"`
}

type outcome struct {
	Seed    uint64   `json:"seed"`
	S3      bool     `json:"s3"`
	How     string   `json:"how,omitempty"`
	Flags   []string `json:"flags"`
	Verdict string   `json:"verdict"`
	Failure string   `json:"failure,omitempty"`
	trial.Result
	Checked    int               `json:"facts_checked"`
	Labels     []string          `json:"rounds"`
	Injections []trial.Injection `json:"injections"`
}

func (o *outcome) counts() bool { return trial.Distinct(o.Injections) >= enough }

var (
	runs     = flag.Int("runs", 100, "how many runs must count")
	seed     = flag.Uint64("seed", uint64(time.Now().Unix())*1000, "the first run's seed; the others follow")
	dataSeed = flag.Uint64("data-seed", 0, "the data's seed (default: --seed)")
	atOnce   = flag.Int("at-once", 3, "runs side by side, each needing about 2 GB of disk")
	variants = flag.Int("variants", 20_000_000, "rows in the large table")
	keys     = flag.String("keys", "zipf", "how its keys are spread: see lockstep gen")
	how      = flag.String("how", "", "the kind of join of every run (default: drawn from its seed)")
	random   = flag.String("random", `{"count": 5}`, "what the lab draws, by default in all of a job's rounds: see docs/lab.md")
	// Reaches rare faults. Off, since it took 1,762 s; `make long-run` turns it on. No gain measured; see journal/independent-review.md.
	long    = flag.Bool("long", false, "do the one long run instead")
	binary  = flag.String("binary", "", "the lockstep to test (default: build it)")
	commit  = flag.String("commit", "", "its commit, for the results")
	records = flag.String("records", "../build/faults/campaign", "where to keep the records of runs that fail")
	file    = flag.String("results", "", "write every run to this file as JSON")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "campaign:", err)
		os.Exit(1)
	}
}

func run() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var toDraw map[string]any
	if err := json.Unmarshal([]byte(*random), &toDraw); err != nil {
		return fmt.Errorf("reading --random: %w", err)
	}
	fixture, err := trial.NewFixture(*binary, *records)
	if err != nil {
		return err
	}
	defer fixture.Close()
	if *dataSeed == 0 {
		*dataSeed = *seed
	}
	data, err := fixture.Generate(ctx, "data", *variants, *dataSeed, "--keys", *keys)
	if err != nil {
		return err
	}
	all := results{Commit: *commit, DataSeed: *dataSeed, Variants: *variants, Keys: *keys, Random: *random, AtOnce: *atOnce}
	if *long {
		all.AtOnce, all.Random = 1, ""
		all.Runs, err = longRun(ctx, data)
	} else {
		byKind, unreadable := forEachKind(data)
		if unreadable != nil {
			return unreadable
		}
		all.Runs = campaign(ctx, byKind, toDraw)
		err = summarize(os.Stdout, all.Runs)
	}
	if *file != "" {
		text, _ := json.Marshal(all) // It has nothing that could fail.
		err = errors.Join(err, os.WriteFile(*file, append(text, '\n'), 0o666))
	}
	return errors.Join(err, ctx.Err())
}

// kinds are drawn in turn. Those in which the build table's rows need match flags come most often.
var kinds = []string{"inner", "left", "full", "anti", "right", "inner", "full", "semi", "left", "right", "inner", "full", "anti"}

func kindOf(seed uint64) string { return cmp.Or(*how, kinds[seed%uint64(len(kinds))]) }

// forEachKind returns the tables with DuckDB's answer for each kind that can be drawn.
func forEachKind(data *trial.Data) (byKind map[string]*trial.Data, err error) {
	byKind = map[string]*trial.Data{"inner": data}
	for seed := range uint64(len(kinds)) {
		kind := kindOf(seed)
		if byKind[kind] != nil {
			continue
		}
		byKind[kind], err = data.As(kind)
		if err != nil {
			return nil, err
		}
	}
	return byKind, nil
}

func campaign(ctx context.Context, byKind map[string]*trial.Data, toDraw map[string]any) (all []outcome) {
	var (
		mu      sync.Mutex
		runners sync.WaitGroup
		started int
		missed  int // runs that do not count
	)
	for range *atOnce {
		runners.Go(func() {
			mu.Lock()
			defer mu.Unlock()
			for started-missed < *runs && missed <= *runs && ctx.Err() == nil {
				o, rounds := draw(*seed + uint64(started))
				started++
				mu.Unlock()
				o.play(ctx, byKind[o.How], schedule(o.Seed, rounds, toDraw), hang, func(*trial.Job) error { return nil })
				mu.Lock()
				if !o.counts() {
					missed++
				}
				if ctx.Err() == nil {
					all = append(all, o)
				}
			}
		})
	}
	runners.Wait()
	slices.SortFunc(all, func(a, b outcome) int { return int(a.Seed - b.Seed) })
	return all
}

// shapes are the plans and numbers of rounds that a job may have. With --rounds 0,
// the default, a job of this size builds and probes in one round.
var shapes = []struct {
	plan, probeRounds string
	rounds            int // in all
}{
	{"lookup", "5", 7}, {"shuffle", "5", 7}, {"lookup", "0", 1}, {"shuffle", "0", 2}, {"lookup", "2", 4}, {"shuffle", "2", 4},
	{"lookup", "5", 7}, {"shuffle", "5", 7}, {"lookup", "0", 1}, {"shuffle", "0", 2}, {"auto", "0", 1},
}

// draw varies the job with the seed, and returns how many rounds it will have. The
// lengths of the lists share no factor, so consecutive seeds go through every combination.
func draw(seed uint64) (_ outcome, rounds int) {
	shape := shapes[seed%uint64(len(shapes))]
	pick := func(choices ...string) string { return choices[seed%uint64(len(choices))] }
	return outcome{Seed: seed, S3: seed%2 == 0, How: kindOf(seed), Flags: append([]string{
		"--workers", "32", "--plan", shape.plan, "--rounds", shape.probeRounds, "--link-rate", "625mbit",
		"--topology", pick("full", "full", "grid"),
		"--nat", pick("cone", "cone", "cone=90,symmetric=10", "preserving", "cone+reset"),
		"--exchange", pick("direct", "direct", "direct", "direct", "direct", "direct", "store"),
	}, flag.Args()...)}, shape.rounds
}

// schedule asks the lab to draw faults for a job of so many rounds.
func schedule(seed uint64, rounds int, toDraw map[string]any) string {
	asked := map[string]any{"rounds": rounds}
	maps.Copy(asked, toDraw)
	text, _ := json.Marshal(map[string]any{"seed": seed, "random": asked}) // It came from JSON.
	return string(text)
}

// play runs o's job and fills in the rest of o. Also is a further condition on
// a job that finished.
func (o *outcome) play(ctx context.Context, data *trial.Data, faults string, limit time.Duration, also func(*trial.Job) error) {
	job, err := data.NewJob(fmt.Sprint(o.Seed), o.S3, o.Flags...)
	if err == nil {
		err = o.judge(ctx, job, faults, limit)
		if err == nil {
			err = also(job)
		}
		// One that was slow may be worth a look too.
		job.Close(err != nil || o.Seconds > limit.Seconds()/8)
		if err != nil {
			err = fmt.Errorf("%w\nthe record is in %s", err, job.Record)
		}
	}
	switch {
	case err == nil:
		o.Verdict = exact
	case errors.Is(err, trial.ErrWrong):
		o.Verdict, o.Failure = wrong, err.Error()
	default:
		o.Verdict, o.Failure = unfinished, err.Error()
	}
	fmt.Fprintf(os.Stderr, "seed %d (%s): %s in %.1f s, %d faults, %d replacements, %d takeovers %s\n",
		o.Seed, cmp.Or(o.How, "inner"), o.Verdict, o.Seconds, trial.Distinct(o.Injections), o.Replacements, o.Takeovers, o.Failure)
}

func (o *outcome) judge(ctx context.Context, job *trial.Job, faults string, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	r, err := job.Start(ctx, faults)
	if err != nil {
		return err
	}
	o.Result, err = r.Wait()
	if err == nil && o.Exit != 0 {
		err = fmt.Errorf("exit status %d: %s", o.Exit, o.Reason)
	}
	events, unreadable := job.Events()
	o.Injections = trial.Injections(events)
	verdict, broken := job.Judge()
	if verdict != nil {
		o.Labels = verdict.Labels
		for _, n := range verdict.Checked {
			o.Checked += n
		}
	}
	return errors.Join(err, unreadable, broken)
}

// longRun is slowed by its links, so it needs little of the machine.
func longRun(ctx context.Context, data *trial.Data) ([]outcome, error) {
	const workers, atLeast = 8, 20 * time.Minute
	o := outcome{Seed: *seed, S3: true, Flags: []string{
		"--workers", fmt.Sprint(workers), "--rounds", "20", "--link-rate", "2mbit", "--nat-timeout", "300s", "--lifetime", "900s",
	}}
	o.play(ctx, data, "", 3*atLeast, func(job *trial.Job) error {
		events, err := job.Events()
		holders, expired := make([]int, workers), 0
		for _, e := range events {
			if e.Kind == "started" {
				holders[e.Rank]++
			} else if e.Kind == "fault" && e.Reason == "lifetime" {
				expired++
			}
		}
		fmt.Printf("%.0f s, %d rounds, %d replacements of which %d were handovers, %d workers killed at the cap; workers by rank: %v\n",
			o.Seconds, o.Saved, o.Replacements, o.Handovers, expired, holders)
		if o.Seconds < atLeast.Seconds() || slices.Min(holders) < 2 {
			return fmt.Errorf("the run has to last %v and replace every worker", atLeast)
		}
		return err
	})
	if o.Verdict != exact {
		return []outcome{o}, errors.New(o.Failure)
	}
	return []outcome{o}, nil
}
