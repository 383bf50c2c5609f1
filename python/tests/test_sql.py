"""Queries, from Python and from the command line."""

import json
import os
import subprocess
from pathlib import Path

import duckdb
import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake

import lockstep
from lockstep._command import EXECUTABLE

COUNTS = """SELECT chrom, cohort, count(*) AS calls, count(DISTINCT sample_id) AS carriers
FROM calls JOIN samples USING (sample_id) WHERE chrom <> 'chr0' GROUP BY ALL ORDER BY chrom DESC, cohort"""
SMALL = {"out": "out", "workers": 2, "no_namespaces": True}


@pytest.fixture
def night():
    """Returns a partitioned directory and a Delta table, and what COUNTS makes of them."""
    db = duckdb.connect()
    db.sql(
        "CREATE TABLE calls AS SELECT i AS pos, nullif(i % 121, 7) AS sample_id, 'chr' || i % 3 AS chrom FROM range(9000) t(i)"
    )
    db.sql("COPY calls TO 'calls' (FORMAT parquet, PARTITION_BY chrom)")
    write_deltalake(
        "samples", pa.table({"cohort": [f"c{i % 4}" for i in range(100)], "sample_id": range(100)}), partition_by=["cohort"]
    )
    DeltaTable("samples").delete("sample_id = 5")
    db.register("samples", DeltaTable("samples").to_pyarrow_table())
    return {"calls": "calls", "samples": DeltaTable("samples")}, db.sql(COUNTS).fetchall()


def command(*arguments):
    flags = ["--out=out", "--workers=2", "--no-namespaces"]
    return subprocess.run([EXECUTABLE, "sql", *flags, *arguments], capture_output=True, text=True, check=False)


def test_a_query_is_answered_in_order_and_the_same_call_reports_it(night):
    tables, want = night
    result = lockstep.sql(COUNTS, tables=tables, out="out", workers=3)
    assert duckdb.read_parquet(sorted(result.files())).fetchall() == want
    assert result.rows == len(want) == 8
    assert lockstep.sql(COUNTS + "\n", tables=tables, out="out", codec="auto").report["job"] == result.report["job"]
    with pytest.raises(lockstep.Refused, match="overwrite"):
        lockstep.sql(COUNTS + " LIMIT 1", tables=tables, **SMALL)


def test_the_output_can_be_partitioned(night):
    tables, want = night
    result = lockstep.sql(COUNTS.partition("ORDER")[0], tables=tables, partition_by="cohort", **SMALL)
    assert {Path(file).parent.name for file in result.files()} == {f"cohort=c{i}" for i in range(4)}
    rows = result.dataset().to_table(columns=["chrom", "cohort", "calls", "carriers"]).to_pylist()
    assert sorted(tuple(row.values()) for row in rows) == sorted(want)


def test_a_dry_run_shows_the_steps_and_writes_nothing(night):
    text = lockstep.dry_run_sql(COUNTS, tables=night[0], out="out")
    assert text.count("gives about") > 1 and "reads 6,000 rows" in text and "carriers" in text
    assert not os.path.exists("out")


@pytest.mark.parametrize(
    ("query", "column"),
    [
        ("SELECT mode(k) OVER () FROM t", 8),
        ("SELECT nope FROM t", 8),
        ("SELECT * FROM t a ASOF JOIN t b ON a.k < b.k", 19),
        ("SELECT * FROM u", 15),
    ],
)
def test_what_is_outside_the_language_is_refused_before_any_process_starts(keys, query, column):
    with pytest.raises(lockstep.Refused, match=f"line 1, column {column}:") as refusal:
        lockstep.sql(query, tables={"t": keys}, events="events", **SMALL)
    assert refusal.value.report["status"] == "refused"
    assert Path("events").read_text() == ""
    assert not os.path.exists("out")


def test_the_command_takes_globs_lists_and_a_file_from_windows(night):
    Path("list").write_text("".join(f"{path}\n" for path in Path("calls").glob("chrom=chr1/*")))
    text = "\ufeff-- both\r\nSELECT chrom, count(*) FROM a JOIN b USING (chrom, pos) GROUP BY 1;\r\n"
    Path("query.sql").write_bytes(text.encode())
    done = command("--table=a=calls/chrom=chr[12]/*.parquet", "--table=b=@list", "--file=query.sql", "--report=report")
    assert done.returncode == 0, done.stderr
    assert duckdb.sql("FROM 'out/*.parquet'").fetchall() == [("chr1", 3000)]
    assert json.loads(Path("report").read_text())["rows_out"] == 1


@pytest.mark.parametrize(
    ("arguments", "reason"),
    [
        ([], "either"),
        (["SELECT 1", "--file=query.sql"], "either"),
        (["SELECT", "k"], "in quotes"),
        (["--file=/dev/zero"], "longer than"),
        (["--file=query.sql", "--table=T=other"], "already"),
        (["--file=query.sql", "--table=calls/chrom=1"], "name"),
        (["--file=query.sql", "--report=query.sql"], "spoil"),
        (["--file=query.sql", "--table=u=@list", "--report=list"], "spoil"),
    ],
)
def test_a_mistake_on_the_command_line_is_refused(keys, arguments, reason):
    files = {Path("query.sql"): "SELECT k FROM t", Path("list"): str(keys)}
    for path, text in files.items():
        path.write_text(text)
    done = command(f"--table=t={keys}", *arguments)
    assert (done.returncode, reason in done.stderr) == (2, True), done.stderr
    assert {path: path.read_text() for path in files} == files


@pytest.mark.parametrize("value", ["'chr' || c", "c * 1.5", "l[c]"])
def test_no_expression_hides_a_column_on_which_the_files_disagree(value):
    os.mkdir("t")
    for name, c in ("a", "1"), ("b", "'X'"):
        duckdb.sql(f"COPY (SELECT {c} AS c, [7] AS l) TO 't/{name}.parquet'")
    with pytest.raises(lockstep.Refused, match=r"b\.parquet"):
        lockstep.sql(f"SELECT count(*) FROM t WHERE {value} IS NULL", tables={"t": "t"}, **SMALL)


@pytest.mark.parametrize(("inner", "wanted"), [("'text'", [1]), ("{'other': 1}", None), ("{'id': 1}", [0, 1])])
def test_an_inner_column_hides_an_outer_table_only_if_it_has_members(inner, wanted):
    db = duckdb.connect()
    for name, rows in {"samples": "FROM range(2) t(id)", "calls": f"SELECT 1 AS n, 0 AS zero, {inner} AS s"}.items():
        db.sql(f"CREATE TABLE {name} AS {rows}; COPY {name} TO '{name}.parquet'")
    query = "SELECT id FROM samples s WHERE EXISTS (SELECT 1 FROM calls WHERE n = s.id AND zero = id * 0) ORDER BY id"
    tables = {name: f"{name}.parquet" for name in ("samples", "calls")}
    if wanted is None:
        with pytest.raises(duckdb.BinderException):
            db.sql(query)
        with pytest.raises(lockstep.Refused, match="member"):
            lockstep.sql(query, tables=tables, **SMALL)
        return
    result = lockstep.sql(query, tables=tables, **SMALL)
    assert result.dataset().to_table()["id"].to_pylist() == [n for (n,) in db.sql(query).fetchall()] == wanted
