package request

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/store/contract"
)

// refusing answers after about 30 ms, and refuses the requests that refuses says, which is not called concurrently.
func refusing(refuses func(*rand.Rand) bool) try {
	var mu sync.Mutex
	random := rand.New(rand.NewPCG(1, 2))
	return func(ctx context.Context, _ *Watch) error {
		mu.Lock()
		isRefused, wait := refuses(random), time.Duration(10+random.IntN(40))*time.Millisecond
		mu.Unlock()
		if err := Sleep(ctx, wait); err != nil || !isRefused {
			return err
		}
		return ErrThrottled
	}
}

// eachSecond takes so many requests in each second of the clock.
func eachSecond(limit int) try {
	counts := map[int64]int{}
	return refusing(func(*rand.Rand) bool {
		counts[time.Now().Unix()]++
		return counts[time.Now().Unix()] > limit
	})
}

// evenly takes so many requests a second, and no more than a tenth of them at once.
func evenly(limit int) try {
	var due time.Time
	return refusing(func(*rand.Rand) bool {
		if time.Until(due) > time.Second/10 {
			return true
		}
		due = time.Now().Add(max(time.Until(due), 0) + time.Second/time.Duration(limit))
		return false
	})
}

func atRandom(share float64) try {
	return refusing(func(r *rand.Rand) bool { return r.Float64() < share })
}

func TestRefusalsSlowTheSenderNoMoreThanTheyMust(t *testing.T) {
	for name, c := range map[string]struct {
		store         try
		atOnce, calls int
		seconds       float64
		tries         float64
	}{
		"1,000 at 88 a second":   {eachSecond(88), 100, 10, 11.5, 1.7},
		"5,000 at 3,500":         {eachSecond(3500), 500, 10, 1.8, 1.2},
		"5,000 at an even 5,500": {evenly(5500), 500, 10, 1.5, 1.6},
		"5,000 with 2% refused":  {atRandom(0.02), 500, 10, 0.8, 1.03},
		"100 in a row, with 20%": {atRandom(0.2), 1, 100, 6, 1.3},
	} {
		onFakeClock(t, 512, func(t caller) {
			start := time.Now()
			tries := t.load(c.atOnce, c.calls, c.store)
			if took := time.Since(start); took > Seconds(c.seconds) || tries > c.tries {
				t.Errorf("%s took %s, and %.2f tries each", name, took, tries)
			}
		})
	}
}

// So few calls do not even out their random pauses: they take 1.37 tries each on average, and over 1.45 in one run of 1,700.
func TestRefusalsSlowAFewCallsNoMoreThanTheyMust(t *testing.T) {
	const runs = 20
	over, mean := 0, 0.0
	for seed := range runs {
		withSeed(t, seed, 512, func(t caller) {
			start := time.Now()
			tries := t.load(112, 1, eachSecond(88))
			if took := time.Since(start); took > Seconds(1.4) {
				t.Errorf("they took %s", took)
			}
			if mean += tries / runs; tries > 1.45 {
				over++
			}
		})
	}
	if over > 1 || mean > 1.41 {
		t.Errorf("they took %.2f tries each, and over 1.45 in %d runs of %d", mean, over, runs)
	}
}

// The last call to end was refused many times in a row, and its pauses are random. So one
// run in sixty takes over 2.5 s, and only many runs say how fast the sender is. One in six takes
// over 1.9 s, so the median of 15 would pass that by chance once in a thousand times.
func TestAFifthRefusedSeldomSlowsTheSenderMuch(t *testing.T) {
	took := make([]time.Duration, 45)
	for i := range took {
		withSeed(t, i, 512, func(t caller) {
			start := time.Now()
			if tries := t.load(500, 10, atRandom(0.2)); tries > 1.3 {
				t.Errorf("%.2f tries each", tries)
			}
			took[i] = time.Since(start)
		})
	}
	slices.Sort(took)
	if median, fourFifths := took[len(took)/2], took[len(took)*4/5-1]; median > Seconds(1.9) || fourFifths > Seconds(2.5) || slices.Max(took) > Seconds(8) {
		t.Errorf("5,000 calls took %v", took)
	}
}

func TestAFirstWindowHoldsRequestsBackUntilAnswersWidenIt(t *testing.T) {
	const calls, wait = 40, 30 * time.Millisecond
	for window, first := range map[int]int64{0: calls, 4: 4} {
		onFakeClock(t, calls, func(t caller) {
			t.kind.client.SetLimits(contract.Limits{Connections: calls, Window: window})
			start := time.Now()
			var unanswered atomic.Int64
			t.load(calls, 1, func(ctx context.Context, _ *Watch) error {
				if time.Since(start) < wait {
					unanswered.Add(1)
				}
				return Sleep(ctx, wait)
			})
			// A window that stayed at 4 would take ten waits.
			if took := time.Since(start); unanswered.Load() != first || took > 7*wait {
				t.Errorf("with a window of %d, %d were sent before any answer, and all took %v", window, unanswered.Load(), took)
			}
		})
	}
}

func TestRefusedReadsDoNotHoldWritesBack(t *testing.T) {
	onFakeClock(t, 6, func(t caller) {
		ctx, cancel := context.WithCancel(t.Context())
		var reads sync.WaitGroup
		defer reads.Wait()
		defer cancel()
		refused := atRandom(1)
		for range 20 {
			reads.Go(func() { _, _ = t.run(ctx, 1, refused) })
		}
		time.Sleep(time.Second)
		caller{t.T, t.kind.client.Writing}.within(30*time.Millisecond, waiting(30*time.Millisecond))
		if t.tries() > 20 {
			t.Errorf("a store that refuses all was asked %d times in a second", t.tries())
		}
	})
}

func TestWhatAFirstSpellOfRefusalsHasHeldUpGoesTogether(t *testing.T) {
	const spell = 600 * time.Millisecond
	onFakeClock(t, 512, func(t caller) {
		start := time.Now()
		during := make(chan bool, 1)
		time.AfterFunc(spell/2, func() { during <- t.kind.client.IsThrottled() })
		t.load(20, 1, refusing(func(*rand.Rand) bool { return time.Since(start) < spell }))
		if !<-during || t.kind.client.IsThrottled() {
			t.Error("the client does not know for how long it is throttled")
		}
		// A refusal, the wait for the next probe, its answer, and the others'.
		if took := time.Since(start); took > spell+probeInterval+4*50*time.Millisecond {
			t.Errorf("they took %v", took)
		}
	})
}
