package lockstep

import (
	"context"
	"testing"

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
