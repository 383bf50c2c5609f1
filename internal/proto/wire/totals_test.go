package wire

import (
	"encoding/json"
	"math/rand/v2"
	"testing"
)

// Each trial has a few senders of all that a job can have, whose streams to two receivers are wrong if they are excused.
func TestLedgersBalanceUnlessASenderThatIsNotExcusedDiffers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		abandoners, stage := random.IntN(ledgerSums+3), random.IntN(ledgerStages)
		differs := random.IntN(2) == 0
		ledgers := []Ledger{{Stage: stage}, {Stage: stage}, {Stage: stage}}
		for i, from := range random.Perm(MaxRanks)[:abandoners+5] {
			for to := range 2 {
				sent := random.Uint64()
				ledgers[2].Enter(Rank(from), sent)
				if i < abandoners {
					ledgers[to].Excuse(Rank(from))
				}
				if i < abandoners || i == abandoners && differs {
					sent++
				}
				ledgers[to].Enter(Rank(from), -sent)
			}
		}
		var arrived []Ledger
		data, _ := json.Marshal(ledgers)
		if err := json.Unmarshal(data, &arrived); err != nil {
			t.Fatal(err)
		}
		if got := Balanced(arrived); got != (!differs || abandoners >= ledgerSums) {
			t.Fatalf("in stage %d, with %d abandoners, another sender differs: %v, and they balance: %v", stage, abandoners, differs, got)
		}
	}
}

// A milestone's is in every heartbeat.
func TestALedgerTakesNoRoomForStagesThatHaveNotCome(t *testing.T) {
	l := Ledger{Stage: 1}
	l.Enter(MaxRanks-1, 1<<30)
	if data, _ := json.Marshal(l); len(data) > 140 {
		t.Errorf("it is %s", data)
	}
}
