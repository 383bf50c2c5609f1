package cores

import (
	"slices"
	"testing"
	"testing/synctest"
)

func TestACoreHasOneHolderAndALargeRequestKeepsItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(4)
		first, release := budget.Take(2)
		second, releaseSecond := budget.Take(1)
		if held := slices.Concat(first, second); !slices.Equal(held, []int{0, 1, 2}) {
			t.Errorf("two holders have the cores %v", held)
		}
		served := make(chan int, 2)
		for _, n := range []int{8, 1} {
			go func() {
				taken, release := budget.Take(n)
				served <- len(taken)
				release()
			}()
			synctest.Wait()
		}
		release()
		synctest.Wait()
		if len(served) > 0 {
			t.Error("a request was served while the first in line still waited for a core")
		}
		releaseSecond()
		if large, small := <-served, <-served; large != 4 || small != 1 {
			t.Errorf("the requests got %d cores and then %d, where 4 and 1 are right", large, small)
		}
	})
}
