"""An output is backed up by hard links while an --overwrite plans, on a ramfs, which keeps no times of birth. That needs root.
The overwrite should go on. It is refused: there the backup looks like a restore (internal/location/later.go).
"""
from _rounds import build
from _tables import *

private_mounts()
(disk := TMP / "disk").mkdir()
subprocess.run(["mount", "-t", "ramfs", "none", disk], check=True)
atexit.register(subprocess.run, ["umount", "-l", disk])
runs_its_args = build('''package main

import (
	"context"
	"os/exec"

	"lockstep"
)

func main() {
	lockstep.Main(lockstep.Program{
		Name: "mine", Inputs: lockstep.NoInputs,
		Plan: func(_ context.Context, s *lockstep.Saved) (_ *lockstep.Plan, err error) {
			if s.Round == 0 {
				err = exec.Command("sh", "-c", string(s.Args)).Run()
			}
			return &lockstep.Plan{Commit: s.Round == 1}, err
		},
		Step: func(ctx context.Context, r *lockstep.Round) error { return r.Barrier(ctx) },
	})
}
''')


def overwrite(out, meanwhile):
    must(run(runs_its_args, "--no-namespaces", out=out))
    return run(runs_its_args, "--no-namespaces", "--overwrite", "--args", f"sleep 1; {meanwhile} {out} {out}.backup; sleep 1", out=out)


must(overwrite(disk / "control", "true"))
if "restored" in (done := overwrite(disk / "out", "cp -al")).stderr:
    bug(f"status {done.returncode}: {done.said}")
must(done)
held()
