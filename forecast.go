package lockstep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"lockstep/internal/coordinator"
	"lockstep/internal/location"
	"lockstep/internal/platform/estimate"
	"lockstep/internal/proto/control"
	"lockstep/internal/report"
	"lockstep/internal/report/display"
	"lockstep/store"
)

// Forecast returns the work that a job would be on so many ranks, or an error if
// they are too few. It is called for many numbers, so it should read nothing.
type Forecast func(ranks int) (*Work, error)

type (
	// Work is what a program expects a job to take: its Rounds, the Phases of all of those, the
	// Memory that a worker should have, and Notes for a dry run's report.
	Work = estimate.Work
	// Phase is a stretch of one rank's work in which reading, exchanging, computing and writing overlap.
	Phase = estimate.Phase
)

// TransferTime returns the time for which the workers cost as much as the transfer in some phases does, at
// [Job.TransferPrice]. A plan that weighs cost adds it to [Saved.Takes]. It is zero if the job names no price.
func (s *Saved) TransferTime(phases ...Phase) time.Duration { return s.model().TransferTime(phases) }

// DryRun says what [Run] would do. It starts no process and writes nothing. The
// result has the number of workers, an Estimate, and the notes of the program's Forecast.
//
// It makes the refusals that Run makes before it begins, except for those that
// take a write, such as that of a bucket which is read-only.
func DryRun(ctx context.Context, job Job) (Result, error) {
	return job.do(ctx, func(s *submission, ctx context.Context) (*report.Report, error) {
		return s.watch(ctx, (*submission).dryRun)
	})
}

func (s *submission) dryRun(ctx context.Context) (*report.Report, error) {
	if s.Program.Forecast == nil {
		return nil, errors.New("the program has no Forecast, which a dry run needs")
	}
	if err := s.settleWorkers(ctx); err != nil {
		return nil, err
	}
	config := s.config().WithDefaults()
	found, err := coordinator.Preview(ctx, config, s.inputs)
	if err != nil {
		return nil, control.FailureOf(err, control.Fail) // as the coordinator takes it
	}
	if found.Published { // A run would spend and write nothing, so no limit refuses it.
		s.MaxRows, s.MaxCost = math.MaxInt64, 0
	} else if err := store.CheckWritable(found.Store); err != nil {
		return nil, control.Refusalf("cannot use %s for the output: %w", s.Out, err)
	}
	r := found.Log.Report()
	var notes map[string]any
	r.Estimate, notes, err = s.checkEstimate(ctx)
	if err == nil {
		r.Notes, err = report.NotesOf(notes)
	}
	r.Status, r.DryRun, r.AlreadyFinished = report.Succeeded, true, found.Published
	r.Program, r.Workers, r.Spares, r.Memory = config.Program, config.Ranks, config.Spares, config.Memory
	r.Topology, r.Exchange, r.TransferPrice = string(config.Topology), string(config.Exchange), config.TransferPrice
	return r, err
}

// settleWorkers decides how many ranks and spares the job has. If they could not all run at
// once, an elastic job gets fewer. Any other is refused, since they would wait for each other.
func (s *submission) settleWorkers(ctx context.Context) error {
	if s.Workers == 0 && s.Program.Forecast == nil {
		return errors.New("the program has no Forecast to choose the number of workers by: give one")
	}
	var earlier location.Claim
	var err error
	var reading sync.WaitGroup
	reading.Go(func() { earlier, err = s.earlierClaim(ctx) })
	quota, known := s.Platform.Quota(ctx)
	reading.Wait()
	s.Args = earlier.Spelling(s.Program.Name, s.Args, s.Program.Spellings)
	if known {
		s.quota = quota
	}

	// Unless it names another number, a job keeps the ranks that it was begun with.
	switch s.Workers {
	case 0:
		if err != nil {
			return err
		}
		if earlier.Ranks == 0 {
			s.settleSize(ctx)
			return s.chooseWorkers(ctx)
		}
		for s.ranks() < earlier.Ranks {
			s.Workers++
		}
	case earlier.Ranks + earlier.Spares:
		s.Spares = earlier.Spares
	}
	if known && s.Program.Elastic && quota > 0 && s.Workers > quota {
		s.progress.Log(fmt.Sprintf("the platform's concurrency quota allows only %d of the job's %d workers", quota, s.Workers))
		s.Spares = min(s.Spares, max(s.Spares-(s.Workers-quota), 0)) // The spares go first.
		s.Workers = quota
	}
	if known && s.Workers > quota {
		if err := s.checkFinished(ctx); err != nil {
			return err
		}
	}
	s.settleSize(ctx)
	return nil
}

