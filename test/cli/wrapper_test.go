package cli_test

import (
	"os/exec"
	"testing"

	"lockstep/test/command"
)

func TestAWrapperMustPassOnItsInputIfTheProgramNeedsThat(t *testing.T) {
	t.Parallel()
	module := copyOfPrimes(t)
	// Another process writes them: one that forked from this one meanwhile would keep them busy.
	prepare := exec.Command("sh", "-ec", `go build -mod=mod -o primes
		sed -i 's/lockstep.Program{/&Check: func(context.Context, *lockstep.Saved) error { return nil }, /' main.go
		go build -mod=mod -o checked
		printf '#!/bin/sh\n%s/primes "$@" & wait $!\n' "$PWD" > deaf
		printf '#!/bin/sh\n%s/checked "$@" & wait $!\n' "$PWD" > deaf-and-checked
		printf '#!/bin/sh\nexec 3<&0; %s/checked "$@" <&3 & wait $!\n' "$PWD" > advised
		chmod +x deaf* advised`)
	prepare.Dir = module
	if text, err := prepare.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, text)
	}
	run := func(wrapper string, more ...string) command.Result {
		return command.Run(t, nil, append([]string{"run", module + "/" + wrapper, "--out", t.TempDir(), "--workers", "1"}, more...)...)
	}
	expect(t, run("deaf"), 0, "1 row in 1 file")
	expect(t, run("deaf", "--args", "100"), 2, "standard input")
	expect(t, run("deaf-and-checked"), 2, "standard input")
	expect(t, run("advised", "--args", "100"), 0, "1 row in 1 file")
}
