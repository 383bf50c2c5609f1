package cli_test

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"testing"

	"lockstep/test/command"
)

// unreachable stands for an address behind NAT. The kernel refuses to connect to it, and sends nothing.
var unreachable = []string{"--advertise", "224.0.0.1"}

func TestAJobThatIsGivenARendezvousNeedsNoInboundPort(t *testing.T) {
	t.Parallel()
	flags, _ := tables(t)
	d := deploy(t)
	expect(t, command.Run(t, d.env, line("join", slices.Concat(flags, d.flags, unreachable))...), 0, "0 replacements")
	expect(t, command.Run(t, nil, line("verify", flags)...), 0)
}

func TestRelaysThatAreNamedLateAreStillUsed(t *testing.T) {
	t.Parallel()
	flags, _ := tables(t)
	d := &deployment{t: t, ctx: t.Context(), env: []string{secretSetting}}
	host, rendezvous, relay, events := command.FreeAddress(t), command.FreeAddress(t), command.FreeAddress(t), t.TempDir()+"/job"
	d.start("lab-host", "--no-namespaces", "--listen", host, "--events", t.TempDir()+"/workers")
	d.start("relay", "--listen", relay)
	join := d.start(line("join", slices.Concat(flags, unreachable), "--workers", "3", "--hosts", host, "--rendezvous", rendezvous, "--events", events)...)
	await(t, "a launch", func() bool {
		record, _ := os.ReadFile(events)
		return bytes.Contains(record, []byte(`"launched"`))
	})
	d.start("rendezvous", "--listen", rendezvous, "--relays", relay)
	if err := join.Wait(); err != nil {
		t.Fatal(err)
	}
	expect(t, command.Run(t, nil, line("verify", flags)...), 0)
}

func TestAStandbyTakesTheWorkersOfASubmitterBehindNAT(t *testing.T) {
	t.Parallel()
	flags, out := tables(t)
	d := deploy(t)
	d.startJoin(slices.Concat(flags, unreachable)).Process.Kill()
	expect(t, command.Run(t, d.env, "coordinator", "--standby", "--out", out, "--listen", d.standby), 0, `"took_over"`)
	expect(t, command.Run(t, nil, "status", "--out", out), 0, "succeeded", "with 0 replacements")
}

// No round is saved for a while, so the log does not show that the coordinator is alive.
func TestAStandbyLeavesTheJobToALiveSubmitterBehindNAT(t *testing.T) {
	t.Parallel()
	d, out := deploy(t, "LOCKSTEP_PYTHON="+command.Python(t)), t.TempDir()+"/out"
	program := t.TempDir() + "/wait.py"
	if err := os.WriteFile(program, []byte("import time\ndef step(r):\n    time.sleep(8)\n"), 0o666); err != nil {
		t.Fatal(err)
	}
	run := d.start(slices.Concat([]string{"run", program, "--out", out}, d.flags, unreachable)...)
	if standby := command.Run(t, d.env, "coordinator", "--standby", "--out", out, "--listen", d.standby); standby.Status != 0 || strings.Contains(standby.Stdout, "took_over") {
		t.Error(standby)
	}
	if err := run.Wait(); err != nil {
		t.Error(err)
	}
}
