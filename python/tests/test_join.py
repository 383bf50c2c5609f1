"""The calls, their exceptions, progress and Ctrl-C."""

import importlib.metadata
import json
import os
import pathlib
import pty
import re
import select
import signal
import subprocess
import sys
import termios
import time
import types

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake

import lockstep
from lockstep._store import _urls

SMALL = {"on": "k", "out": "out", "workers": 2}


@pytest.fixture
def slow():
    """Writes wide.parquet, and returns flags with which a megabyte of it crosses each way, at whatever link_rate allows."""
    pq.write_table(
        pa.table({"k": [i % 100 for i in range(4000)], "noise": [os.urandom(1000) for _ in range(4000)]}), "wide.parquet"
    )
    return SMALL | {"plan": "shuffle"}


def test_five_lines_annotate_partitioned_variants_from_a_delta_table():
    duckdb.sql("""COPY (SELECT i AS pos, nullif(i % 120, 7) AS sample_id, 'chr' || i % 3 AS chrom FROM range(10000) t(i))
                  TO 'variants' (FORMAT parquet, PARTITION_BY chrom)""")
    table = pa.table({"batch": [str(i % 4) for i in range(100)], "sample_id": range(100), "age": range(100, 200)})
    write_deltalake("samples", table, partition_by=["batch"])
    DeltaTable("samples").delete("sample_id = 5")

    five_lines = """import duckdb, lockstep
from deltalake import DeltaTable
samples = DeltaTable("samples")
result = lockstep.join("variants", samples, on="sample_id", out="annotated", how="left")
print(result.rows, duckdb.sql("SELECT count(*) FROM 'annotated/*.parquet'").fetchall()[0][0])"""
    assert subprocess.check_output([sys.executable, "-c", five_lines], text=True) == "10000 10000\n"

    want = duckdb.sql(
        """FROM 'variants/*/*.parquet' LEFT JOIN (FROM "table" WHERE sample_id != 5) USING (sample_id) ORDER BY pos"""
    )
    got = duckdb.sql("FROM 'annotated/*.parquet' ORDER BY pos")
    assert (got.columns, got.types, got.fetchall()) == (want.columns, want.types, want.fetchall())


@pytest.mark.parametrize("any_order", [False, True])
def test_any_order_puts_equal_keys_together_and_the_default_keeps_the_order(any_order):
    keys = [pow(3, row, 101) for row in range(20_000)]
    pq.write_table(pa.table({"k": keys}), "left.parquet")
    pq.write_table(pa.table({"k": range(101), "twice": range(0, 202, 2)}), "right.parquet")
    result = lockstep.join("left.parquet", "right.parquet", plan="lookup", any_order=any_order, **SMALL)
    got = result.dataset().to_table().to_pydict()
    assert sorted(zip(got["k"], got["twice"], strict=True)) == sorted((k, 2 * k) for k in keys)
    changes = sum(a != b for a, b in zip(got["k"][:-1], got["k"][1:], strict=True))
    assert changes < 1000 if any_order else got["k"] == keys


@pytest.mark.parametrize("plain", [False, True])
def test_plain_encoding_leaves_out_dictionaries_and_delta_coding(plain):
    pq.write_table(pa.table({"k": range(10_000), "few": ["a"] * 10_000}), "rising.parquet")
    result = lockstep.join("rising.parquet", "rising.parquet", plain_encoding=plain, **SMALL)
    group = pq.read_metadata(result.files()[0]).row_group(0)
    others = {*group.column(0).encodings, *group.column(1).encodings} - {"PLAIN", "RLE"}
    assert others == (set() if plain else {"DELTA_BINARY_PACKED", "RLE_DICTIONARY"})


def test_the_command_is_installed_with_the_package_s_version():
    command = pathlib.Path(sys.executable).with_name("lockstep")
    assert subprocess.check_output([command, "--version"], text=True).split()[2] == importlib.metadata.version("lockstep")


def test_a_report_may_be_named_in_bytes(keys):
    lockstep.dry_run(keys, keys, **SMALL, report=b"run\xff.json")
    assert json.loads(pathlib.Path("run\udcff.json").read_text())["dry_run"]


def test_a_result_is_the_committed_files_and_no_others(keys):
    result = lockstep.join(keys, keys, **SMALL, report="run.json")
    assert result.rows == result.report["rows_out"] == 100
    assert json.loads(pathlib.Path("run.json").read_text()) == result.report
    assert lockstep.join(keys, keys, **SMALL).report["already_finished"]

    pq.write_table(pa.table({"k": [1]}), "out/stray.parquet")
    assert result.dataset().count_rows() == 100
    with pytest.raises(lockstep.Wrong, match="stray"):
        lockstep.verify(keys, keys, on="k", out="out")

    os.remove("out/stray.parquet")
    lockstep.join(keys, keys, **SMALL, overwrite=True, codec="zstd")
    with pytest.raises(lockstep.Error, match="overwritten"):
        result.dataset()


