"""The code that only running a step shows to be a part of its job. No job mixes two versions of it."""

import os
import shutil
import subprocess
import zipfile
from concurrent.futures import ThreadPoolExecutor

import pytest
from test_identity import SITE, answer, host, put, run, site  # noqa: F401
from test_programs import wait_until

import lockstep
from lockstep._worker import _used

pytestmark = pytest.mark.usefixtures("site")


def fail_in_round_two(head, value, **flags):
    """Leaves a job with one saved round, whose command will succeed if it is resumed."""
    step = f"def step(r):\n  os.stat(str(r.number))\n  r.write({{'v': [{value}]}})\n  return r.number < 2"
    put("home/program.py", f"{head}\nimport os\n{step}")
    put("1")
    with pytest.raises(lockstep.Failed, match="FileNotFoundError"):
        run(**flags)
    put("2")


def fails_for_another(library, **flags):
    with pytest.raises(lockstep.Failed, match=rf"libraries changed.*--run-id.*another \S*{library}") as caught:
        run(**flags)
    assert caught.value.report["rounds_saved"] == 1


PLUGINS = """
import importlib.metadata, multiprocessing, runpy, sys
def load(): return next(iter(importlib.metadata.entry_points(group="mine"))).load().v
def apart(how):
    with multiprocessing.get_context(how).Pool(1) as pool: return pool.apply(load)
"""


def put_plugin(folder):
    put(f"{folder}/scorer-1.dist-info/METADATA", "Name: scorer\nVersion: 1\n")
    put(f"{folder}/scorer-1.dist-info/entry_points.txt", "[mine]\nusual = scorer\n")


@pytest.mark.parametrize(
    ("folder", "load"),
    [
        (SITE, "load()"),
        (SITE, "apart('fork')"),
        (SITE, "apart('spawn')"),
        ("path", "[importlib.import_module(name).v for name in ['rerocs'[::-1]]][0]"),
        ("xx", "sys.path.append(2 * 'x') or load()"),
        ("xx", "runpy.run_path(2 * 'x' + '/scorer.py')['v']"),
    ],
)
def test_a_job_does_not_go_on_after_an_edit_of_code_that_no_source_names(folder, load):
    put_plugin(SITE)
    put(f"{folder}/scorer.py", "v = 1")
    fail_in_round_two(PLUGINS, load)
    put(f"{folder}/scorer.py", "v = 22")
    fails_for_another("scorer")
    assert answer(run_id="again", overwrite=True) == [22, 22]


@pytest.mark.parametrize("plugins", ["entry_points(group='mine')", "entry_points().select(group='mine')"])
def test_a_job_does_not_go_on_with_a_new_plugin(plugins):
    put_plugin(SITE)
    fail_in_round_two(PLUGINS, f"len(importlib.metadata.{plugins})")
    put(f"{SITE}/second-1.dist-info/METADATA", "Name: second\nVersion: 1\n")
    put(f"{SITE}/second-1.dist-info/entry_points.txt", "[mine]\nbetter = second\n")
    fails_for_another(r"\[")
    put(f"{SITE}/second-1.dist-info/entry_points.txt", "[console_scripts]\ntool = second:main\n")
    assert answer() == [1, 1]


def test_a_c_library_that_a_step_loads_is_a_part_of_its_job():
    def build(v):
        subprocess.run(["cc", "-shared", "-xc", "-", "-o", "libv.so"], input=b"int v(void) { return %d; }" % v, check=True)

    build(1)
    fail_in_round_two("import ctypes", "ctypes.CDLL('./libv.so').v()")
    build(2)
    fails_for_another(r"libv\.so")


def test_a_plugin_of_a_lab_host_is_a_part_of_the_job(host):  # noqa: F811
    put_plugin("path")
    put("path/scorer.py", "v = 1")
    fail_in_round_two(PLUGINS, "load()", hosts=host)
    put("path/scorer.py", "v = 22")
    fails_for_another("scorer", hosts=host)


GENERATES = """
import os, pathlib, runpy, tempfile
def step(r):
    with tempfile.TemporaryDirectory() as folder:
        made = pathlib.Path(PLACE)
        made.write_text(f"v = {r.number}")
        r.write({"v": [runpy.run_path(str(made))["v"]]})
    return r.number < 3
"""


@pytest.mark.parametrize("place", ["folder, 'made.py'", "tempfile.mkstemp('.py', dir='.')[1]"])
def test_code_that_a_step_generates_with_tempfile_is_no_library(place):
    put("home/program.py", GENERATES.replace("PLACE", place))
    assert answer() == [1, 2, 3]


