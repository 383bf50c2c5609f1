"""Times the planning of a Delta table of many files, and of the same files in a directory, from Python.

    python bench/delta_planning.py SCRATCH [FILES]

Each call is a new process, so it pays for its imports. A filter rules out every file by its footer, so no row is read.
"""

import json
import os
import subprocess
import sys
import time
import uuid
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable

CALL = "import sys, lockstep; lockstep.join(sys.argv[1], 'one.parquet', on='k', left_where='k < 0', out=sys.argv[2], workers=2, no_namespaces=True, progress=False)"


def make(files: int) -> None:
    rows = pa.table(dict.fromkeys("kabcdefg", range(10)))
    pq.write_table(rows, "one.parquet")
    data = Path("one.parquet").read_bytes()
    bounds = {name: dict.fromkeys(rows.column_names, n) for name, n in [("minValues", 0), ("maxValues", 9), ("nullCount", 0)]}
    alike = {"size": len(data), "modificationTime": 1, "dataChange": True, "stats": json.dumps({"numRecords": len(rows), **bounds})}
    DeltaTable.create("delta", rows.schema.append(pa.field("p", pa.int64())), partition_by=["p"])
    with open(f"delta/_delta_log/{1:020}.json", "w") as log:
        for n in range(files):
            name = f"p={n // 500}/part-{uuid.uuid4()}.parquet"
            for table in "delta", "directory":
                Path(table, name).parent.mkdir(parents=True, exist_ok=True)
                Path(table, name).write_bytes(data)
            print(json.dumps({"add": {"path": name, "partitionValues": {"p": str(n // 500)}, **alike}}), file=log)
    DeltaTable("delta").create_checkpoint()


def main() -> None:
    os.makedirs(sys.argv[1], exist_ok=True)
    os.chdir(sys.argv[1])
    if not os.path.exists("delta"):
        make(int(sys.argv[2]) if len(sys.argv) > 2 else 50_000)
    for table in "directory", "delta":
        start = time.monotonic()
        subprocess.run([sys.executable, "-c", CALL, table, f"out/{uuid.uuid4()}"], check=True)
        print(f"{table} {time.monotonic() - start:.2f} s")


if __name__ == "__main__":
    main()