// settleSize keeps the job from planning for more memory or a longer life than its workers have.
// A job that names no lifetime takes theirs.
func (s *submission) settleSize(ctx context.Context) {
	if p, ok := s.Platform.(sizedPlatform); ok {
		memory, lifetime := p.WorkerSize(ctx)
		s.Memory = min(s.Memory, cmp.Or(memory, s.Memory))
		if lifetime > 0 && (lifetime < s.Lifetime || !s.namesLifetime) {
			s.Lifetime = lifetime
		}
		s.limits.Memory, s.limits.Lifetime = s.Memory, s.Lifetime
	}
}

// earlierClaim does not wait long for a job that could start without the answer: if the
// store is down, the coordinator will wait for it too.
func (s *submission) earlierClaim(ctx context.Context) (location.Claim, error) {
	const patience = 5 * time.Second
	if s.Workers > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, patience)
		defer cancel()
	}
	return coordinator.EarlierClaim(ctx, s.config(), s.inputs, s.Program.Spellings)
}

// checkFinished refuses a job that is over the quota, unless its output is there already, so that it needs no workers.
func (s *submission) checkFinished(ctx context.Context) error {
	found, err := coordinator.Preview(ctx, s.config(), s.inputs)
	if control.MayPass(err) || err == nil && found.Published {
		return err
	}
	advice := "run fewer workers"
	if err == nil && found.Log.Leader != nil {
		advice = "start again with fewer workers and --overwrite"
	}
	return fmt.Errorf("the job has %d workers, but the platform's concurrency quota is %d: raise it, or %s", s.Workers, s.quota, advice)
}

func (s *submission) chooseWorkers(ctx context.Context) error {
	// A job with a limit of its own may well be much larger than its inputs suggest.
	err := s.inspect(ctx, s.MaxRows > 0 || s.MaxCost > 0)
	if err != nil {
		return err
	}
	s.Workers, err = estimate.Workers(s.limits, s.mostWorkers, func(workers int) (*report.Estimate, error) {
		e, _, err := s.estimate(workers)
		return e, err
	})
	// A frozen worker keeps its place in the quota, so its replacement needs another, or a spare.
	if err == nil && s.Workers == s.quota && s.Workers > 1 && s.spares() == 0 {
		if e, _, err := s.estimate(s.Workers - 1); err == nil && e.MemoryNeeded <= s.Memory {
			s.Workers--
		}
	}
	return err
}

// checkEstimate returns a thorough estimate, and refuses a job that would cost too much.
func (s *submission) checkEstimate(ctx context.Context) (*report.Estimate, map[string]any, error) {
	if err := s.inspect(ctx, true); err != nil {
		return nil, nil, err
	}
	e, notes, err := s.estimate(s.Workers)
	if err == nil && s.MaxCost > 0 && e.Dollars() > s.MaxCost {
		err = fmt.Errorf("the job is expected to cost about %s, and --max-cost is $%g", display.Dollars(e.Dollars()), s.MaxCost)
	}
	return e, notes, err
}

// inspect looks at the platform and the inputs, unless it has done so thoroughly.
func (s *submission) inspect(ctx context.Context, thorough bool) (err error) {
	if s.thorough {
		return nil
	}
	s.mostWorkers, err = s.Platform.MostWorkers(ctx, s.Job)
	if err != nil {
		return err
	}
	config := s.config()
	s.mostWorkers = min(s.mostWorkers, config.MostRanks())
	if config.Ranks == 0 {
		config.Ranks = s.mostWorkers
	}
	saved := newSaved(config, nil, nil)
	saved.Thorough, s.thorough = thorough, thorough
	s.forecast, err = s.Program.Forecast(ctx, saved)
	return err
}

// estimate returns what the model makes of the forecast for so many workers, and the forecast's notes.
func (s *submission) estimate(workers int) (*report.Estimate, map[string]any, error) {
	job := s.Job
	job.Workers = workers
	if err := job.check(); err != nil {
		return nil, nil, err
	}
	work, err := s.forecast(job.ranks())
	if err != nil {
		return nil, nil, err
	}
	model := newSaved(job.config().WithDefaults(), nil, nil).model()
	model.Spares = job.spares()
	return model.Job(*work), work.Notes, nil
}