def test_other_code_that_a_step_generates_anew_fails_its_job_with_the_way_on():
    put("home/program.py", GENERATES.replace("PLACE", "'made.py'"))
    with pytest.raises(lockstep.Failed, match=r"made\.py.*tempfile\.mkdtemp"):
        run()


MEDDLES = """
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


def test_an_archive_that_a_step_puts_on_its_path_is_a_part_of_its_job():
    def build(v):
        with zipfile.ZipFile("xx.zip", "w") as archive:
            archive.writestr("helper.py", f"v = {v}")

    build(1)
    fail_in_round_two("import sys\nsys.path.append(2 * 'x' + '.zip')\nimport helper", "helper.v")
    build(22)
    fails_for_another(r"xx\.zip")


WAITS = """
import os, sys, time
sys.path.append(2 * "x")
import helper
def step(r):
    os.system("true")
    os.makedirs(f"waiting-{r.number}-{helper.v}", exist_ok=True)
    for _ in range(6000): os.path.exists(f"go-{r.number}") or time.sleep(0.01)
    r.write({"v": [helper.v]})
    return r.number < 2
"""


@pytest.mark.parametrize("edits", [1, 2])
def test_no_job_mixes_the_versions_of_a_module_that_is_edited_as_it_runs(edits):
    put("home/program.py", WAITS)
    put("xx/helper.py", "v = 1")
    with ThreadPoolExecutor() as pool:
        job = pool.submit(answer)
        for number, (had, gets) in enumerate([(1, 22), (22, 333)], 1):
            wait_until(lambda mark=f"waiting-{number}-{had}": os.path.exists(mark) or job.done())
            if number <= edits:
                put("xx/helper.py", f"v = {gets}")
            put(f"go-{number}")
        if edits == 1:
            assert job.result() == [22, 22]
        else:
            with pytest.raises(lockstep.Failed, match=r"libraries changed while the job ran.*helper\.py"):
                job.result()


def test_the_system_s_c_libraries_are_a_part_of_the_job():
    """A link that is turned from one of the system's libraries to another stands for an upgrade."""
    with open("/proc/self/maps") as maps:
        mapped = maps.read().split()
    libc, libm = (next(file for file in mapped if f"/{name}.so" in file) for name in ("libc", "libm"))
    os.symlink(libc, "libv.so")
    fail_in_round_two("import ctypes", "hasattr(ctypes.CDLL('./libv.so'), 'cos')")
    os.remove("libv.so")
    os.symlink(libm, "libv.so")
    fails_for_another(r"libv\.so")


@pytest.mark.parametrize("name", ["libhts.so.3", "libmpfr.so.6", "blas/libblas.so.3", "libc.so.6", "libssl.so.3"])
def test_of_the_system_s_libraries_only_the_platform_s_are_left_out(name):
    assert _used._is_platforms(f"/usr/lib/x86_64-linux-gnu/{name}") == (name in ("libc.so.6", "libssl.so.3"))


LATIN_1 = os.fsdecode(b"jos\xe9")


@pytest.mark.parametrize("file", ["scorer.py", "scorer/__init__.py"])
@pytest.mark.parametrize("is_on_the_path", [True, False])
def test_a_library_counts_in_a_folder_whose_name_is_not_utf_8(monkeypatch, file, is_on_the_path):
    if is_on_the_path:
        monkeypatch.setenv("PYTHONPATH", os.path.abspath(LATIN_1))
    put(f"{LATIN_1}/{file}", "v = 1")
    fail_in_round_two(f"import sys\nsys.path.append({LATIN_1!a})\nimport scorer", "scorer.v")
    put(f"{LATIN_1}/{file}", "v = 22")
    with pytest.raises(lockstep.Error, match="scorer"):
        run()
    put(f"{LATIN_1}/{file}", "v = 1")
    assert answer() == [1, 1]


def test_a_program_in_such_a_folder_has_its_data():
    step = "def step(r): r.write(dict(v=[pkgutil.get_data('rates', os.fsdecode(b'caf\\xe9/v'))]))"
    put(f"{LATIN_1}/program.py", f"# lockstep-input:\nimport os, pkgutil, rates\n{step}")
    put(f"{LATIN_1}/rates/__init__.py")
    put(data := os.fsdecode(b"jos\xe9/rates/caf\xe9/v"), "1")
    job = {"out": "out", "workers": 1, "progress": False, "run_id": "night"}
    assert lockstep.run(f"{LATIN_1}/program.py", **job).dataset().to_table()["v"].to_pylist() == [b"1"]
    assert lockstep.run(f"{LATIN_1}/program.py", **job).report["already_finished"]
    put(data, "22")
    with pytest.raises(lockstep.Refused, match="changed"):
        lockstep.run(f"{LATIN_1}/program.py", **job)
