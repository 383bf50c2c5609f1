"""The join in DuckDB: LEFT RIGHT KEYS OUT SPILL [left] [ordered] [COPY OPTION...].
With "left", it is a left join. With "ordered", the output keeps the left table's order. Prints the seconds that the join took."""

import os
import sys
import time

import duckdb

left, right, keys, out, spill, *options = sys.argv[1:]
how = options.pop(0) if options[:1] == ["left"] else "inner"
# Off, since keeping the order restricts the rival. Give it for a sorted table, whose order a lookup keeps.
ordered = options[:1] == ["ordered"]
db = duckdb.connect(config={"preserve_insertion_order": ordered, "temp_directory": spill})
db.execute("SET enable_progress_bar = false")
if ordered:
    # A hash join keeps the order of its probe side, so the sides must not be swapped.
    db.execute("SET disabled_optimizers = 'join_order,build_side_probe_side'")
    os.mkdir(out)
    out, options = f"{out}/all.parquet", options[1:]
else:
    # What DuckDB's guide advises for a large export: no order to keep, and a file for each thread.
    options.append("PER_THREAD_OUTPUT")
began = time.monotonic()
db.execute(f"""
    COPY (SELECT * FROM read_parquet('{left}/*.parquet') v {how} JOIN read_parquet('{right}/*.parquet') s USING ({keys}))
    TO '{out}' ({', '.join(['FORMAT parquet', 'COMPRESSION snappy', *options])})""")
print(time.monotonic() - began)
