"""A query in DuckDB: THREADS SPILL OUT QUERY NAME=DIRECTORY...
Prints its seconds on the clock and on the CPUs, without Python's start."""

import pathlib
import sys
import time

import duckdb

threads, spill, out, query, *tables = sys.argv[1:]
db = duckdb.connect(config={"threads": threads, "preserve_insertion_order": "ORDER BY" in query, "temp_directory": spill})
db.execute("SET enable_progress_bar = false")
wall, cpu = time.monotonic(), time.process_time()
for name, directory in (table.split("=", 1) for table in tables):
    db.read_parquet(f"{directory}/*.parquet").create_view(name)
if "ORDER BY" in query:
    pathlib.Path(out).mkdir()
    db.sql(query).write_parquet(f"{out}/all.parquet")
else:
    db.sql(query).write_parquet(out, per_thread_output=True)
print(time.monotonic() - wall, time.process_time() - cpu)