def test_a_list_of_files_with_keys_of_other_names_and_chosen_columns(keys):
    for name in "ab":
        pq.write_table(pa.table({"id": [1, 200], "x,y": [name, name], "unwanted": [0, 0]}), f"{name}.parquet")
    job = {"on": {"id": "k"}, "out": "out", "how": "anti", "left_columns": ["x,y", "id"]}
    result = lockstep.join(pathlib.Path().glob("?.parquet"), keys, workers=2, **job)
    lockstep.verify(["a.parquet", "b.parquet"], keys, **job)
    assert result.dataset().to_table().sort_by("x,y").to_pydict() == {"x,y": ["a", "b"], "id": [200, 200]}


def test_a_list_of_partitions_keeps_their_column(joins_as):
    rows = pa.table({"k": [1, 2], "chrom": ["chr21", "chr22"]})
    pq.write_to_dataset(rows, "t", partition_cols=["chrom"])
    joins_as(["t/chrom=chr21", *pathlib.Path("t/chrom=chr22").iterdir()], rows)


def test_a_dry_run_describes_the_job_and_writes_nothing(keys):
    assert "100 rows" in lockstep.dry_run(keys, keys, on="k", out="out")
    assert not os.path.exists("out")
    with pytest.raises(lockstep.Refused, match="missing"):
        lockstep.dry_run(keys, keys, on="missing", out="out")


def test_refusals(keys, refuses):
    with pytest.raises(lockstep.Refused, match="missing") as caught:
        lockstep.join(keys, keys, on="missing", out="out", workers=2)
    assert caught.value.report["status"] == "refused"
    with pytest.raises(lockstep.Refused, match="link-rat"):
        lockstep.join(keys, keys, **SMALL, link_rat="1mbit")
    with pytest.raises(lockstep.Refused):
        lockstep.verify(keys, "nowhere", on="k", out="out")
    with pytest.raises(TypeError, match="not a table"):
        lockstep.join({"k": [1]}, keys, **SMALL)
    refuses([], "empty")
    refuses(["a\tb=c"], "tab")


def test_a_failure_is_not_a_refusal(keys, slow):
    with pytest.raises(lockstep.Failed, match="was not saved") as caught:
        lockstep.join("wide.parquet", keys, **slow, link_rate="1mbit", round_timeout="1s")
    assert caught.value.report["status"] == "failed"


def test_a_notebook_gets_a_bar_and_a_log_gets_lines(keys, slow, capsys, monkeypatch):
    def shown(**flags):
        lockstep.join("wide.parquet", keys, **slow, link_rate="8mbit", overwrite=True, **flags)
        return capsys.readouterr().err

    assert shown(progress=False, codec="none") == ""
    logged = shown(codec="zstd")
    assert "round" in logged and "\r" not in logged
    monkeypatch.setitem(sys.modules, "ipykernel", types.ModuleType("ipykernel"))
    drawn = shown()
    assert "░" in drawn and "\x1b" not in drawn and drawn.endswith("\r")


def test_ctrl_c_at_a_terminal_leaves_a_job_that_resumes(keys, slow):
    job = slow | {"rounds": 4}
    # A shell starts a background job with SIGINT ignored, and Python then leaves it so. At a terminal it is not.
    script = "import signal; signal.signal(signal.SIGINT, signal.default_int_handler); "
    script += f"import lockstep; lockstep.join('wide.parquet', {str(keys)!r}, link_rate='1mbit', **{job})"
    terminal, its_end = pty.openpty()
    termios.tcsetwinsize(its_end, (24, 120))
    with subprocess.Popen([sys.executable, "-c", script], stderr=its_end, start_new_session=True) as python:
        os.close(its_end)
        shown = b""
        while not re.search("░ round ([3-9]|[0-9]{2})".encode(), shown):
            shown += os.read(terminal, 4096)
        os.killpg(python.pid, signal.SIGINT)
        while b"KeyboardInterrupt" not in shown:
            shown += os.read(terminal, 4096)
    os.close(terminal)
    assert python.returncode == -signal.SIGINT
    assert b"to resume" in shown and not os.path.exists("out/_SUCCESS")

    result = lockstep.join("wide.parquet", keys, **job)
    assert result.rows == 4000 and result.report["earlier_seconds"] > 0
    lockstep.verify("wide.parquet", keys, on="k", out="out")


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
def test_a_job_stops_when_its_script_is_ended(keys, slow, how):
    job = slow | {"rounds": 4, "link_rate": "1mbit", "events": "events"}
    events = pathlib.Path("events")
    events.touch()
    call = f"import lockstep; lockstep.join('wide.parquet', {str(keys)!r}, **{job})"
    with subprocess.Popen([sys.executable, "-c", call]) as script:
        while '"saved"' not in events.read_text():
            assert script.poll() is None
            time.sleep(0.01)
        (command,) = pathlib.Path(f"/proc/{script.pid}/task/{script.pid}/children").read_text().split()
        ended = os.pidfd_open(int(command))
        script.send_signal(how)
    assert select.select([ended], [], [], 120)[0]
    os.close(ended)
    assert not os.path.exists("out/_SUCCESS")


