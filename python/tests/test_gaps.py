"""Known issues that give a wrong answer. Each test asks for the right one, or an error, and is expected to fail."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_defaults import ROWS, held, lake, write  # noqa: F401
from test_equal_values import run as run_text
from test_identity import answer, put

import lockstep

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def gives(query, table, wanted):
    with contextlib.suppress(lockstep.Error):
        assert lockstep.sql(query, tables={"t": table}, workers=1, no_namespaces=True).arrow()[0].to_pylist() == wanted


def test_a_retry_that_reads_the_table_doubles_no_rows(lake):  # noqa: F811
    lake.append(ROWS)
    for _ in range(2):
        with contextlib.suppress(lockstep.Refused):
            write(lake.load(), lake.load(), "SELECT k + 2 AS k, night FROM t WHERE k < 3")
    assert held(lake) == [1, 2, 3, 4]


def test_a_step_sees_no_stray_file_that_comes_under_one_name_in_every_attempt():
    program = """
# lockstep-input: in
import glob, os
def step(r):
    os.system("sleep 0.02; touch in/stray.txt")
    r.write({"v": glob.glob("in/*.txt")})
    os.remove("in/stray.txt")
"""
    put("home/program.py", program)
    put("in/a.txt")
    with contextlib.suppress(lockstep.Failed):
        assert answer() == ["in/a.txt"]


def test_a_step_sees_no_stray_file_in_a_new_folder_beside_a_temporary_file():
    program = """
# lockstep-input: in
import glob, os
def step(r):
    os.system("sleep 0.02; touch in/genes.db-wal; rm in/genes.db-wal; echo >> attempts")
    meddles = os.path.getsize("attempts") == 2
    if meddles: os.system("mkdir in/new; touch in/new/stray.txt")
    r.write({"v": glob.glob("in/**/*.txt", recursive=True)})
    if meddles: os.system("rm -r in/new")
"""
    put("home/program.py", program)
    put("in/a.txt")
    with contextlib.suppress(lockstep.Failed):
        assert answer() == ["in/a.txt"]


def test_a_changed_variable_does_not_get_the_old_answer_under_the_same_run_id(monkeypatch):
    put("home/program.py", "# lockstep-input:\nimport os\ndef step(r): r.write({'v': [os.environ['depth']]})")
    monkeypatch.setenv("depth", "1")
    answer()
    monkeypatch.setenv("depth", "2")
    with contextlib.suppress(lockstep.Refused):
        assert answer() == ["2"]


def test_a_few_numbers_among_words_meet_a_key_of_another_name():
    program = """
        import duckdb
        def step(r):
            own = f"FROM range({r.rank}, 1000, {r.ranks}) t(i)"
            a = r.shuffle(duckdb.sql("SELECT if(i % 10 = 5, i || '.4', 'word ' || i) AS x " + own), by="x")
            b = r.shuffle(duckdb.sql("SELECT i AS y " + own), by="y")
            r.write(duckdb.sql("FROM a JOIN b ON try_cast(x AS BIGINT) = y"))
        """
    with contextlib.suppress(lockstep.Failed):
        assert run_text(program, workers=3).rows == 100


def test_a_copy_of_pyarrow_s_file_in_a_numbered_folder_does_not_count():
    os.makedirs("t/1")
    pq.write_table(ROWS, "t/1/6f1c2b9e3a474d0c9b550e8f7a1d2c34-0.parquet")
    shutil.copytree("t/1", "t/2")
    gives("SELECT count(*) FROM t", "t", [2])


def test_a_flipped_bit_in_a_page_with_no_checksum_gives_no_other_value():
    pq.write_table(pa.table({"v": ["GATTACA"]}), "t.parquet", compression="none", write_statistics=False)
    Path("t.parquet").write_bytes(Path("t.parquet").read_bytes().replace(b"GATTACA", b"GATTACC"))
    gives("FROM t", "t.parquet", ["GATTACA"])


def test_ordered_numbers_in_a_file_of_pandas_keep_their_order():
    pd.DataFrame({"rank": pd.Categorical([1, 2, 3], [3, 2, 1], ordered=True)}).to_parquet("t.parquet")
    gives("SELECT max(rank)::INT FROM t", "t.parquet", [1])


@pytest.mark.parametrize("lost", ["78\n", "2,5678\n"], ids=["in a value", "at a row's end"])
def test_a_csv_file_that_is_cut_gives_no_other_sum(lost):
    put("t.csv", "k,depth\n1,1000\n2,5678\n".removesuffix(lost))
    gives("SELECT sum(depth)::INT FROM t", "t.csv", [6678])


def test_printed_tsv_with_no_null_is_read_back_with_the_quotes_of_its_values():
    command = ["lockstep", "sql", "--workers=1", "--no-namespaces", "--format=tsv", """SELECT '"a"' AS said, 1 AS k"""]
    Path("t.tsv").write_bytes(subprocess.run(command, capture_output=True, check=True).stdout)
    gives("SELECT said FROM t", "t.tsv", ['"a"'])
