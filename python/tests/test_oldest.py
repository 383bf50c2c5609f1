"""The oldest releases of deltalake and pyiceberg that a commit accepts, and a DuckDB before 2."""

import os
import subprocess
import sys
import textwrap
from pathlib import Path

import pytest

# The Makefile installs python/requirements-oldest.txt there.
OLDEST = Path(sys.prefix, "oldest")


def python(*arguments):
    assert OLDEST.is_dir(), "run these tests with make test-python"
    subprocess.run([sys.executable, *arguments], env=os.environ | {"PYTHONPATH": str(OLDEST)}, check=True)


def test_they_are_the_oldest_that_are_accepted():
    source = (Path(__file__).parents[1] / "src/lockstep/_client/_table_commit.py").read_text()
    for library in "deltalake", "pyiceberg":
        least = source.partition(f'require("{library}", "')[2].partition('"')[0]
        python("-c", f"import {library}; assert {library}.__version__ == {least!r}")


@pytest.mark.parametrize(
    "tests",
    [
        "Delta and (retry_is or own_commit or two_equal or after_the_loading or other_partitions) or deltalake_does_not",
        # The oldest pyiceberg may only append. It keeps the snapshots to expire in its class, so a process can clear one history.
        "Iceberg and not (overwrite or callers_own or from_itself or have_moved or cleared) "
        "and (retry_is or own_commit or two_equal)",
    ],
    ids=["deltalake", "pyiceberg"],
)
def test_one_call_commits_once(tests):
    python("-m", "pytest", "-q", "-p", "no:cacheprovider", Path(__file__).with_name("test_defaults.py"), "-k", tests)


def test_a_relation_has_all_its_rows_after_a_look_at_the_first():
    program = """
        import duckdb
        def peeked():
            relation = duckdb.connect().sql("FROM range(5000)")
            relation.fetchone()
            return relation
        def step(r): r.write(peeked())
        if __name__ == "__main__":
            import lockstep
            assert lockstep.sql("FROM t", tables={"t": peeked()}, workers=1).rows == 5000
            assert lockstep.run("program.py", out="out", workers=1).rows == 5000
        """
    Path("program.py").write_text(textwrap.dedent(program))
    python("program.py")
