"""A query without an output: its rows are printed, or returned."""

import datetime
import json
import os
import pty
import re
import signal
import subprocess
import sys
import termios
import time
import unicodedata
import uuid
from decimal import Decimal
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.dataset
import pyarrow.parquet as pq
import pytest
from pyarrow.fs import FileSelector

import lockstep
from lockstep._command import EXECUTABLE
from lockstep._store import _files

WORDS = ["", None, "NULL", "\\N", "a\tb", "a\nb\r\n", 'a,"b"', "\x1b[2J\x9b\u202e\x00", "\\", "漢字", " a "]
ODD = pa.table(
    {
        "k": range(len(WORDS)),
        "the\tword\x1b": WORDS,
        "f": [0.1, 1e300, None, float("inf"), 5e-324, 1 / 3, -0.0, 1e15, 1e16, 2.5, 3.0],
        "d": pa.array([Decimal("-0.05"), None, *[Decimal("0.99")] * 9], pa.decimal128(2, 2)),
        "b": [b"", b"\xff\\x00\t", None, *[b"a"] * 8],
        "t": [datetime.datetime(2027, 1, 2, 3, 4, 5, 6), None, *[datetime.datetime(1, 1, 1)] * 9],
    }
)
ALL = "SELECT * FROM t ORDER BY k"


@pytest.fixture(autouse=True)
def temporary(tmp_path, monkeypatch):
    (tmp_path / "tmp").mkdir()
    monkeypatch.setenv("TMPDIR", str(tmp_path / "tmp"))
    monkeypatch.setenv("LOCKSTEP_NO_NAMESPACES", "true")
    pq.write_table(ODD, "t.parquet")
    return tmp_path / "tmp"


def command(query, *flags):
    return [EXECUTABLE, "sql", "--table", "t=t.parquet", query, *flags]


def printed(query, *flags):
    return subprocess.run(command(query, *flags), stdout=subprocess.PIPE, check=True).stdout.decode()


def on_a_terminal(query, *flags, columns=200):
    ours, theirs = pty.openpty()
    termios.tcsetwinsize(theirs, (24, columns))
    with subprocess.Popen(command(query, *flags), stdout=theirs) as process, open(ours, "rb", buffering=0) as terminal:
        os.close(theirs)
        text = b""
        try:
            while data := terminal.read(1 << 16):
                text += data
        except OSError:  # is how a terminal ends
            pass
    assert process.returncode == 0
    return text.decode().split("\r\n")[:-1]


def as_duckdb_spells():
    return duckdb.sql("SELECT COLUMNS(*)::VARCHAR FROM 't.parquet' t ORDER BY t.k").fetchall()


def test_a_pipe_gets_tsv_from_which_every_value_can_be_restored(temporary):
    def restore(cell):
        return None if cell == "\\N" else re.sub(r"\\(.)", lambda m: {"t": "\t", "n": "\n", "r": "\r", "\\": "\\"}[m[1]], cell)

    header, *rows = (tuple(map(restore, line.split("\t"))) for line in printed(ALL).split("\n")[:-1])
    assert list(header) == ODD.column_names
    assert rows == as_duckdb_spells()
    assert not list(temporary.iterdir())


def test_csv_tells_null_from_the_empty_string():
    Path("rows.csv").write_bytes(printed(ALL, "--format", "csv").encode())
    read = duckdb.sql("FROM read_csv('rows.csv', header = true, all_varchar = true, allow_quoted_nulls = false, delim = ',')")
    assert read.columns == ODD.column_names
    assert read.fetchall() == as_duckdb_spells()


def test_json_lines_are_strict_json_with_nested_values():
    nested = pa.array([{"l": [1, None], "m": [(1, "x")]}, None, {"l": [], "m": None}] + [{}] * 8, NESTED)
    pq.write_table(ODD.append_column("s", nested), "t.parquet")
    rows = [
        json.loads(line, parse_float=Decimal, parse_constant=pytest.fail)
        for line in printed(ALL, "--format", "jsonl").split("\n")[:-1]
    ]
    assert [row["the\tword\x1b"] for row in rows] == WORDS
    assert [row["d"] for row in rows] == ODD["d"].to_pylist()
    assert [None if row["f"] is None else float(row["f"]) for row in rows] == ODD["f"].to_pylist()
    assert [row["s"] for row in rows[:3]] == [{"l": [1, None], "m": [{"key": 1, "value": "x"}]}, None, {"l": [], "m": None}]
    assert printed("SELECT s FROM t WHERE k = 2") == 's\n{"l":[],"m":null}\n'


NESTED = pa.struct({"l": pa.list_(pa.int64()), "m": pa.map_(pa.int32(), pa.string())})


def test_text_that_json_cannot_hold_fails_and_is_not_changed():
    pq.write_table(pa.table({"k": pa.array([b"\xff"]).view(pa.string())}), "t.parquet")
    done = subprocess.run(command("SELECT k FROM t", "--format", "jsonl"), capture_output=True, text=True)
    assert (done.returncode, done.stdout) == (1, "")
    assert 'column "k"' in done.stderr


