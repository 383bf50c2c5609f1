// Package s3model is a proxy that makes any S3 server behave as others have
// measured S3 to behave: requests wait, a few wait for seconds, a connection has
// a rate, and a bucket takes only so many requests a second. docs/lab.md has
// the figures' sources.
package s3model

import (
	"math"
	"math/rand/v2"
	"net/http"
	"time"
)

// Model is how a store behaves.
type Model struct {
	Reads, Writes MethodClass
	// A request's chance to stall is StallsPerRequest, and StallsPerByte for each byte
	// that it moves, whatever other tries did.
	StallsPerRequest, StallsPerByte float64
	// StallLengths go from the shortest to the longest.
	StallLengths []StallRange
	// ConnectionRate is the bytes a second of one body, and of one copy inside the store.
	ConnectionRate float64
	// RefusedShare is the share of requests that find no room even in an idle bucket.
	RefusedShare float64
	// Seed, unless it is zero, fixes which requests stall, by their order, and for how long.
	Seed uint64
}

// StallRange is a share of all stalls, whose lengths are spread evenly.
type StallRange struct {
	Share    float64
	From, To time.Duration
}

// MethodClass is how the requests of some methods are served.
type MethodClass struct {
	// The wait is lognormal, and comes on top of the transfer.
	Median time.Duration
	Sigma  float64
	// PerSecond is how many requests a bucket takes before it answers 503.
	PerSecond int
}

// AWS returns the model of S3 Standard, for a bucket that is still one prefix.
func AWS() Model {
	return Model{
		Reads:  MethodClass{Median: 27 * time.Millisecond, Sigma: 0.6, PerSecond: 5500},
		Writes: MethodClass{Median: 40 * time.Millisecond, Sigma: 0.49, PerSecond: 3500},

		StallsPerRequest: 1 / 100e3, StallsPerByte: 1 / 12e9,
		// Of 1,000 functions that wrote 512 MiB, 45, 24 and 9 were over 1, 3 and 8 s late, and the worst 16.5.
		StallLengths: []StallRange{
			{Share: 21.0 / 45, From: time.Second, To: 3 * time.Second},
			{Share: 15.0 / 45, From: 3 * time.Second, To: 8 * time.Second},
			{Share: 9.0 / 45, From: 8 * time.Second, To: 17 * time.Second},
		},
		ConnectionRate: 80e6,
	}
}

// WithLimitShare returns m with a share of its limits on requests. An infinite share lifts them.
func (m Model) WithLimitShare(share float64) Model {
	for _, c := range []*MethodClass{&m.Reads, &m.Writes} {
		c.PerSecond = int(min(math.Round(float64(c.PerSecond)*share), math.MaxInt32))
	}
	return m
}

// IsWrite reports whether a method counts as a write.
func IsWrite(method string) bool { return method != http.MethodGet && method != http.MethodHead }

func (m Model) class(method string) MethodClass {
	if IsWrite(method) {
		return m.Writes
	}
	return m.Reads
}

// Limit draws how many requests a second the bucket takes, as one request finds it.
func (m Model) Limit(method string) int {
	if rand.Float64() < m.RefusedShare {
		return 0
	}
	return m.class(method).PerSecond
}

// Wait draws the time from the end of a request to the start of its answer, unless it stalls.
func (m Model) Wait(method string) time.Duration {
	c := m.class(method)
	return time.Duration(float64(c.Median) * math.Exp(c.Sigma*rand.NormFloat64()))
}

// stall draws how much longer a request waits that moves so many bytes, which is seldom more than zero.
func (m Model) stall(draws *rand.Rand, bytes int64) time.Duration {
	if draws.Float64() >= m.StallsPerRequest+m.StallsPerByte*float64(bytes) {
		return 0
	}
	drawn, lengths := draws.Float64(), StallRange{}
	for _, lengths = range m.StallLengths {
		if drawn -= lengths.Share; drawn < 0 {
			break
		}
	}
	return lengths.From + time.Duration(draws.Int64N(int64(lengths.To-lengths.From+1)))
}

// transfer is how long so many bytes take at the rate of one connection.
func (m Model) transfer(bytes int64) time.Duration {
	return time.Duration(float64(bytes) / m.ConnectionRate * float64(time.Second))
}

// pacerSlack is how far a transfer may catch up, so that timers that fire late do not lower its rate.
const pacerSlack = 10 * time.Millisecond

// Pacer holds one transfer to a rate.
type Pacer struct {
	rate float64   // bytes a second
	due  time.Time // when the bytes so far would have arrived
}

// NewPacer begins a transfer of so many bytes a second.
func NewPacer(rate float64) *Pacer { return &Pacer{rate, time.Now()} }

// Wait returns when n more bytes would have arrived.
func (p *Pacer) Wait(n int64) {
	if earliest := time.Now().Add(-pacerSlack); p.due.Before(earliest) {
		p.due = earliest
	}
	p.due = p.due.Add(time.Duration(float64(n) / p.rate * float64(time.Second)))
	time.Sleep(time.Until(p.due))
}
