package cli_test

import (
	"testing"

	"lockstep/test/command"
)

func TestAGenThatGotNoWorkerCanBeRepeated(t *testing.T) {
	t.Parallel()
	gen := []string{"gen", "--out", t.TempDir(), "--variants", "200", "--samples", "30", "--workers", "1", "--advertise", "127.0.0.1", "--launcher"}
	expect(t, command.Run(t, nil, append(gen, "false")...), 1, "has started no worker")
	expect(t, command.Run(t, nil, append(gen, "env")...), 0, "Generated 200 variants")
}
