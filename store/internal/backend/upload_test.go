package backend

import (
	"bytes"
	"context"
	"crypto/rand"
	mathrand "math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/store/contract"
	"lockstep/store/internal/request"
)

// A slowSink takes a second for each part, and checks it against what was written.
type slowSink struct {
	*testing.T
	written []byte

	mu             sync.Mutex
	mebibytes      [16]int64 // by part
	held, mostHeld int64
	removed        bool
}

func (s *slowSink) Write(ctx context.Context, p Part) error {
	size := request.TotalSize(p.Data)
	if !bytes.Equal(slices.Concat(p.Data...), s.written[p.Offset:][:size]) {
		s.Errorf("part %d has other bytes", p.Index)
	}
	s.mu.Lock()
	s.mebibytes[p.Index], s.held, s.mostHeld = size>>20, s.held+size, max(s.mostHeld, s.held+size)
	s.mu.Unlock()
	err := request.Sleep(ctx, time.Second)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held -= size
	return err
}

func (*slowSink) Handle(parts int) string { return strconv.Itoa(parts) }
func (*slowSink) LeastPart() int64        { return request.SmallestPart }
func (s *slowSink) Remove()               { s.removed = true }

func TestASpurtThatIsFlushedLeavesNothingBehindIfThereIsMemoryForIt(t *testing.T) {
	spurts, data := []int{5, 7, 9, 12, 9, 1}, make([]byte, 43<<20)
	_, _ = rand.Read(data)
	for memory, want := range map[int64][16]int64{
		30 << 20: {5, 7, 9, 5, 7, 9, 1},
		20 << 20: {5, 5, 5, 5, 5, 5, 5, 5, 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			to, rest := &slowSink{T: t, written: data}, data
			u := NewUpload(t.Context(), request.NewClient(contract.Limits{LinkRate: 1e6, UploadMemory: memory}), "key", to, nil).(*Upload)
			for _, size := range spurts {
				_, _ = u.Write(rest[:size<<20]) // Finish returns its error too.
				rest = rest[size<<20:]
				u.Flush()
			}
			if _, err := u.Finish(); err != nil || to.mebibytes != want {
				t.Errorf("with %d MiB the parts have %v MiB, not %v: %v", memory>>20, to.mebibytes, want, err)
			}
			if to.mostHeld+u.budget.LongestPart > memory {
				t.Errorf("%d of %d MiB were sent at once, which leaves no room to fill a part", to.mostHeld>>20, memory>>20)
			}
		})
	}
}

func TestFlushesKeepTheirIntervalWithoutHoldingUpTheWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const spurt, pause = 6 << 20, 150 * time.Millisecond
		data := make([]byte, 5*spurt)
		_, _ = rand.Read(data)
		to, began := &slowSink{T: t, written: data}, time.Now()
		u := NewUpload(t.Context(), request.NewClient(contract.Limits{FlushInterval: 400 * time.Millisecond}), "key", to, nil)
		for some := range slices.Chunk(data, spurt) {
			_, _ = u.Write(some)
			u.Flush()
			time.Sleep(pause)
		}
		if took := time.Since(began); took != 5*pause {
			t.Errorf("the writer took %v", took)
		}
		time.Sleep(pause) // The last part is due by then, with no further call.
		synctest.Wait()
		if want := [16]int64{6, 12, 12}; to.mebibytes != want {
			t.Errorf("the parts have %v MiB, not %v", to.mebibytes, want)
		}
		if staged, err := u.Finish(); err != nil || staged.Size != int64(len(data)) {
			t.Errorf("the upload has %d bytes: %v", staged.Size, err)
		}
	})
}

func TestEverySpurtOfFiveMebibytesCanBeSealedOnceItsPartsAreDurable(t *testing.T) {
	spurts, data := []int{6, 12, 5, 19}, make([]byte, 42<<20)
	_, _ = rand.Read(data)
	synctest.Test(t, func(t *testing.T) {
		to, size := &slowSink{T: t, written: data}, 0
		u := NewUpload(t.Context(), request.NewClient(contract.Limits{LinkRate: 1e6, UploadMemory: 16 << 20}), "key", to, nil)
		u.ExpectSeals()
		for i, spurt := range spurts {
			_, _ = u.Write(data[size:][:spurt<<20-10])
			if can := u.CanSeal(0); can != (spurt > 5) || !u.CanSeal(10) {
				t.Errorf("10 bytes short of %d MiB, CanSeal is %t", spurt, can)
			}
			size += spurt << 20
			_, _ = u.Write(data[size-10 : size])
			seal, err := u.Seal(false)()
			if err != nil || to.held != 0 || seal.Hash != contract.Hash(data[:size]) || !seal.Open || seal.Handle != []string{"1", "3", "4", "7"}[i] {
				t.Errorf("seal %d is %+v while %d bytes are on their way: %v", i, seal, to.held, err)
			}
		}
		if want := [16]int64{6, 5, 7, 5, 5, 5, 9}; to.mebibytes != want {
			t.Errorf("the parts have %v MiB, not %v", to.mebibytes, want)
		}
	})
}

func TestNothingFollowsASealThatIsTooSmallForAPart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := NewUpload(t.Context(), request.NewClient(contract.Limits{}), "key", &slowSink{T: t, written: []byte("ab")}, nil)
		_, _ = u.Write([]byte("a"))
		seal, _ := u.Seal(false)()
		if _, err := u.Write([]byte("b")); err == nil || seal.Open || seal.Size != 1 {
			t.Errorf("a write follows %+v with the error %v", seal, err)
		}
	})
}

