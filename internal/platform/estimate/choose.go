package estimate

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"lockstep/internal/limits"
	"lockstep/internal/report"
)

// More workers are worth their cost only if they save at least so many seconds,
// and this part of the job's time.
const leastSaving, leastSavingShare = 0.5, 0.05

// Workers returns the fewest workers that are about as fast as any number up
// to the most. Numbers with less memory than they need count only if no other will do. estimate returns an error for a number that is too small.
func Workers(p limits.Limits, most int, estimate func(workers int) (*report.Estimate, error)) (int, error) {
	var roomy, tight struct {
		numbers []int
		seconds []float64
	}
	var lastErr error
	for _, n := range candidates(most) {
		e, err := estimate(n)
		switch {
		case err != nil:
			lastErr = err
		case p.SharedMemory > 0 && int64(n)*min(e.MemoryNeeded, p.Memory) > p.SharedMemory:
			lastErr = fmt.Errorf("the workers would need more than this machine's %s of memory: "+
				"run them elsewhere, or give a number for --workers to try it here", humanize.IBytes(uint64(p.SharedMemory)))
		case e.MemoryNeeded > p.Memory && n < most: // It might fit or spill, but more workers are safer.
			tight.numbers, tight.seconds = append(tight.numbers, n), append(tight.seconds, e.Seconds)
		default:
			roomy.numbers, roomy.seconds = append(roomy.numbers, n), append(roomy.seconds, e.Seconds)
		}
	}
	numbers, seconds := roomy.numbers, roomy.seconds
	if len(numbers) == 0 {
		numbers, seconds = tight.numbers, tight.seconds
	}
	if len(numbers) == 0 {
		return 0, lastErr
	}
	fastest := slices.Min(seconds)
	enough := fastest + max(leastSaving, leastSavingShare*fastest)
	return numbers[slices.IndexFunc(seconds, func(s float64) bool { return s <= enough })], nil
}

// candidates returns numbers of workers up to the most, each about a quarter
// above the one before. The model is not exact enough to tell closer ones apart.
func candidates(most int) (numbers []int) {
	for n := most; n > 0; n = n * 4 / 5 {
		numbers = append(numbers, n)
	}
	slices.Reverse(numbers)
	return numbers
}
