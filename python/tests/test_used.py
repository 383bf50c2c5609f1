"""What only running a step shows to be a part of its job."""

import contextlib
import os
import pathlib
import shutil
import subprocess

import pytest
from test_identity import SITE, answer, host, put, run, site  # noqa: F401

import lockstep

pytestmark = pytest.mark.usefixtures("site")

PLUGIN = """
# lockstep-input:
import importlib.metadata, multiprocessing, runpy, sys
def load(): return next(iter(importlib.metadata.entry_points(group="mine"))).load().v
def apart(how):
    with multiprocessing.get_context(how).Pool(1) as pool: return pool.apply(load)
def step(r): r.write({"v": [LOAD]})
"""


def put_plugin(folder, load):
    put(f"{folder}/scorer-1.dist-info/METADATA", "Name: scorer\nVersion: 1\n")
    put(f"{folder}/scorer-1.dist-info/entry_points.txt", "[mine]\nusual = scorer\n")
    put("home/program.py", PLUGIN.replace("LOAD", load))


@pytest.mark.parametrize(
    ("folder", "load"),
    [
        (SITE, "load()"),
        (SITE, "apart('fork')"),
        (SITE, "apart('spawn')"),
        ("xx", "sys.path.append(2 * 'x') or load()"),
        ("xx", "runpy.run_path(2 * 'x' + '/scorer.py')['v']"),
    ],
)
def test_an_edit_of_code_that_no_source_names_makes_another_job(folder, load):
    put_plugin(SITE, load)
    put(f"{folder}/scorer.py", "v = 1")
    assert answer() == [1]
    assert run().report["already_finished"]
    put(f"{folder}/scorer.py", "v = 22")
    with pytest.raises(lockstep.Refused, match=r"the library \S*scorer\S* was changed"):
        run()


def test_a_new_plugin_makes_another_job_only_if_it_is_of_the_program_s_group():
    put_plugin(SITE, "len(importlib.metadata.entry_points(group='mine'))")
    assert answer() == [1]
    put(f"{SITE}/second-1.dist-info/entry_points.txt", "[theirs]\nbetter = second\n")
    assert run().report["already_finished"]
    put(f"{SITE}/second-1.dist-info/entry_points.txt", "[mine]\nbetter = second\n")
    with pytest.raises(lockstep.Refused, match=r"\[mine\] was changed"):
        run()


def test_a_c_library_that_a_step_loads_is_a_part_of_its_job():
    def build(v):
        subprocess.run(["cc", "-shared", "-xc", "-", "-o", "libv.so"], input=b"int v(void) { return %d; }" % v, check=True)

    put("home/program.py", "# lockstep-input:\nimport ctypes\ndef step(r): r.write({'v': [ctypes.CDLL('./libv.so').v()]})")
    build(1)
    assert answer() == [1]
    build(2)
    with pytest.raises(lockstep.Refused, match=r"libv\.so was changed"):
        run()


def test_a_lab_host_is_asked_about_a_plugin(host):  # noqa: F811
    put_plugin("path", "load()")
    put("path/scorer.py", "v = 1")
    assert answer(hosts=host) == [1]
    assert run(hosts=host).report["already_finished"]
    put("path/scorer.py", "v = 22")
    with pytest.raises(lockstep.Refused, match="the library scorer was changed"):
        run(hosts=host)


def test_code_that_a_step_generates_is_no_library():
    program = """
# lockstep-input:
import pathlib, runpy
def step(r):
    pathlib.Path("made.py").write_text(f"v = {r.number}")
    r.write({"v": [runpy.run_path("made.py")["v"]]})
    return r.number < 3
"""
    put("home/program.py", program)
    assert answer() == [1, 2, 3]
    os.remove("made.py")
    assert run().report["already_finished"]


MEDDLES = """
# lockstep-input:
import os
def step(r):
    meddles = r.number == 2 and not os.path.exists("mark")
    if meddles: os.system("BEFORE")
    import rates
    if meddles: os.system("AFTER; touch mark")
    r.write({"v": [rates.v]})
    return r.number < 3
"""


def test_a_job_fails_if_a_library_is_hidden_by_another_as_it_runs():
    put(f"{SITE}/rates.py", "v = 1")
    put("home/program.py", MEDDLES.replace("BEFORE", "echo v = 2 > path/rates.py").replace("AFTER", "true"))
    with pytest.raises(lockstep.Failed, match=r"libraries changed while the job ran.*another rates"):
        run()


