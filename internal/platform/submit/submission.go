package submit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"time"

	"github.com/dustin/go-humanize"

	"lockstep/internal/report"
)

// Submission is a job as a platform is given it.
type Submission struct {
	Job
	Began time.Time
	// Progress gets text for people, and Events, if not nil, every process's events.
	Progress, Events io.Writer
}

// ClosingSite is a Site that must be taken down afterwards.
type ClosingSite interface {
	Site
	io.Closer
}

// Supervise runs the job with its services as processes, at the site that start
// makes. That is given where the processes' standard output should go.
func (s Submission) Supervise(ctx context.Context, start func(stdout io.Writer) (ClosingSite, error), awaitWorkers bool) (*report.Report, error) {
	if os.Getenv(ChildVariable) != "" {
		// Otherwise each service would start services of its own, without end.
		return nil, errors.New("this process was started as a part of a job: its main must call lockstep.Serve before lockstep.Run")
	}
	output := &OutputMerger{Text: s.Progress, Events: s.Events}
	site, err := start(output)
	if err != nil {
		return nil, err
	}
	s.Config.Audit = s.Events != nil
	r := Run(ctx, site, s.Job)
	if !r.AlreadyFinished {
		r.WallSeconds = r.EarlierSeconds + time.Since(s.Began).Seconds()
	}
	if r.Status == report.Succeeded && (awaitWorkers || s.Events != nil) {
		output.AwaitWorkers()
	}
	if err := errors.Join(site.Close(), output.Err()); err != nil {
		fmt.Fprintln(s.Progress, "lockstep:", err)
	}
	return r, nil
}

// LeastMemory is what a worker's process needs before it holds any data.
const LeastMemory = 64 << 20

// CheckMemory refuses workers with less memory than the least that a platform allows.
func CheckMemory(memory, least int64) error {
	if memory < least {
		return fmt.Errorf("--memory must be at least %s", humanize.IBytes(uint64(least)))
	}
	return nil
}

// MostWorkersHere bounds the workers on this machine. More than one to a core helps
// only while they wait for slow links.
func MostWorkersHere() int {
	const workersPerCore = 4
	return workersPerCore * runtime.NumCPU()
}
