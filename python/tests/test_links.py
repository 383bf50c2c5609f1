"""Relative paths in a working directory that was entered through a symbolic link."""

import os

import pytest
from test_identity import put

import lockstep


@pytest.mark.parametrize("name", ["data", "data/keys.parquet", "data/*.parquet", "dat*/*.parquet", "@list"])
def test_an_input_behind_links_is_one_job_from_a_shell_and_from_a_scheduler(name, keys, tmp_path, monkeypatch):
    os.renames(keys, "common/keys.parquet")
    put("real/program.py", f"# lockstep-input: {name}\ndef step(r): r.write(r.read({name!r}))\n")
    put("real/list", "data/keys.parquet\n")
    os.symlink("../common", "real/data")
    os.symlink("real", "link")
    monkeypatch.chdir("link")
    for pwd in str(tmp_path / "link"), "":
        monkeypatch.setenv("PWD", pwd)
        result = lockstep.run("program.py", out="out", workers=1, no_namespaces=True, progress=False, run_id="night")
        assert sorted(result.dataset().to_table()["k"].to_pylist()) == list(range(100))