func TestAnUploadIsRemovedUnlessASealIsDurable(t *testing.T) {
	data := make([]byte, 10<<20)
	for _, after := range []time.Duration{time.Second / 2, 3 * time.Second / 2} {
		synctest.Test(t, func(t *testing.T) {
			to := &slowSink{T: t, written: data}
			u := NewUpload(t.Context(), request.NewClient(contract.Limits{FlushInterval: time.Minute}), "key", to, nil)
			var waits []func() (contract.Staged, error)
			for part := range slices.Chunk(data, 5<<20) {
				_, _ = u.Write(part)
				waits = append(waits, u.Seal(false))
			}
			time.Sleep(after)
			u.Abort()
			_, first := waits[0]()
			if _, second := waits[1](); (first != nil) != to.removed || to.removed != (after < time.Second) || second == nil {
				t.Errorf("after %v the seals have the errors %v and %v, and removed is %t", after, first, second, to.removed)
			}
		})
	}
}

func TestSealsBecomeDurableInTurnAndKeepTheInterval(t *testing.T) {
	data := make([]byte, 20<<20)
	for limits, want := range map[contract.Limits][]float64{
		{LinkRate: 4e6}: {1, 1, 2, 2}, {LinkRate: 4e6, FlushInterval: 3 * time.Second}: {1, 4, 7, 10},
		{LinkRate: 1e6}: {1, 2, 3, 4}, // where one part fills the link for seconds
	} {
		interval := limits.FlushInterval
		synctest.Test(t, func(t *testing.T) {
			u := NewUpload(t.Context(), request.NewClient(limits), "key", &slowSink{T: t, written: data}, nil)
			u.ExpectSeals()
			began := time.Now()
			var waits []func() (contract.Staged, error)
			for part := range slices.Chunk(data, 5<<20) {
				if _, _ = u.Write(part); u.CanSeal(0) != (interval == 0 || len(waits) < 2) {
					t.Errorf("with %d seals waiting, CanSeal is %t", len(waits), u.CanSeal(0))
				}
				waits = append(waits, u.Seal(false))
			}
			for i, wait := range waits {
				if _, err := wait(); err != nil || time.Since(began).Seconds() != want[i] {
					t.Errorf("with an interval of %v, seal %d took %v: %v", interval, i, time.Since(began), err)
				}
			}
		})
	}
}

func TestALargeWaveAndItsSealAreOnePartWhateverWaitsBeforeIt(t *testing.T) {
	spurts, data := []int{6, 6, 85, 60}, make([]byte, 157<<20)
	synctest.Test(t, func(t *testing.T) {
		to, rest := &slowSink{T: t, written: data}, data
		limits := contract.Limits{LinkRate: 625e6 / 8, UploadMemory: 512 << 20, FlushInterval: 340 * time.Millisecond}
		u := NewUpload(t.Context(), request.NewClient(limits), "key", to, nil)
		u.ExpectSeals()
		for _, size := range spurts {
			if _, _ = u.Write(rest[:size<<20]); !u.CanSeal(0) {
				t.Errorf("%d MiB cannot be sealed", size)
			}
			u.Seal(false)
			rest = rest[size<<20:]
		}
		if _, err := u.Finish(); err != nil || to.mebibytes != [16]int64{6, 6, 85, 60} {
			t.Errorf("the parts have %v MiB: %v", to.mebibytes, err)
		}
	})
}

// A nullSink takes every part at once.
type nullSink struct{}

func (nullSink) Write(context.Context, Part) error { return nil }
func (nullSink) Handle(parts int) string           { return strconv.Itoa(parts) }
func (nullSink) LeastPart() int64                  { return request.SmallestPart }
func (nullSink) Remove()                           {}

func TestAFileGoesOnAfterEverySealThatCanSealHasAllowed(t *testing.T) {
	data, allowed := make([]byte, 18<<20), 0
	for memory := int64(8); memory <= 128; memory += memory / 4 { // An eighth of a worker's
		for _, expectsSeals := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				limits := contract.Limits{UploadMemory: memory << 20, FlushInterval: time.Second}
				u, random := NewUpload(t.Context(), request.NewClient(limits), "key", nullSink{}, nil), mathrand.New(mathrand.NewPCG(1, uint64(memory)))
				defer time.Sleep(time.Minute) // for a flush that was put off
				defer u.Abort()
				if expectsSeals {
					u.ExpectSeals()
				}
				for step := range 60 {
					more := random.IntN(len(data) >> random.IntN(4))
					canSeal, first := u.CanSeal(more), random.IntN(more+1)
					_, _ = u.Write(data[:first])
					time.Sleep(time.Duration(random.IntN(700)) * time.Millisecond)
					if _, err := u.Write(data[first:more]); err != nil {
						t.Fatalf("with %d MiB, at step %d: %v", memory, step, err)
					}
					if canSeal && random.IntN(2) == 0 {
						if seal, err := u.Seal(false)(); err != nil || !seal.Open {
							t.Fatalf("with %d MiB, at step %d, the seal is %+v: %v", memory, step, seal, err)
						}
						allowed++
					} else if random.IntN(3) == 0 {
						u.Flush()
					}
				}
			})
		}
	}
	if allowed < 100 {
		t.Errorf("only %d seals were allowed", allowed)
	}
}
