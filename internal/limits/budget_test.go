package limits

import (
	"fmt"
	"os"
	"regexp"
	"testing"
)

func TestTheDocumentHasTheSameFigures(t *testing.T) {
	document, err := os.ReadFile("../../docs/protocol.md")
	if err != nil {
		t.Fatal(err)
	}
	small, large := BudgetOf(512*mib), BudgetOf(10240*mib)
	for part, bytes := range map[string][2]int64{
		"The program's share": {small.Program, large.Program},
		"Replay buffer":       {small.ReplayBuffer, large.ReplayBuffer},
		"Receive buffer":      {small.ReceiveBuffer, large.ReceiveBuffer},
		"Uploads":             {small.Uploads, large.Uploads},
		"Go's heap":           {small.Heap, large.Heap},
	} {
		row := fmt.Sprintf(`\| %s[^|]*\|[^|]*\| %d \| %d \|`, part, bytes[0]/mib, bytes[1]/mib)
		if !regexp.MustCompile(row).Match(document) {
			t.Errorf("the table of memory has no row like %s", row)
		}
	}
}
