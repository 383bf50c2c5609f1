"""The join in Polars' streaming engine: LEFT RIGHT KEYS OUT SPILL [ordered].
With "ordered", the output keeps the left table's order. Prints the seconds that the join took."""

import os
import sys
import time

import polars

left, right, keys, out, _, *options = sys.argv[1:]
# Off by default: see duckdb_join.py.
ordered = "ordered" in options
os.mkdir(out)
began = time.monotonic()
joined = polars.scan_parquet(f"{left}/*.parquet").join(
    polars.scan_parquet(f"{right}/*.parquet"), on=keys.split(","), maintain_order="left" if ordered else "none")
joined.sink_parquet(f"{out}/all.parquet", compression="snappy", maintain_order=ordered, engine="streaming")
print(time.monotonic() - began)
