"""P32, P113: outages and deaths end a job only after --round-timeout. A relative of outage-is-taken-for-a-round-that-is-too-long.

Rounds take 0.4 s, workers live 6 s, and --round-timeout is its 20 minutes. From round 3 on, for a limited time:
  store  the workers cannot reach the store, though the coordinator can       deaths  each worker of rank 3 is killed as it starts
The job fails after four lives with "outlasted its workers 4 times ...: give them a longer lifetime".
Control: it succeeds without a fault. 08eb69c1 has it too.
Cause: replanIfTooLong in internal/coordinator/lifetime.go excuses only a worker with no rendezvous, or with no routes and no data.
One that waits for the store, or for an absent rank after another has sent it a frame, still counts against the round.
"""
from case import *
import textwrap
from concurrent.futures import ThreadPoolExecutor


def put(name, text):
    path = TMP / name
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(textwrap.dedent(text), encoding="utf-8")
    return path


def go_module(name, source):
    """Writes a Go program that lies outside the tree, and returns its directory."""
    directory = put(f"{name}/main.go", source).parent
    if not (directory / "go.mod").exists():
        for file in ("go.mod", "go.sum"):
            shutil.copy(file, directory)
        subprocess.run(["go", "-C", directory, "mod", "edit", "-module", "mine", "-require", "lockstep@v0.0.0", "-replace", f"lockstep={Path.cwd()}"], check=True)
    return directory


src = go_module("mine", """
package main

import (
	"context"
	"time"

	"lockstep"
)

func main() { lockstep.Main(lockstep.Program{Name: "mine", Plan: plan, Step: step}) }

func plan(_ context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
	return &lockstep.Plan{Commit: s.Round == 20}, nil
}

func step(ctx context.Context, r *lockstep.Round) error {
	time.Sleep(400 * time.Millisecond)
	r.Save("state", []byte{byte(r.Number())})
	_, err := lockstep.AllReduce(ctx, r, 1, lockstep.Sum)
	return err
}
""")
start_s3()
ON = {"event": "saved", "round": 2}
FAULTS = dict(control=[], store=faults({"on": ON, "every": "100ms", "times": 400, "do": "cut-off", "share": 1, "from": ["store"], "for": "6s"}),
              deaths=faults({"on": ON, "every": "200ms", "times": 60, "do": "kill", "ranks": [3]}))


def run(name):
    return lockstep("run", src, "--out", f"s3://test/{name}", "--workers", 4, "--memory", "256MiB", "--lifetime", "6s", *FAULTS[name], timeout=100)


done = dict(zip(FAULTS, ThreadPoolExecutor(3).map(run, FAULTS)))
if done["control"].returncode:
    cannot(done["control"].said)
seen = [f"{name}: failed after {d.wall:.0f} s" for name, d in done.items() if "outlasted its workers" in d.stderr]
bug("; ".join(seen)) if seen else held()
