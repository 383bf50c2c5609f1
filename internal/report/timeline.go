package report

import (
	"time"

	"lockstep/internal/spent"
)

// A Moment is what all workers had used by some time, as their last heartbeats had it.
type Moment struct {
	At            float64     `json:"at"`
	WorkerSeconds float64     `json:"worker_seconds"`
	CPUSeconds    float64     `json:"worker_cpu_seconds"`
	Spent         spent.Times `json:"spent_seconds"`
	BytesSent     int64       `json:"bytes_sent"` // to other workers, over all hops
	BytesRead     int64       `json:"store_bytes_read"`
	BytesWritten  int64       `json:"store_bytes_written"`
}

// A Timeline has moments at even steps, which double whenever there would be more than mostMoments.
type Timeline struct {
	Moments   []Moment
	doublings int
	next      time.Duration
}

const mostMoments, firstStep = 128, 200 * time.Millisecond

// Note adds a moment if one is due.
func (t *Timeline) Note(now time.Duration, used func() Usage) {
	if now < t.next {
		return
	}
	if len(t.Moments) == mostMoments {
		for i := range mostMoments / 2 {
			t.Moments[i] = t.Moments[2*i]
		}
		t.Moments = t.Moments[:mostMoments/2]
		t.doublings++
	}
	u := used()
	t.Moments = append(t.Moments, Moment{
		now.Seconds(), u.WorkerSeconds, u.CPUSeconds, u.Spent, u.BytesDirect + 2*u.BytesForwarded + u.BytesRelayed, u.StoreBytesRead, u.StoreBytesWritten,
	})
	t.next = now + firstStep<<t.doublings
}