@pytest.mark.parametrize(
    ("before", "after"),
    [
        (f"echo v = 2 > {SITE}/rates.py", f"cp -p backup {SITE}/rates.py"),
        ("echo v = 2 > path/rates.py", "rm path/rates.py"),
    ],
)
def test_a_round_is_run_again_if_it_loaded_a_library_that_was_only_there_for_a_while(monkeypatch, before, after):
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")
    put(f"{SITE}/rates.py", "v = 1")
    shutil.copy2(f"{SITE}/rates.py", "backup")
    os.link(f"{SITE}/rates.py", "cached")
    put("home/program.py", MEDDLES.replace("BEFORE", before).replace("AFTER", after))
    assert answer() == [1, 1, 1]


@pytest.mark.parametrize(
    "read",
    [
        "rates.get()",
        "dict(os.environ).get('LEAST_DEPTH', '')",
        "os.popen('printf %s $LEAST_DEPTH').read()",
        "''.join(v for k, v in os.environ.items() if k.startswith('LEAST_'))",
    ],
)
@pytest.mark.parametrize("first", ["", "1"])
def test_a_variable_that_a_program_uses_is_a_part_of_its_job(monkeypatch, read, first):
    put(f"{SITE}/rates.py", "import os\ndef get(): return os.getenv('LEAST_DEPTH', '')")
    put("home/program.py", f"# lockstep-input:\nimport os, rates\ndef step(r): r.write({{'v': [len({read})]}})")
    if first:
        monkeypatch.setenv("LEAST_DEPTH", first)
    assert answer() == [len(first)]
    assert run().report["already_finished"]
    monkeypatch.setenv("LEAST_DEPTH", "30")
    with pytest.raises(lockstep.Refused, match="variable LEAST_DEPTH"):
        run()


def test_a_job_resumes_from_another_shell_but_not_with_another_setting(monkeypatch):
    program = """
# lockstep-input:
import os, pandas, ssl, subprocess
def step(r):
    subprocess.run(["test", "-e", str(r.number)], env=dict(os.environ), check=True)
    os.environ["HOME"], os.environ["HUB_TOKEN"], ssl.get_default_verify_paths()
    r.write({"v": [os.environ["SORT_KEY"]]})
    return r.number < 2
"""
    put("home/program.py", program)

    def shell(name, key):
        for variable in "HOME", "HUB_TOKEN", "WINDOWID", "TERM", "SSL_CERT_DIR":
            monkeypatch.setenv(variable, str(pathlib.Path(name).absolute()))
        monkeypatch.setenv("SORT_KEY", key)

    put("1")
    shell("first", "a")
    with pytest.raises(lockstep.Failed):
        run()
    put("2")
    shell("first", "b")
    with pytest.raises(lockstep.Refused, match="variable SORT_KEY"):
        run()
    shell("second", "a")
    assert answer() == ["a", "a"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the command's own environment is compared")
def test_gap_a_variable_that_only_workers_have_is_a_part_of_the_job():
    put("home/program.py", "# lockstep-input:\nimport os\ndef step(r): r.write({'v': [os.environ['DEPTH']]})")
    answer(launcher="env DEPTH=1", advertise="127.0.0.1")
    with contextlib.suppress(lockstep.Refused):
        assert answer(launcher="env DEPTH=2", advertise="127.0.0.1") == ["2"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a group that is given to entry_points() is recorded")
def test_gap_a_new_plugin_makes_another_job_if_its_group_is_selected_later():
    put_plugin(SITE, "len(importlib.metadata.entry_points().select(group='mine'))")
    answer()
    put(f"{SITE}/second-1.dist-info/METADATA", "Name: second\nVersion: 1\n")
    put(f"{SITE}/second-1.dist-info/entry_points.txt", "[mine]\nbetter = second\n")
    with contextlib.suppress(lockstep.Refused):
        assert answer() == [2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="libraries in /lib and /usr/lib are left out")
def test_gap_the_system_s_c_libraries_are_a_part_of_the_job():
    """A link that is turned from one of the system's libraries to another stands for an upgrade."""
    mapped = pathlib.Path("/proc/self/maps").read_text().split()
    libc, libm = (next(file for file in mapped if f"/{name}.so" in file) for name in ("libc", "libm"))
    step = "def step(r): r.write({'v': [hasattr(ctypes.CDLL('./libv.so'), 'cos')]})"
    put("home/program.py", f"# lockstep-input:\nimport ctypes\n{step}")
    os.symlink(libc, "libv.so")
    answer()
    os.remove("libv.so")
    os.symlink(libm, "libv.so")
    with contextlib.suppress(lockstep.Refused):
        assert answer() == [True]