def test_a_partitioned_output_keeps_the_types_of_its_partition_columns(keys):
    rows = pa.table({"k": range(4), "batch": ["12", "007", "a/b", None], "lane": pa.array([1, 1, None, 2], pa.int8())})
    pq.write_table(rows, "rows.parquet")
    job = {"on": "k", "out": "out", "partition_by": ["batch", "lane"]}
    result = lockstep.join("rows.parquet", keys, workers=2, no_namespaces=True, **job)
    lockstep.verify("rows.parquet", keys, **job)
    assert result.dataset().to_table().sort_by("k").equals(rows)


def test_files_of_two_writers_are_read_back_in_the_wider_types():
    os.mkdir("mixed")
    query = "SELECT i AS k, (-i / 4)::DECIMAL(9, 2) AS d, (i / 3)::{} AS x, make_timestamp_ns(i * {})::{} AS t FROM range(5) t(i)"
    frame = duckdb.sql(query.format("FLOAT", 1000, "TIMESTAMP")).to_arrow_table().to_pandas(types_mapper=pd.ArrowDtype)
    frame.to_parquet("mixed/a.parquet")
    duckdb.sql(query.format("DOUBLE", 1001, "TIMESTAMP_NS")).to_parquet("mixed/b.parquet")
    pq.write_table(pa.table({"k": range(5)}), "keys.parquet")
    files = lockstep.join("mixed", "keys.parquet", **SMALL).dataset().files
    want = pa.concat_tables(map(pq.read_table, ["mixed/a.parquet", "mixed/b.parquet"]), promote_options="permissive")
    for got in pa.Table.from_pandas(pd.read_parquet(files)), pl.read_parquet(files).to_arrow():
        assert got.sort_by([("t", "ascending"), ("x", "ascending")]).to_pydict() == want.sort_by("t").to_pydict()


def test_dot_dot_after_a_link_is_the_directory_above_its_target(tmp_path):
    (tmp_path / "project/run").mkdir(parents=True)
    (tmp_path / "run").symlink_to(tmp_path / "project/run")
    assert _urls.url(tmp_path / "run/../out") == str(tmp_path.resolve() / "project/out")


def test_a_setting_that_asks_for_a_dry_run_does_not_pass_for_a_join(keys, monkeypatch):
    monkeypatch.setenv("LOCKSTEP_DRY_RUN", "true")
    with pytest.raises(lockstep.Refused, match="LOCKSTEP_DRY_RUN"):
        lockstep.join(keys, keys, **SMALL)


def test_a_bucket_has_one_slash_after_it_as_for_the_command():
    assert _urls.url("s3://bucket//out/") == "s3://bucket/out"


@pytest.mark.parametrize("name", ["a\nb", "a\r\nb"])
def test_a_name_with_a_line_break_is_one_column(name):
    pq.write_table(pa.table({"a": [1, 1], "b": [1, 1], name: [1, 2]}), "t.parquet")
    result = lockstep.join("t.parquet", "t.parquet", **SMALL | {"on": [name]}, left_columns=[name], right_columns=["b"])
    assert result.dataset().to_table().sort_by(name).to_pydict() == {name: [1, 2], "b": [1, 1]}


def test_an_empty_name_in_a_list_is_not_the_current_directory(tmp_path_factory, keys):
    wanted = tmp_path_factory.mktemp("table") / "a.parquet"
    pq.write_table(pa.table({"k": [1]}), wanted)
    with pytest.raises(lockstep.Refused, match="empty name"):
        lockstep.join(f"{wanted}\n".split("\n"), keys, **SMALL | {"out": wanted.with_name("out")})


def test_a_program_s_arguments_are_not_taken_apart():
    pathlib.Path("p.py").write_text("import pyarrow\ndef step(r):\n    r.write(pyarrow.table({'args': [r.args]}))\n")
    assert lockstep.run("p.py", out="out", workers=1, args=b"abc").dataset().to_table().to_pydict() == {"args": ["abc"]}
    with pytest.raises(TypeError, match="mapping"):
        lockstep.run("p.py", out="other", workers=1, args={"n": 5})


def test_a_wrong_output_does_not_pass_where_exit_statuses_are_lost(keys):
    before = signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    try:
        assert lockstep.join(keys, keys, **SMALL).rows == 100
        lockstep.verify(keys, keys, on="k", out="out")
        with pytest.raises(lockstep.Wrong):
            lockstep.verify(keys, keys, on="k", out="out", how="anti")
        with pytest.raises(lockstep.Refused, match="missing"):
            lockstep.dry_run(keys, keys, on="missing", out="other")
    finally:
        signal.signal(signal.SIGCHLD, before)


def test_a_filter_that_no_command_line_holds_is_refused(keys):
    with pytest.raises(lockstep.Refused, match="too long"):
        lockstep.join(keys, keys, **SMALL, left_where=f"k IN {tuple(range(500_000))}")
