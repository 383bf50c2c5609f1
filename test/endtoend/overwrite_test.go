package endtoend

import (
	"fmt"
	"os"
	"testing"
	"time"

	"lockstep/test/command"
)

// An --overwrite is given and held up. Another command is given after it, on the same clock, and finishes.
// S3's dates, which are whole seconds, may be unable to order the two.
func TestAnOverwriteThatWasGivenEarlierIsRefusedOnOneClock(t *testing.T) {
	parallel(t)
	j := newJob(t, true)
	j.On = []string{"k"}
	write(t, j.Left+"/in.parquet", "SELECT i % 50 AS k, i AS a FROM range(200) t(i)")
	write(t, j.Right+"/in.parquet", "SELECT i AS k, i AS b FROM range(50) t(i)")
	join := func(given time.Time, flags ...string) command.Result {
		env := append(j.env(), fmt.Sprint("LOCKSTEP_GIVEN=", given.UnixNano()))
		return command.Run(t, env, j.args("join", append(flags, "--workers", "2", "--no-namespaces")...)...)
	}
	success := func() string {
		text, err := os.ReadFile(j.out + "/_SUCCESS")
		must(t, err)
		return string(text)
	}
	command.Succeed(t, nil, "--help") // The command is built before the clock is read.

	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
	first := time.Now()
	if result := join(first.Add(time.Millisecond)); result.Status != 0 {
		t.Fatal(result)
	}
	later := success()
	if result := join(first, "--overwrite"); result.Status != 2 {
		t.Errorf("the earlier command was not refused: %s", result)
	}
	if success() != later {
		t.Error("the later command's _SUCCESS has changed")
	}
	j.check(t)

	if result := join(time.Now(), "--overwrite"); result.Status != 0 {
		t.Fatalf("the same command, given anew: %s", result)
	}
	j.check(t)
}
