"""After two saved rounds of output the store loses the recuts, which are only a faster copy of an input.
The job should go on from its saved rounds. It rolls back to round 1, and writes all of its output again.
"""
from case import *
from _rounds import Job

root = start_s3()
write(root / "left/0.parquet", "SELECT i AS id, i % 1000 AS k, md5(i::VARCHAR) || md5((-i)::VARCHAR) AS digest FROM range(700000) t(i)", ", ROW_GROUP_SIZE 700000")
import pyarrow.parquet as pq
pq.write_table(pq.read_table(root / "left/0.parquet"), root / "left/0.parquet", row_group_size=700000)  # in small pages
write(root / "right/0.parquet", "SELECT i AS k, i * 2 AS w FROM range(1000) t(i)")
for name in "out", "control":
    job = Job("join", "--left", "s3://test/left", "--right", "s3://test/right", "--on", "k", "--out", f"s3://test/{name}", "--workers", 2, "--memory", "256MiB", "--link-rate", "40mbit", "--lifetime", "10s", "--rounds", 4, name=name)
    first = job.until("sealed", seconds=120)[0]["round"]
    job.until("saved", seconds=60, round=first + 1)
    recuts = list((root / name).glob("_lockstep/*/state/*/1.*"))
    for path in recuts if name == "out" else ():
        path.unlink()
    if job.wait(120) != 0 or not holds(root / name, f"FROM '{root}/left/0.parquet' l JOIN '{root}/right/0.parquet' r USING (k)"):
        (cannot if name == "control" else bug)(job.said())
    if name == "out":
        lost = job
    if not recuts or job.report()["rounds"][0]["label"] != "recut" or name == "control" and job.events("rolled_back"):
        cannot(f"no recut round, or the control went back: {job.report()['rounds']}")
bug(f"back to round {lost.events('rolled_back')[0]['round']}; rounds saved: {[e['round'] for e in lost.events('saved')]}") if lost.events("rolled_back") else held()