def test_many_rows_from_many_workers_are_all_printed_in_order():
    pq.write_table(pa.table({"k": [i * 7919 % 300_000 for i in range(300_000)]}), "t.parquet", row_group_size=10_000)
    assert printed(ALL, "--workers", "4").split() == ["k", *map(str, range(300_000))]
    assert printed(ALL, "--format", "table").split()[3:] == [*map(str, range(300_000)), "300,000", "rows"]
    lines = on_a_terminal(ALL)
    assert [line.strip() for line in lines[3:]] == [*map(str, range(40)), "300,000 rows (40 shown)"]
    assert printed("SELECT k FROM t WHERE k < 0") == "k\n"


@pytest.mark.parametrize("form", ["auto", "csv", "tsv", "jsonl"])
def test_no_control_character_reaches_a_terminal(form):
    lines = on_a_terminal(ALL, "--format", form)
    assert len(lines) == len(WORDS) + {"auto": 4, "jsonl": 0}.get(form, 1)
    for line in lines:
        assert line.replace("\t", " ").isprintable()
        assert line.count("\t") == (5 if form == "tsv" else 0)


def test_a_table_fits_its_terminal_and_cuts_no_number():
    *lines, size = on_a_terminal("SELECT repeat('漢', 50) AS a, 9223372036854775807 AS b, 1 AS c, 2 AS d", columns=45)
    assert max(sum(1 + (unicodedata.east_asian_width(c) == "W") for c in line) for line in lines) <= 45
    assert lines[3].split() == ["漢" * 7 + "…", "9223372036854775807", "1"]
    assert size == "1 row, 4 columns (3 shown)"


def test_describe_is_duckdbs():
    pq.write_table(ODD.append_column("it's", pa.nulls(len(WORDS), pa.struct({"a b": NESTED}))), "t.parquet")
    db = duckdb.connect()
    db.sql("CREATE VIEW t AS FROM 't.parquet'")
    for query in "DESCRIBE t;", "describe SELECT k + 1, count(*) AS n FROM t GROUP BY ALL":
        assert lockstep.sql(query, tables={"t": "t.parquet"}).arrow().to_pylist() == db.sql(query).to_arrow_table().to_pylist()


