"""What a whole Linux machine does while a job runs on it."""

import contextlib
import os
import pathlib
import threading
import time
from collections.abc import Iterator

PROC, TICKS = pathlib.Path("/proc"), os.sysconf("SC_CLK_TCK")
PROGRAMS = {"lockstep": "workers", "exe": "workers", "weed": "store"}  # by how a process's name begins
INTERVAL = 1


def lines(name: str) -> list[list[str]]:
    """A kernel may lack some files, and a process may end."""
    try:
        return [line.split() for line in (PROC / name).read_text().splitlines()]
    except OSError:
        return []


def sample(processes: dict[tuple[str, str], float]) -> dict[str, float]:
    """Seconds and bytes so far. processes remembers the CPU seconds of those that have ended."""
    for pid in filter(str.isdigit, os.listdir(PROC)):
        for fields in lines(f"{pid}/stat"):
            for name, part in PROGRAMS.items():
                if fields[1].startswith(f"({name}"):
                    processes[part, pid] = (int(fields[13]) + int(fields[14])) / TICKS
    cpu = [int(ticks) / TICKS for ticks in lines("stat")[0][1:9]]
    devices = [fields for fields in lines("net/dev")[2:] if (pathlib.Path("/sys/class/net") / fields[0].rstrip(":") / "device").exists()]
    return {"all": sum(cpu), "idle": cpu[3], "iowait": cpu[4], "stolen": cpu[7],
            **{part: sum(seconds for (of, _), seconds in processes.items() if of == part) for part in PROGRAMS.values()},
            "short_of_cores": sum(int(fields[-1].removeprefix("total=")) for fields in lines("pressure/cpu")[:1]) / 1e6,
            "disk": max((int(fields[12]) for fields in lines("diskstats")), default=0) / 1e3,
            "sent": sum(int(fields[9]) for fields in devices)}


@contextlib.contextmanager
def watching() -> Iterator[list[dict[str, float]]]:
    """Gives a list that grows by a sample every INTERVAL."""
    samples, processes, done, began = [], {}, threading.Event(), time.monotonic()

    def watch() -> None:
        while not done.wait(max(began + len(samples) * INTERVAL - time.monotonic(), 0)):
            samples.append({name: round(value, 2) for name, value in (sample(processes) | {"at": time.monotonic() - began}).items()})

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        yield samples
    finally:
        done.set()
        watcher.join()
