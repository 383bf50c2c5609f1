"""The output of an ORDER BY takes each worker about two of its lives to write. It must be written in several rounds."""
from case import *

objects = start_s3()
write(TMP / "t/a.parquet", "SELECT i AS id, md5(i::VARCHAR) AS s FROM range(300000) t(i)", ", ROW_GROUP_SIZE 8192")
SELECT = "SELECT id, s, " + ", ".join(f"replace(s, '{digit}', 'x') AS s{digit}" for digit in "0123456789abcde") + " FROM t"


def query(out, text):
    done = lockstep("sql", text, "--table", f"t={TMP}/t", "--workers", 4, "--link-rate", "24mbit", "--lifetime", "6s", "--codec", "snappy", "--out", f"s3://test/{out}", timeout=130)
    done.right = done.returncode == 0 and holds(objects / out, SELECT.replace("FROM t", f"FROM '{TMP}/t/a.parquet'"))
    return done


if not (control := query("unsorted", SELECT)).right:
    cannot(f"the query fails without ORDER BY too: {control.said}")
if not (done := query("sorted", SELECT + " ORDER BY s")).right:
    bug(f"with ORDER BY, status {done.returncode} after {done.wall:.0f} s; without it the job took {control.wall:.0f} s: {done.said[-230:]}")
held()
