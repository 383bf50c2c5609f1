package lockstep

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lockstep/internal/coordinator"
	"lockstep/internal/platform/estimate"
	"lockstep/internal/proto/control"
	"lockstep/internal/report"
)

// Forecast returns the work that a job would be on so many ranks, or an error if
// they are too few. It is called for many numbers, so it should read nothing.
type Forecast func(ranks int) (*Work, error)

// Work is what a program expects a job to take.
type Work struct {
	Rounds int
	// Phases come one after another, and cover all rounds.
	Phases []Phase
	// Memory is what a worker should have, in bytes.
	Memory int64
	// Notes go into a dry run's report, as JSON.
	Notes map[string]any
}

// Phase is a stretch of one rank's work in which reading, exchanging, computing
// and writing overlap.
type Phase struct {
	// Read and Written are bytes from and to the store. Exchanged is the bytes sent
	// to other ranks, from which the rank is taken to receive as many.
	Read, Exchanged, Written int64
	// CPU is the time that one core would need for the program's own code.
	CPU time.Duration
}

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
	found, err := coordinator.Preview(ctx, config, s.Program.inputs(s.Executable))
	if err != nil {
		return nil, control.FailureOf(err, control.Fail) // as the coordinator takes it
	}
	if err := s.inspect(ctx); err != nil {
		return nil, err
	}
	r := found.Log.Report()
	r.Estimate, r.Notes, err = s.estimate(s.Workers)
	r.Status, r.DryRun, r.AlreadyFinished = report.Succeeded, true, found.Published
	r.Program, r.Workers, r.Memory = config.Program, config.Ranks, config.Memory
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
	s.Workers = coordinator.EarlierRanks(ctx, s.config(), s.Program.inputs(s.Executable))
	if s.Workers > 0 {
		return s.checkQuota(ctx)
	}
	err := s.inspect(ctx)
	if err != nil {
		return err
	}
	s.Workers, err = s.model.Workers(func(workers int) (*report.Estimate, error) {
		e, _, err := s.estimate(workers)
		return e, err
	})
	return err
}

// checkQuota refuses a job whose workers could not all run at once, and would wait for each other.
func (s *submission) checkQuota(ctx context.Context) error {
	if quota, known := s.Platform.quota(ctx); known && s.Workers > quota {
		return fmt.Errorf("the job has %d workers, but the platform's concurrency quota is %d: raise it, or run fewer workers", s.Workers, quota)
	}
	return nil
}

// inspect looks at the platform and the inputs, the first time that it is called.
func (s *submission) inspect(ctx context.Context) (err error) {
	if s.forecast != nil {
		return nil
	}
	s.model, err = s.Platform.describe(ctx, s)
	if err != nil {
		return err
	}
	config := s.config()
	s.model.MostWorkers = min(s.model.MostWorkers, config.MostRanks())
	if config.Ranks == 0 {
		config.Ranks = s.model.MostWorkers
	}
	s.forecast, err = s.Program.Forecast(ctx, newSaved(config.WithDefaults(), nil, nil))
	return err
}

// estimate returns what the model makes of the forecast for so many workers, and the forecast's notes.
func (s *submission) estimate(workers int) (*report.Estimate, map[string]any, error) {
	work, err := s.forecast(workers)
	if err != nil {
		return nil, nil, err
	}
	modelled := estimate.Work{Rounds: work.Rounds, Memory: work.Memory}
	for _, phase := range work.Phases {
		if s.Exchange == ExchangeStore {
			phase.Read, phase.Written, phase.Exchanged = phase.Read+phase.Exchanged, phase.Written+phase.Exchanged, 0
		}
		modelled.Phases = append(modelled.Phases, estimate.Phase(phase))
	}
	config := s.config()
	config.Ranks = workers
	return s.model.Job(modelled, workers, config.WithDefaults().Topology == control.Grid), work.Notes, nil
}
