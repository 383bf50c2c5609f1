"""Whatever reads a list with deleted rows gives what DuckDB does on the rows that are left."""

import pathlib
import random

import duckdb
import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet as pq
import pytest

import lockstep
from lockstep._formats import _deleted_rows

GROUP, GROUPS = 5000, 8
# The part of each row group that is deleted, by file.
SHARES = [[0.3, 0, 1, 1, 0.999, 0, 0.001, 1], [1] * GROUPS, None, [1, 0.5, 0, 0, 0.1, 1, 0, 0]]
FLAGS = {"workers": 3, "no_namespaces": True, "overwrite": True, "out": "out"}


@pytest.fixture(params=["directory", "s3"])
def live(request, start_s3):
    """Writes the list @t, and returns its rows."""
    root, files = str(pathlib.Path.cwd()), None
    if request.param == "s3":
        root, files = "s3://test", pyarrow.fs.S3FileSystem(endpoint_override=start_s3())
    draw, lines, left = random.Random(1), [], []
    for n, shares in enumerate(SHARES):
        ids = range(n * GROUP * GROUPS, (n + 1) * GROUP * GROUPS)
        kept = pa.array([draw.random() >= share for share in shares or [0] * GROUPS for _ in range(GROUP)])
        # Only deleted rows have the key -1.
        k = [i // 2 if is_kept else -1 for i, is_kept in zip(ids, kept.to_pylist(), strict=True)]
        rows = pa.table({"id": ids, "k": k, "gene": [f"g{i % 7}" for i in ids], "calls": [[i] * (i % 3) or None for i in ids]})
        pq.write_table(rows, f"{root.removeprefix('s3://')}/{n}.parquet", row_group_size=GROUP, filesystem=files)
        lines.append(f"{root}/{n}.parquet" + (f"\t{_deleted_rows.all_but(kept)}" if shares else ""))
        left.append(rows.filter(kept))
    pathlib.Path("t").write_text("\n".join(lines))
    return pa.concat_tables(left)


def check(result, query, t):
    got, wanted = result.dataset().to_table(), duckdb.sql(query).fetchall()
    assert sorted(zip(*got.to_pydict().values(), strict=True), key=repr) == sorted(wanted, key=repr)


@pytest.mark.parametrize("plan", ["shuffle", "lookup"])
def test_both_sides_of_a_join(live, plan):
    join = {"on": "k", "how": "full", "left_where": "id < 3000 OR id > 21000"}
    result = lockstep.join("@t", "@t", plan=plan, rounds=3, **join, **FLAGS)
    check(result, f"FROM (FROM t WHERE {join['left_where']}) FULL JOIN t u USING (k)", live)
    lockstep.verify("@t", "@t", out="out", **join)
    pathlib.Path("all").write_text("\n".join(line.split("\t")[0] for line in pathlib.Path("t").read_text().splitlines()))
    with pytest.raises(lockstep.Wrong):
        lockstep.verify("@t", "@all", out="out", **join)


def test_guards_do_not_count_deleted_rows(live):
    pq.write_table(pa.table({"k": [-1]}), "dead.parquet")
    assert lockstep.join("dead.parquet", "@t", on="k", how="left", expect="many-to-one", max_rows=1, **FLAGS).rows == 1
    pq.write_table(live.select(["id"]), "live.parquet")
    assert lockstep.join("@t", "live.parquet", on="id", min_matched="100%", **FLAGS).rows == len(live)


def test_queries(live):
    for query in [
        "SELECT count(*) FROM t",
        "SELECT min(k), max(id), count(calls) FROM t WHERE id < 80000",
        "SELECT * FROM t ORDER BY id LIMIT 9000",
        "SELECT gene, count(*) FROM t WHERE k < 0 OR k > 11000 GROUP BY gene",
    ]:
        check(lockstep.sql(query, tables={"t": "@t"}, **FLAGS), query, live)
    assert lockstep.sql("SELECT * FROM t LIMIT 10000", tables={"t": "@t"}, **FLAGS).rows == 10000


def test_a_program(live):
    step = "def step(r):\n    r.write(pa.Table.from_batches(list(r.read('@t', where='id > 7000'))))\n"
    pathlib.Path("program.py").write_text("# lockstep-input: @t\nimport pyarrow as pa\n" + step)
    check(lockstep.run("program.py", **FLAGS), "FROM t WHERE id > 7000", live)


@pytest.mark.parametrize(
    "line",
    [
        "keys.parquet\t#deleted=",
        "keys.parquet\t#deleted=1,2",
        f"keys.parquet\t{_deleted_rows.at([pa.array([100])], 101, '')}",
        f"keys.parquet\t{_deleted_rows.at([pa.array([10**8])], 10**9, '')}",
        f"keys.parquet\t{_deleted_rows.at([pa.array([1])], 2, '')[:-4]}",
        f"keys.parquet\t{_deleted_rows.at([pa.array([1])], 2, '')}\tsite=a",
        f"*.parquet\t{_deleted_rows.at([pa.array([1])], 2, '')}",
    ],
    ids=["empty", "numbers", "just past the end", "far past the end", "cut short", "not last", "glob"],
)
def test_a_bitmap_that_does_not_fit_is_refused(keys, line):
    pathlib.Path("t").write_text(line)
    with pytest.raises(lockstep.Refused, match="#deleted"):
        lockstep.join("@t", keys, on="k", **FLAGS)
    lockstep.join(keys, keys, on="k", **FLAGS)
    with pytest.raises(lockstep.Error, match="deleted rows"):
        lockstep.verify("@t", keys, on="k", out="out")
