package request

import (
	"math/rand/v2"
	"sync"
	"time"
)

// jitter draws the pauses of a Client's calls, which keep processes that were refused together from coming back together.
type jitter struct {
	mu     sync.Mutex
	random *rand.Rand
}

func newJitter(seed uint64) *jitter { return &jitter{random: rand.New(rand.NewPCG(seed, 0))} }

func (j *jitter) below(limit time.Duration) time.Duration {
	j.mu.Lock()
	defer j.mu.Unlock()
	return time.Duration(j.random.Int64N(int64(limit)))
}
