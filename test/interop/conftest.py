"""Tables that other engines write must be joined to exactly what their writer reads, or
be refused with a sentence that says what to do. Run these tests with `make interop`."""

import pathlib
import subprocess
import tempfile

import duckdb
import pytest

PROGRAM = pathlib.Path(__file__).resolve().parents[2] / "bin" / "lockstep"


class Lockstep:
    """Runs the command, with its outputs in a directory."""

    def __init__(self, directory):
        self.directory = directory

    def run(self, verb, left, right, on, out, *flags):
        command = [PROGRAM, verb, "--left", left, "--right", right, "--on", on, "--out", out, *flags]
        return subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)

    def attempt(self, left, right, on, *flags):
        out = tempfile.mkdtemp(dir=self.directory)
        return out, self.run("join", left, right, on, out, "--workers", "2", "--no-namespaces", *flags)

    def join(self, left, right, on="k", how="inner", flags=()):
        """Returns the files of an output that lockstep verify has found right."""
        out, joined = self.attempt(left, right, on, "--how", how, *flags)
        assert joined.returncode == 0, joined.stderr
        verified = self.run("verify", left, right, on, out, "--how", how)
        assert verified.returncode == 0, verified.stderr
        return sorted(map(str, pathlib.Path(out).glob("*.parquet")))

    def refuses(self, left, right, *phrases):
        _, joined = self.attempt(left, right, "k")
        assert joined.returncode == 2, joined.stdout + joined.stderr
        for phrase in phrases:
            assert phrase in joined.stderr

    def listed(self, lines):
        """Returns @FILE for some lines."""
        with tempfile.NamedTemporaryFile("w", dir=self.directory, delete=False) as file:
            file.writelines(line + "\n" for line in lines)
        return "@" + file.name


@pytest.fixture
def lockstep(tmp_path):
    return Lockstep(tmp_path)


@pytest.fixture
def table(tmp_path):
    """A directory for the table under test, whose column k is unique and below 100."""
    path = tmp_path / "table"
    path.mkdir()
    return path


@pytest.fixture
def keys(tmp_path):
    """A table of every k and nothing else, with no writer's metadata. A join with it changes nothing."""
    path = tmp_path / "keys.parquet"
    duckdb.sql(f"COPY (SELECT * FROM range(100) t(k)) TO '{path}'")
    return path
