package report

import (
	"testing"
	"time"
)

func TestALongJobsTimelineIsBoundedAndCoversAllOfIt(t *testing.T) {
	var line Timeline
	const job = 10 * time.Hour
	for now := time.Duration(0); now <= job; now += 100 * time.Millisecond {
		line.Note(now, func() Usage { return Usage{WorkerSeconds: now.Seconds()} })
	}
	if n := len(line.Moments); n > mostMoments || n < mostMoments/2 {
		t.Fatalf("there are %d moments", n)
	}
	before := 0.0
	for _, m := range append(line.Moments, Moment{At: job.Seconds(), WorkerSeconds: job.Seconds()}) {
		if m.At < before || m.At-before > 4*job.Seconds()/mostMoments || m.WorkerSeconds != m.At {
			t.Errorf("%+v follows the moment at %v", m, before)
		}
		before = m.At
	}
}