def test_rows_that_are_lost_fail_the_command_unless_the_reader_has_gone(temporary):
    pq.write_table(pa.table({"k": range(300_000)}), "t.parquet")
    with subprocess.Popen(command(ALL), stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"k\n"
        process.stdout.close()
    assert process.returncode == 0
    with open("/dev/full", "w") as full:
        assert subprocess.run(command(ALL), stdout=full).returncode == 1
    assert not list(temporary.iterdir())


@pytest.mark.parametrize(
    "flags, cause",
    [(["--launcher", "env"], "--scratch"), (["--partition-by", "k"], "--out"), (["--out", "o", "--format", "csv"], "Parquet")],
)
def test_flags_that_do_not_fit_are_refused(flags, cause):
    done = subprocess.run(command(ALL, *flags), capture_output=True, text=True)
    assert (done.returncode, done.stdout) == (2, "")
    assert cause in done.stderr


@pytest.mark.parametrize("scratch", [None, "s3://test/scratch"])
def test_the_next_query_removes_what_a_killed_one_left_and_nothing_of_a_live_one(scratch, temporary, start_s3):
    pq.write_table(pa.table({"k": range(300_000)}), "t.parquet")
    flags = ["--scratch", scratch] if scratch and start_s3() else []
    filesystem, root = _files.locate(scratch or str(temporary))

    def places():
        files = filesystem.get_file_info(FileSelector(root, recursive=True, allow_not_found=True))
        return {re.search("_lockstep-answer[^/]*", f.path)[0] for f in files if f.is_file and "_lockstep-answer" in f.path}

    with subprocess.Popen(command(ALL, *flags), stdout=subprocess.PIPE) as waiting:
        assert waiting.stdout.readline() == b"k\n"
        live = places()
        assert len(live) == 1
        assert printed("SELECT 1 AS one", *flags) == "one\n1\n"
        assert places() == live
        waiting.kill()
    assert printed("SELECT 1 AS one", *flags) == "one\n1\n"
    assert not places()


def test_a_result_that_is_removed_while_it_is_printed_fails_the_command(temporary):
    pq.write_table(pa.table({"k": range(1_000_000)}), "t.parquet", row_group_size=10_000)
    with subprocess.Popen(command("SELECT k FROM t", "--workers", "4"), stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"k\n"
        max(temporary.glob("*/*.parquet")).unlink()
        assert len(process.stdout.readlines()) < 1_000_000
    assert process.returncode == 1


def test_other_users_cannot_read_a_result(temporary):
    pq.write_table(pa.table({"k": range(300_000)}), "t.parquet")
    with subprocess.Popen(command(ALL), stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        assert [place.stat().st_mode & 0o777 for place in temporary.glob("_lockstep-answer-*")] == [0o700]
        process.stdout.read()


def test_skipped_files_are_told_of_beside_the_rows():
    Path("t").mkdir()
    Path("t.parquet").rename("t/a.parquet")
    query = [EXECUTABLE, "sql", "--table", "t=t", "SELECT count(*) AS n FROM t"]
    assert "read" not in subprocess.run(query, capture_output=True, text=True).stderr
    pq.write_table(ODD, "t/_b.parquet")
    done = subprocess.run(query, capture_output=True, text=True)
    assert done.stdout == f"n\n{len(WORDS)}\n"
    assert "_b.parquet" in done.stderr


@pytest.mark.parametrize("scratch", [None, "s3://test/scratch"])
def test_python_gets_the_rows_of_tables_in_memory_too(scratch, temporary, start_s3):
    if scratch:
        start_s3()
    answer = lockstep.sql(ALL, tables={"t": ODD}, scratch=scratch)
    assert (answer.rows, answer.arrow().to_pylist()) == (len(WORDS), ODD.to_pylist())
    assert answer.pl()["the\tword\x1b"].to_list() == WORDS
    assert lockstep.sql("SELECT count(*) AS n FROM a", tables={"a": answer}).df()["n"].tolist() == [len(WORDS)]
    assert not list(temporary.glob("_lockstep*"))


def test_a_frame_keeps_large_integers_beside_nulls():
    frame = lockstep.sql("SELECT * FROM (VALUES (9223372036854775807), (NULL)) t(n) ORDER BY n").df()
    assert (str(frame["n"].dtype), frame["n"][0], frame["n"].isna().tolist()) == ("Int64", 2**63 - 1, [False, True])


def test_a_notebook_shows_values_as_text():
    answer = lockstep.sql('SELECT w AS "<b>" FROM t', tables={"t": pa.table({"w": ["<script>\x1b"] * 41})})
    page = answer._repr_html_()
    assert (page.count("<td>&lt;script&gt;\\x1b</td>"), "<b>" in page, "41 rows (40 shown)" in page) == (40, False, True)
    assert repr(answer).split("\n")[3:] == ["<script>\\x1b"] * 40 + ["41 rows (40 shown)"]


def test_python_is_refused_as_the_command_is(temporary):
    with pytest.raises(lockstep.Refused, match="scratch"):
        lockstep.sql("SELECT 1", launcher="env")
    with pytest.raises(lockstep.Refused, match="nothing"):
        lockstep.sql("SELECT nothing")
    assert "Dry run" in lockstep.dry_run_sql("SELECT 1")
    assert not list(temporary.glob("_lockstep*"))


def test_a_killed_python_leaves_nothing(temporary):
    program = (
        "import os, lockstep._command as c\nwith c.temporary_location([], OSError) as url: print(url, flush=True); os.read(0, 1)"
    )
    with subprocess.Popen([sys.executable, "-c", program], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as python:
        place = Path(python.stdout.readline().strip())
        assert place.is_dir()
        python.send_signal(signal.SIGKILL)
    for _ in range(6000):
        if not place.exists():
            return
        time.sleep(0.01)
    pytest.fail(f"{place} is left")


@pytest.mark.parametrize("others", ["", ", INTERVAL 3 DAY AS i", ", 1::VARIANT AS v", ", '12:00:00+00'::TIMETZ AS z"])
def test_an_answer_has_its_types_as_the_next_calls_table(others):
    key = "6f1e2d3c-4b5a-4697-8877-665544332211"
    duckdb.sql(f"COPY (SELECT '{key}'::UUID AS id, [id] AS ids, '{{}}'::JSON AS j {others}) TO 't.parquet'")
    answer = lockstep.sql("FROM t", tables={"t": "t.parquet"})
    again = lockstep.sql(f"FROM a WHERE id = '{key}'", tables={"a": answer}, out="again")
    described = [duckdb.sql(f"FROM '{file}'").types for file in ("t.parquet", *again.files())]
    assert (again.rows, described[1]) == (1, described[0])
    assert (answer.df()["id"][0], list(answer.df()["ids"][0]), answer.pl()["id"][0]) == (key, [key], key)
    for table in again.dataset(), answer.arrow(), pyarrow.dataset.dataset("t.parquet"):
        assert lockstep.sql(f"SELECT j FROM a WHERE id = '{key}'", tables={"a": table}).rows == 1


def test_an_answer_may_have_a_name_that_a_dataset_reserves():
    table = pa.table({"__filename": ["a"], "__fragment_index": [7]})
    assert lockstep.sql("FROM t", tables={"t": table}).arrow().to_pylist() == table.to_pylist()


def test_a_frame_spells_uuids_beside_nulls():
    ids = [None, uuid.UUID(int=7), uuid.UUID(int=2**128 - 1)]
    answer = lockstep.sql("FROM t", tables={"t": pa.table({"id": pa.array([one and one.bytes for one in ids], pa.uuid())})})
    assert answer.pl()["id"].to_list() == [one and str(one) for one in ids]
