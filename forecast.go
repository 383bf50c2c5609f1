package lockstep

import (
	"context"
	"errors"
	"fmt"

	"lockstep/internal/coordinator"
	"lockstep/internal/platform/estimate"
	"lockstep/internal/proto/control"
	"lockstep/internal/report"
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

// DryRun says what [Run] would do. It starts no process and writes nothing. The
// result has the number of workers, an Estimate, and the notes of the program's Forecast.
//
// It makes the refusals that Run makes before it begins, except for those that
// take a write, such as that of a store which is read-only.
func DryRun(ctx context.Context, job Job) (Result, error) {
	return job.do(ctx, (*submission).dryRun)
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
	if err := s.inspect(ctx); err != nil {
		return nil, err
	}
	r := found.Log.Report()
	r.Estimate, r.Notes, err = s.estimate(s.Workers)
	r.Status, r.DryRun, r.AlreadyFinished = report.Succeeded, true, found.Published
	r.Program, r.Workers, r.Spares, r.Memory = config.Program, config.Ranks, config.Spares, config.Memory
	r.Topology, r.Exchange = string(config.Topology), string(config.Exchange)
	return r, err
}

// settleWorkers chooses the number of workers, unless the job names it or was
// begun with one.
func (s *submission) settleWorkers(ctx context.Context) error {
	if s.Workers > 0 {
		return s.checkQuota(ctx)
	}
	if s.Program.Forecast == nil {
		return errors.New("the program has no Forecast to choose the number of workers by: give one")
	}
	if ranks := coordinator.EarlierRanks(ctx, s.config(), s.inputs); ranks > 0 {
		for s.ranks() < ranks {
			s.Workers++
		}
		return s.checkQuota(ctx)
	}
	err := s.inspect(ctx)
	if err != nil {
		return err
	}
	s.Workers, err = estimate.Workers(s.limits, s.mostWorkers, func(workers int) (*report.Estimate, error) {
		e, _, err := s.estimate(workers)
		return e, err
	})
	return err
}

// checkQuota refuses a job whose workers could not all run at once, and would wait for each other.
func (s *submission) checkQuota(ctx context.Context) error {
	if quota, known := s.Platform.Quota(ctx); known && s.Workers > quota {
		return fmt.Errorf("the job has %d workers, but the platform's concurrency quota is %d: raise it, or run fewer workers", s.Workers, quota)
	}
	return nil
}

// inspect looks at the platform and the inputs, the first time that it is called.
func (s *submission) inspect(ctx context.Context) (err error) {
	if s.forecast != nil {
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
	s.forecast, err = s.Program.Forecast(ctx, newSaved(config, nil, nil))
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
