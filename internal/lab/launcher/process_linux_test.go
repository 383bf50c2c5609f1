package launcher

import (
	"context"
	"os/exec"
	"slices"
	"testing"
)

func TestACommandThatHasLeftItsGroupIsEndedToo(t *testing.T) {
	const queued = `sh -c 'trap "echo ended; exit" TERM; sleep 20 & echo queued; wait'`
	for _, line := range []string{"timeout 1m " + queued + "; true", "exec timeout 1m " + queued} {
		ctx, end := context.WithCancel(t.Context())
		var lines []string
		g, err := startGroup(exec.Command("/bin/sh", "-c", line), func(line []byte) { lines = append(lines, string(line)); end() }, func([]byte) {})
		if err != nil {
			t.Fatal(err)
		}
		if g.wait(ctx); !slices.Contains(lines, "ended\n") {
			t.Errorf("%s printed %q", line, lines)
		}
	}
}

func TestAGuardEndsSuchACommandIfTheSubmitterIsKilled(t *testing.T) {
	const queued = `sh -c 'trap "echo ended; exit" TERM; sleep 20 & echo queued; wait'`
	for _, line := range []string{"timeout 1m " + queued + "; true", "exec timeout 1m " + queued, "setsid -w " + queued + "; true"} {
		lines := make(chan string, 10)
		g, err := startGroup(exec.Command("/bin/sh", "-c", line), func(line []byte) { lines <- string(line) }, func([]byte) {})
		if err != nil {
			t.Fatal(err)
		}
		<-lines
		g.hold.Close() // which is all that the guard sees of a kill
		<-g.drained
		if g.wait(t.Context()); len(lines) == 0 {
			t.Errorf("%s got no signal", line)
		}
	}
}
