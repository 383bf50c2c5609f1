package backend

import (
	"bytes"
	"context"
	"crypto/rand"
	"slices"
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
}

func (s *slowSink) Write(_ context.Context, p Part) error {
	size := request.TotalSize(p.Data)
	if !bytes.Equal(slices.Concat(p.Data...), s.written[p.Offset:][:size]) {
		s.Errorf("part %d has other bytes", p.Index)
	}
	s.mu.Lock()
	s.mebibytes[p.Index], s.held, s.mostHeld = size>>20, s.held+size, max(s.mostHeld, s.held+size)
	s.mu.Unlock()
	time.Sleep(time.Second)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held -= size
	return nil
}

func (*slowSink) Handle() string { return "" }
func (*slowSink) Remove()        {}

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
