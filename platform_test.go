package lockstep

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"lockstep/internal/coordinator"
	"lockstep/internal/limits"
	"lockstep/internal/proto/identity"
	"lockstep/internal/report"
)

func TestLambdasWorkersAreToldTheLinkThatTheEstimateAssumes(t *testing.T) {
	for stated, want := range map[int64][2]int64{0: {limits.LambdaLinkRate, limits.LambdaLinkBurst}, 1e6: {1e6, 0}} {
		job := Job{
			Program: Program{Name: "test", Step: func(context.Context, *Round) error { return nil }}, Out: "s3://bucket/out", Workers: 2, LinkRate: stated,
			Platform: Lambda{Function: "f", Services: Services{Advertise: "127.0.0.1", Secret: identity.NewSecret()}},
		}
		_, err := job.do(t.Context(), func(s *submission, _ context.Context) (*report.Report, error) {
			config := s.config().WithDefaults()
			for who, l := range map[string]Limits{"a worker": config.Limits, "the estimate": newSaved(config, nil, nil).model().Limits} {
				if got := [2]int64{l.LinkRate, l.LinkBurst}; got != want {
					t.Errorf("with a stated rate of %d, %s has the link %v, not %v", stated, who, got, want)
				}
			}
			return &report.Report{Status: report.Succeeded}, nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

// planned returns what a job on a function of 256 MiB with a quota of 3 settles on. The more workers it has, the faster it is.
func planned(t *testing.T, memory int64, lifetime time.Duration, needs func(ranks int) int64) (config coordinator.Config) {
	aws := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"MemorySize": 256, "Timeout": 1800, "ReservedConcurrentExecutions": 3}`)
	}))
	defer aws.Close()
	for name, value := range map[string]string{"ENDPOINT_URL_LAMBDA": aws.URL, "REGION": "here", "ACCESS_KEY_ID": "key", "SECRET_ACCESS_KEY": "secret"} {
		t.Setenv("AWS_"+name, value)
	}
	job := Job{
		Out: "s3://bucket/out", Memory: memory, Lifetime: lifetime, Spares: AutoSpares, Platform: Lambda{Function: "f", Services: Services{Advertise: "127.0.0.1"}},
		Program: Program{Name: "test", Forecast: func(context.Context, *Saved) (Forecast, error) {
			return func(ranks int) (*Work, error) {
				return &Work{Rounds: 1, Memory: needs(ranks), Phases: []Phase{{CPU: time.Minute / time.Duration(ranks)}}}, nil
			}, nil
		}},
	}
	_, err := job.do(t.Context(), func(s *submission, ctx context.Context) (*report.Report, error) {
		s.Out = t.TempDir() // There is no bucket.
		err := s.settleWorkers(ctx)
		config = s.config()
		return &report.Report{Status: report.Succeeded}, err
	})
	if err != nil {
		t.Fatal(err)
	}
	return config
}

func TestAJobPlansForNoMoreMemoryThanItsFunctionHas(t *testing.T) {
	for stated, want := range map[int64]int64{0: 256 << 20, 1 << 30: 256 << 20, 128 << 20: 128 << 20} {
		if got := planned(t, stated, 0, func(int) int64 { return 0 }).Memory; got != want {
			t.Errorf("with %d stated, it plans for %d", stated, got)
		}
	}
}

func TestAutoLeavesAPlaceInTheQuotaUnlessTheJobNeedsItsMemory(t *testing.T) {
	for total, want := range map[int64]int{400 << 20: 2, 600 << 20: 3} {
		if got := planned(t, 256<<20, 0, func(ranks int) int64 { return total / int64(ranks) }).Ranks; got != want {
			t.Errorf("for %d bytes it has %d ranks of 3, not %d", total, got, want)
		}
	}
}

func TestAJobsLifetimeIsItsFunctionsUnlessItNamesAShorterOne(t *testing.T) {
	for named, want := range map[time.Duration]time.Duration{0: 30 * time.Minute, time.Hour: 30 * time.Minute, 15 * time.Minute: 15 * time.Minute} {
		if config := planned(t, 0, named, func(int) int64 { return 0 }); config.Lifetime != want {
			t.Errorf("a job that names %v plans for %v", named, config.Lifetime)
		}
	}
}
