"""Wide tables as common writers make them by default, against the same rows in small row groups."""

import hashlib
import json
import os
import pathlib
import random
import sys
import tempfile
import types
from collections.abc import Callable

from bench import Bench, recheck, remove, size_of

WRITERS, COLUMNS, MEMORIES = ("pyarrow", "duckdb", "polars", "spark"), (10, 100, 500), ("256MiB", "1GiB", "8GiB")
# A table has so many values, in about 500 MB. The control's row groups have about 8 MB.
VALUES, SMALL_GROUP_VALUES, KEYS, WORKERS = 100_000_000, 1_600_000, 1000, 4
# The most that a join should read, in times the table, and take, in times the control.
AIM = 1.5
# The columns take these in turn: numbers and strings that seldom repeat, that often do, and that fill a dictionary slowly.
KINDS = ("({h} % 1000000000)::BIGINT", "hex({h})[:12]", "({h} % 1000003) / 7", "'kind ' || {h} % 20", "({h} % 50000)::INT")
Figures = dict[str, object]


def write(writer: str, rows: pathlib.Path, out: pathlib.Path) -> None:
    """Copies a Parquet file into a directory, with a writer's defaults."""
    file = out / "0.parquet"
    if writer == "spark":
        from pyspark.sql import SparkSession

        settings = {"spark.ui.enabled": "false", "spark.driver.memory": "4g", "spark.driver.host": "127.0.0.1"}
        session = SparkSession.builder.master("local[1]").config(map=settings).getOrCreate()
        session.read.parquet(str(rows)).coalesce(1).write.parquet(str(out))
        return
    out.mkdir()
    if writer == "duckdb":
        import duckdb

        duckdb.execute(f"COPY (FROM '{rows}') TO '{file}'")
    elif writer == "polars":
        import polars as pl

        pl.read_parquet(rows).write_parquet(file)
    else:
        import pyarrow.parquet as pq

        pq.write_table(pq.read_table(rows), file)


def make(data: pathlib.Path, writer: str, columns: int, rows: int, seed: int) -> None:
    """Writes the tables default, control and samples. The control is in the writer's codec."""
    import duckdb
    import pyarrow.parquet as pq

    values = ", ".join(KINDS[i % len(KINDS)].format(h=f"hash(i * {columns} + {i} + {seed})") + f" AS c{i}" for i in range(columns - 1))
    for name in ("control", "samples"):
        (data / name).mkdir(parents=True)
    duckdb.execute(f"COPY (SELECT i AS k, md5(i::VARCHAR) AS name FROM range({KEYS}) t(i)) TO '{data}/samples/0.parquet'")
    with tempfile.TemporaryDirectory(dir=data) as scratch:
        source = pathlib.Path(scratch) / "rows.parquet"
        duckdb.execute(f"COPY (SELECT (hash(-i) % {KEYS})::BIGINT AS k, {values} FROM range({rows}) t(i)) TO '{source}'")
        write(writer, source, data / "default")
        pq.write_table(pq.read_table(source), data / "control" / "0.parquet", row_group_size=SMALL_GROUP_VALUES // columns,
                       compression="zstd" if writer == "polars" else "snappy")
    for path in data.glob("*/*.parquet"):  # Without an ETag, which the S3 server keeps there, each read would take a second one.
        os.setxattr(path, "user.etag", f'"{hashlib.md5(path.read_bytes()).hexdigest()}"'.encode())


def prepare(bench: Bench, writer: str, columns: int) -> None:
    data = types.SimpleNamespace(writer=writer, columns=columns)
    if bench.data == data:
        return
    remove(bench.bucket / "data")
    bench.data, bench.seed = None, random.randrange(10**6)
    bench.run([bench.python, __file__, bench.bucket / "data", writer, columns, int(VALUES / columns / bench.options.shrink), bench.seed])
    bench.data = data


def join(bench: Bench, table: str, memory: str) -> dict[str, float]:
    """Joins one of the tables, verifies the output, and returns the report."""

    def tables(s3: bool) -> list[str]:
        return ["--left", bench.url(f"data/{table}", s3), "--right", bench.url("data/samples", s3), "--on", "k", "--out", bench.url("out", s3)]

    remove(bench.bucket / "out")
    report = bench.dir / "report.json"
    bench.run([bench.timed, "join", *tables(True), "--workers", WORKERS, "--memory", memory, "--cloud", "aws", "--report", report,
               *recheck(bench.timed), *bench.options.flags.split()])
    bench.run([bench.lockstep, "verify", *tables(False)])
    figures: dict[str, float] = json.loads(report.read_text())
    return figures


def wide(writer: str, columns: int, memory: str) -> Callable[[Bench], Figures]:
    def side(bench: Bench) -> Figures:
        prepare(bench, writer, columns)
        control, default = join(bench, "control", memory), join(bench, "default", memory)
        size = size_of(bench.bucket / "data" / "default")
        read, slower = default["store_bytes_read"] / size, default["wall_seconds"] / control["wall_seconds"]
        misses = [name for name, ratio in (("bytes", read), ("time", slower)) if ratio > AIM]
        return {"seed": bench.seed, "table_mb": size / 1e6, "job": default["wall_seconds"], "control": control["wall_seconds"], "slower": slower,
                "read": read, "reads": default["store_reads"], "worker_cpu": default["worker_cpu_seconds"], "launched": default["invocations"],
                "misses": ",".join(misses) or "none"}

    return side


SIDES = {f"{writer}-{columns}-{memory}": wide(writer, columns, memory) for writer in WRITERS for columns in COLUMNS for memory in MEMORIES}

if __name__ == "__main__":
    make(pathlib.Path(sys.argv[1]), sys.argv[2], *map(int, sys.argv[3:]))
