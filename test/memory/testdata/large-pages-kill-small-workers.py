"""Tables have pages of tens of megabytes that must be expanded whole, and the smaller one nearly fills the workers. No worker may be killed."""
import duckdb
import pyarrow.parquet as pq
from case import *

duckdb.sql("SET threads = 1")
for name, query in {
    "dictionary": "SELECT i lid, hash(i) % 1000000 k, if(i % 1000 = 7, repeat(md5(i::VARCHAR), 15000), NULL) a FROM range(300000) t(i)",
    "large": "SELECT i rid, i::UBIGINT k, repeat(md5(i::VARCHAR), 6) b FROM range(1000000) t(i)",
    "small": "SELECT i sid, i::UBIGINT k, repeat(md5(i::VARCHAR), 3) c FROM range(270000) t(i)",
}.items():
    duckdb.sql(f"COPY ({query}) TO '{TMP}/{name}.parquet' (compression zstd)")
for name, options in {"version2": {"data_page_version": "2.0"}, "checksums": {"write_page_checksum": True}}.items():
    pq.write_table(pq.read_table(TMP / "large.parquet"), TMP / f"{name}.parquet", use_dictionary=False, compression="zstd",
                   data_page_size=22 << 20, max_rows_per_page=10**7, **options)
for left, right, workers, memory in [("dictionary", "large", 5, "192MiB"), ("version2", "small", 2, "128MiB"), ("checksums", "small", 2, "128MiB")]:
    done = lockstep("join", "--left", TMP / f"{left}.parquet", "--right", TMP / f"{right}.parquet", "--on", "k", "--out", TMP / left,
                    "--workers", workers, "--memory", memory, timeout=60)
    if "for using more than" in done.stderr or not holds(TMP / left, f"FROM '{TMP}/{left}.parquet' JOIN '{TMP}/{right}.parquet' USING (k)"):
        bug(f"{left}: {done.stderr.count('lab: killed')} kills, and status {done.returncode}: {done.said}")
held()
