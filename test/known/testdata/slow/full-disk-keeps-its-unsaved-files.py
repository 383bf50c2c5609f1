"""A job is killed with 24 MB of unsaved files on a volume of 32 MB, whose last bytes are then taken too.
The same command should free their room and finish. It fails, since it must write a log entry first. In the control 64 KiB are free.
"""
from case import *
from _rounds import Job, build

private_mounts()
program = build('''package main

import (
	"context"
	"os"
	"time"

	"lockstep"
)

func main() {
	lockstep.Main(lockstep.Program{Name: "mine", Inputs: lockstep.NoInputs, Step: func(ctx context.Context, r *lockstep.Round) error {
		file, err := r.Output(ctx, ".bin")
		if err != nil {
			return err
		}
		file.Write(make([]byte, 12<<20))
		if err := file.Commit(1); err != nil {
			return err
		}
		if err := r.Barrier(ctx); err != nil {
			return err
		}
		if os.Mkdir(string(r.Args()), 0o777) == nil {
			time.Sleep(20 * time.Second)
		}
		return nil
	}})
}
''')


def resumed(name, free):
    volume, gate = TMP / name, TMP / f"{name}-gate"
    volume.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "volume", volume], check=True)
    atexit.register(subprocess.run, ["umount", "-l", volume])
    command = ["run", program, "--workers", 2, "--no-namespaces", "--args", gate, "--out", volume / "out"]
    job = Job(*command, name=name)
    for _ in range(3000):
        if gate.exists():
            break
        time.sleep(0.01)
    for pid in [job.process.pid, *descendants(job.process.pid, "coordinator"), *descendants(job.process.pid, "worker")]:
        subprocess.run(["kill", "-9", str(pid)], capture_output=True)
    time.sleep(0.5)
    (volume / "neighbour").write_bytes(bytes(shutil.disk_usage(volume).free - free))
    done = [lockstep(*command, timeout=40) for _ in range(2)][-1]
    return done.returncode and f"status {done.returncode}, with {len(os.listdir(volume / 'out/_lockstep/staged'))} unsaved files: {done.said}"


if control := resumed("control", 65536):
    cannot(control)
bug(stuck) if (stuck := resumed("full", 0)) else held()
