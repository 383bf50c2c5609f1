"""Tables that are in memory."""

import os
import pathlib
import shutil
import signal
import subprocess
import sys
import time

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake

import lockstep
from lockstep._client import _staging

SMALL = {"workers": 2, "no_namespaces": True}
SHEET = {"k": [1, 7, 500], "id": ["007", None, "1E5"]}
MATCHED = [{"k": 1, "id": "007"}, {"k": 7, "id": None}]
KINDS = {
    "pyarrow": lambda: pa.table(SHEET),
    "reader": lambda: pa.table(SHEET).to_reader(1),
    "pandas": lambda: pd.DataFrame(SHEET),
    "pandas with row labels": lambda: pd.DataFrame(SHEET, index=[5, 3, 9]),
    "pandas with a named index": lambda: pd.DataFrame(SHEET).set_index("k"),
    "pandas with categories": lambda: pd.DataFrame(SHEET).astype({"id": "category"}),
    "polars": lambda: pl.DataFrame(SHEET),
    "polars with categories": lambda: pl.DataFrame(SHEET, schema_overrides={"id": pl.Categorical}),
    "duckdb": lambda: duckdb.from_arrow(pa.table(SHEET)),
}


def rows(result):
    return sorted(result.dataset().to_table().to_pylist(), key=lambda row: row["k"])


def staged(below="."):
    return list(pathlib.Path(below).glob("**/_lockstep/tables/*"))


@pytest.mark.parametrize("kind", KINDS)
def test_a_table_in_memory_is_joined_verified_and_queried(keys, kind):
    make = KINDS[kind]
    result = lockstep.join(keys, make(), on="k", out="out[1]", **SMALL)
    assert rows(result) == MATCHED
    lockstep.verify(keys, make(), on="k", out="out[1]")
    assert lockstep.join(keys, make(), on="k", out="out[1]", **SMALL).report["job"] == result.report["job"]
    same = make()
    assert rows(lockstep.sql("SELECT a.* FROM a JOIN b USING (k) WHERE k < 9", tables={"a": same, "b": same}, out="q")) == MATCHED
    assert not staged()


def test_a_named_index_of_evenly_spaced_numbers_and_bins_are_columns(keys):
    frame = pd.DataFrame({"k": [1, 7], "age": pd.cut([5, 99], [0, 18])}, index=pd.RangeIndex(10, 12, name="sample"))
    assert rows(lockstep.join(keys, frame, on="k", out="out", **SMALL)) == [
        {"k": 1, "age": {"left": 0, "right": 18}, "sample": 10},
        {"k": 7, "age": None, "sample": 11},
    ]


def test_a_job_whose_files_another_call_removes_stages_them_again(keys):
    once = "mkdir removed 2>/dev/null && rm -r out/_lockstep/tables; env"
    assert (
        rows(lockstep.join(keys, pa.table(SHEET), on="k", out="out", workers=1, launcher=once, advertise="127.0.0.1")) == MATCHED
    )
    assert os.path.exists("removed") and not staged()


def test_a_failed_job_leaves_no_copy_of_the_table(keys):
    with pytest.raises(lockstep.Failed):
        lockstep.join(keys, pa.table(SHEET), on="k", out="out", launcher="false", advertise="127.0.0.1")
    assert not staged()


def test_other_rows_are_another_job(keys):
    other = pa.table(SHEET | {"id": ["7", None, "1E5"]})
    lockstep.join(keys, pa.table(SHEET), on="k", out="out", **SMALL)
    with pytest.raises(lockstep.Refused, match="another job"):
        lockstep.join(keys, other, on="k", out="out", **SMALL)
    with pytest.raises(lockstep.Wrong):
        lockstep.verify(keys, other, on="k", out="out", **SMALL)
    assert not staged()
    assert lockstep.join(keys, other[:0], on="k", out="out", overwrite=True, **SMALL).dataset().schema.names == ["k", "id"]


def test_a_table_in_memory_leaves_nothing_in_a_delta_table(keys):
    write_deltalake("all", pa.table(SHEET)[:0])
    for _ in range(2):
        assert rows(lockstep.join(keys, pl.DataFrame(SHEET), on="k", out=DeltaTable("all"), txn="night", **SMALL)) == MATCHED
    assert DeltaTable("all").version() == 1 and not staged()


def test_a_dry_run_and_a_refusal_leave_nothing(keys):
    assert "3 rows" in lockstep.dry_run(keys, pa.table(SHEET), on="k", out="new/out")
    used = pa.table(SHEET).to_reader()
    used.read_all()
    for table, words in [(pa.table({"j": [1]}), "k"), (used, "open it again"), (pd.DataFrame({"k": [1, "a"]}), "column k")]:
        with pytest.raises(lockstep.Refused, match=words):
            lockstep.join(keys, table, on="k", out="new/out", **SMALL)
    assert os.listdir() == [keys.name]


def test_an_interrupted_job_resumes_with_the_same_rows_in_other_batches():
    count = 2 * _staging.ROWS_IN_A_FILE + 5
    job = {"on": "k", "out": "out", "rounds": 40, "workers": 2, "link_rate": "20mbit"}
    call = f"import lockstep, pyarrow as pa; t = pa.table({{'k': range({count})}}); lockstep.join(t, t, events='events', **{job})"
    events = pathlib.Path("events")
    events.touch()
    with subprocess.Popen([sys.executable, "-c", "import signal; signal.signal(2, signal.default_int_handler);" + call]) as first:
        while '"saved"' not in events.read_text():
            assert first.poll() is None
            time.sleep(0.01)
        first.send_signal(signal.SIGINT)
    assert len(staged()) == 3 and not os.path.exists("out/_SUCCESS")
    shutil.rmtree("out/_lockstep/tables")  # Even that costs nothing.
    table = pa.table({"k": range(count)})
    result = lockstep.join(table.to_reader(1000), table.to_reader(77_777), **job | {"link_rate": None})
    assert result.report["job"] in events.read_text()
    assert result.dataset().to_table().sort_by("k") == table and not staged()


def test_a_bucket_needs_only_the_command_s_settings(keys, start_s3, tmp_path_factory, monkeypatch):
    pathlib.Path("settings").write_text(f"AWS_ENDPOINT_URL_S3={start_s3()}  # the lab's own\n")
    with monkeypatch.context() as settings:
        settings.setenv("AWS_ENDPOINT_URL", os.environ["AWS_ENDPOINT_URL_S3"] + "/not-this")
        settings.delenv("AWS_ENDPOINT_URL_S3")
        result = lockstep.join(keys, pa.table(SHEET), on="k", out="s3://test/out", env_file="settings", **SMALL)
    lockstep.verify(keys, pa.table(SHEET), on="k", out="s3://test/out", **SMALL)
    assert rows(result) == MATCHED and not list(tmp_path_factory.getbasetemp().glob("s3*/test/out/_lockstep/tables/*"))


def test_a_column_of_python_objects_is_refused(tmp_path):
    frame = pl.DataFrame({"k": [1], "o": pl.Series([object()], dtype=pl.Object)})
    with pytest.raises(lockstep.Refused, match="'o' holds Python objects"):
        lockstep.join(frame, frame, on="k", out=tmp_path / "out")
