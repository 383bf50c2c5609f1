"""A table of very many small files, under the model of AWS."""

import concurrent.futures
import contextlib
import hashlib
import json
import multiprocessing
import os
import pathlib
import re
import sys
import threading
import types
import uuid
from collections.abc import Callable, Iterator

from bench import ROOT, Bench, Data, Failure, recheck, remove
from yardsticks import times_of

FILE_ROWS, READS_A_SECOND = 50, 5500
DAYS, FLAT = "day={day}/part-{number:06d}-{uuid}.snappy.parquet", "{uuid}.parquet"
Figures = dict[str, object]


def scatter_one(source: pathlib.Path, first: int, naming: str) -> None:
    import pyarrow as pa
    import pyarrow.parquet as pq

    rows = pq.read_table(source, use_threads=False)
    source.unlink()
    for number, at in enumerate(range(0, len(rows), FILE_ROWS), first):
        sink = pa.BufferOutputStream()
        pq.write_table(rows.slice(at, FILE_ROWS), sink)
        data = sink.getvalue()
        digest = hashlib.md5(data).hexdigest()
        path = source.parent / naming.format(day=number // 500, number=number, uuid=uuid.uuid4())
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(data)
        os.setxattr(path, "user.etag", f'"{digest}"'.encode())  # where the S3 server keeps it


def scatter(table: pathlib.Path, naming: str) -> None:
    """Has pyarrow rewrite a table as small files."""
    import pyarrow.parquet as pq

    first, writes = 0, []
    with concurrent.futures.ProcessPoolExecutor(mp_context=multiprocessing.get_context("spawn")) as pool:
        for source in sorted(table.glob("*.parquet")):
            count = -(-pq.read_metadata(source).num_rows // FILE_ROWS)
            writes.append(pool.submit(scatter_one, source, first, naming))
            first += count
        for write in writes:
            write.result()


def prepare(bench: Bench, files: int, naming: str) -> None:
    data = types.SimpleNamespace(files=files, naming=naming, on="sample_id")
    remove(bench.bucket / "out")
    if bench.data == data:
        return
    tools = ROOT / "build" / "python" / "bin"
    bench.run(["make", "-C", ROOT, tools / "pytest"])
    bench.prepare(Data(files * FILE_ROWS, s3=True))
    bench.run([tools / "python", __file__, bench.url("data/variants"), naming])
    bench.data = data


@contextlib.contextmanager
def coordinators_memory(bench: Bench, figures: Figures) -> Iterator[None]:
    """Notes the most memory that a coordinator of the running command has held."""
    done = threading.Event()

    def watch() -> None:
        coordinator = None
        while not done.wait(0.2):
            for process in [coordinator] if coordinator else pathlib.Path("/proc").glob("[0-9]*"):
                with contextlib.suppress(OSError):
                    is_ours = os.getsid(int(process.name)) in [command.pid for command in list(bench.running)]
                    if is_ours and (process / "cmdline").read_bytes().startswith(b"lockstep\0coordinator"):
                        for peak in re.findall(r"VmHWM:\s+(\d+)", (process / "status").read_text()):
                            coordinator, figures["coordinator_mb"] = process, int(peak) * 1024 / 1e6

    watching = threading.Thread(target=watch)
    watching.start()
    try:
        yield
    finally:
        done.set()
        watching.join()


def many_files(files: int, naming: str, workers: int = 16, sql: bool = False) -> Callable[[Bench], Figures]:
    """Plan is the seconds until the first round opens, and floor those that the store's limit demands for a read of each file."""

    def side(bench: Bench) -> Figures:
        prepare(bench, files, naming)
        task = ["join", *bench.tables(True)]
        if sql:
            task = ["sql", "SELECT * FROM v JOIN s USING (sample_id)", "--out", bench.url("out", True),
                    "--table", "v=" + bench.url("data/variants", True), "--table", "s=" + bench.url("data/samples", True)]
        report_path, events_path = bench.dir / "report.json", bench.dir / "events.json"
        events_path.unlink(missing_ok=True)
        memory: Figures = {}
        with coordinators_memory(bench, memory):
            _, took = bench.time([bench.timed, *task, "--workers", workers, "--cloud", "aws", "--report", report_path, "--events", events_path,
                                  *recheck(bench.timed), *bench.options.flags.split()])
        if not memory:
            raise Failure("no coordinator was seen")
        log = sum(path.stat().st_size for path in (bench.bucket / "out" / "_lockstep").rglob("*") if path.is_file())
        bench.verify("--rows-only")
        report = json.loads(report_path.read_text())
        events = [json.loads(line) for line in events_path.read_text().splitlines()]
        planning = min(times_of(events, "opened")) - min(times_of(events, events[0]["event"]))
        return {"seed": bench.seed, "job": report["wall_seconds"], "plan": planning.total_seconds(), "floor": files / bench.options.shrink / READS_A_SECOND,
                **memory, "launched": report["invocations"], "reads": report["store_reads"], "log_mb": log / 1e6,
                "rounds": "/".join(f"{r['saved'] - r['opened']:.1f}" for r in report["rounds"]), **took}

    return side


if __name__ == "__main__":
    scatter(pathlib.Path(sys.argv[1]), sys.argv[2])
