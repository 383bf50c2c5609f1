package submit

import (
	"errors"
	"time"

	"lockstep/internal/coordinator"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
)

const (
	// standbySilence is more than passes between two calls to a standby that leads, and than it takes to tidy before it tells of a success.
	standbySilence = 10 * time.Second
	// ownVerdictTime is how long the command's own coordinator is then given to find the job finished, since it may be in the middle of something.
	ownVerdictTime = 5 * time.Second
)

var errFinishedElsewhere = errors.New("a standby says that it has finished the job, and the store does not show that")

// standbyNews is what the command has heard from its standbys. It matters only if the command's machine has lost the store.
type standbyNews struct {
	job       wire.Job
	at        time.Time
	succeeded *report.Report // nil while the standby leads the job
}

func (s *supervisor) watchStandbys(addresses []string) (end func()) {
	if s.job.Authority == nil {
		return func() {}
	}
	return coordinator.WatchStandbys(s.done, s.job.Authority, s.job.Config.Command, addresses,
		func(job wire.Job) { s.notify(notice{standby: standbyNews{job, time.Now(), nil}}) },
		func(r *report.Report) { s.notify(notice{standby: standbyNews{r.Job, time.Now(), r}}) })
}

func (s *supervisor) onStandby(news standbyNews) {
	if news.job != s.saved.Job || s.standby.succeeded != nil {
		return
	}
	if s.standby = news; news.succeeded != nil {
		s.published, s.publishedBy = news.succeeded, max(s.publishedBy, news.succeeded.Epoch)
	}
}

// standbyHasJob reports whether the job goes on, or has just succeeded, whatever keeps the command's own coordinators from it.
func (s *supervisor) standbyHasJob() bool { return time.Since(s.standby.at) < standbySilence }

// standbyHasFinished reports whether nothing is left to wait for.
func (s *supervisor) standbyHasFinished() bool {
	return s.standby.succeeded != nil && s.publishedBy >= s.epoch && time.Since(s.standby.at) > ownVerdictTime
}

// isNeedless reports whether a coordinator's failure says nothing of the job.
func (s *supervisor) isNeedless(l *coordinatorProcess) bool { return l.epoch == 0 && s.standbyHasJob() }
