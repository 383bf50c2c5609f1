"""Times a join into a directory, a Delta table and an Iceberg table, alternately, and checks each table's rows with DuckDB.

build/python/bin/python bench/commits.py VARIANTS SAMPLES WORKERS [PARTITION COLUMN]    # after make install-python
"""

import contextlib
import pathlib
import subprocess
import sys
import tempfile
import time

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "python" / "tests"))

import duckdb
import lockstep
import pyarrow as pa
from lakes import Delta, Iceberg

RUNS = 3


def digest(rows: pa.RecordBatchReader) -> object:
    columns = ", ".join(f'"{name}"' for name in sorted(rows.schema.names))
    return duckdb.from_arrow(rows).aggregate(f"count(*), sum(hash({columns}))").fetchall()[0]


def main(data: str, variants: str, samples: str, workers: str, *by: str) -> None:
    command = pathlib.Path(sys.executable).with_name("lockstep")
    subprocess.run([command, "gen", "--out", data, "--variants", variants, "--samples", samples], check=True, capture_output=True)

    def join(name: str, **keywords: object) -> lockstep.Result:
        start = time.monotonic()
        result = lockstep.join(
            f"{data}/variants", f"{data}/samples", on="sample_id", workers=int(workers), progress=False, **keywords
        )
        seconds, job = time.monotonic() - start, result.report.get("wall_seconds", 0)
        print(f"{name:14} {seconds:6.2f} s, {seconds - job:5.2f} s outside the job, {len(result.files())} files", flush=True)
        return result

    for _ in range(RUNS):
        with tempfile.TemporaryDirectory() as scratch, contextlib.chdir(scratch):
            plain = join("directory", out="plain", partition_by=by or None).dataset()
            delta, iceberg = Delta().create(plain.schema, by), Iceberg().create(plain.schema, by)
            for name, table in ("Delta", delta), ("Iceberg", iceberg), ("Delta again", delta), ("Iceberg again", iceberg):
                join(name, out=table, txn="night")
            readers = (
                plain.scanner().to_reader(),
                delta.to_pyarrow_dataset().scanner().to_reader(),
                iceberg.scan().to_arrow_batch_reader(),
            )
            if len(set(map(digest, readers))) != 1:
                sys.exit("the rows differ")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        main(directory, *sys.argv[1:])
