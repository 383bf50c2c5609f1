"""A nightly query with --partition-by has no rows on one night. pandas should read that as an empty table.
Its one file lies in chrom=__HIVE_DEFAULT_PARTITION__/, so pandas raises on that night, and on the folder of all nights.
"""
from _queries import *
import pandas

write(TMP / "calls.parquet", "SELECT 'chr' || i % 3 AS chrom, i AS pos FROM range(9) t(i)")


def night(number, least):
    done = ask(f"SELECT * FROM t WHERE pos >= {least}", "--partition-by", "chrom", "--out", TMP / f"all/night={number}", t=TMP / "calls.parquet")
    if done.returncode:
        cannot(done.said)


night(1, 0), night(2, 5)
if len(pandas.read_parquet(TMP / "all")) != 13:
    cannot("the two nights do not have 13 rows")
night(3, 100)
raised = []
for folder, rows in ("all/night=3", 0), ("all", 13):
    try:
        assert len(pandas.read_parquet(TMP / folder)) == rows
    except Exception as error:
        raised.append(f"{folder}: {error!r}")
if raised:
    bug("; ".join(raised))
held()
