"""What only running a step shows to be a part of its job."""

import os
import pathlib
import shutil
import subprocess
import sys
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor

import pytest
from test_identity import SITE, answer, host, put, run, site  # noqa: F401

import lockstep
from lockstep import _used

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


def fail_in_round_two(head, value):
    """Leaves a job with one saved round, whose command will succeed if it is resumed."""
    step = f"def step(r):\n  os.stat(str(r.number))\n  r.write({{'v': [{value}]}})\n  return r.number < 2"
    put("home/program.py", f"{head}\nimport os\n{step}")
    put("1")
    with pytest.raises(lockstep.Failed, match="FileNotFoundError"):
        run()
    put("2")


@pytest.mark.parametrize("name", ["AZURE_CLIENT_SECRET", "AZURE_STORAGE_KEY", "MINIO_SECRET_KEY", "TOKEN", "JOB_ID"])
def test_a_job_resumes_with_a_new_credential_or_in_a_new_session_of_grid_engine(monkeypatch, name):
    monkeypatch.setenv("SGE_JOB_SPOOL_DIR", "spool")
    monkeypatch.setenv(name, "1")
    fail_in_round_two("# lockstep-input:", f"len(os.environ['{name}'])")
    monkeypatch.setenv(name, "2")
    assert answer() == [1, 1]


def test_a_string_is_no_variable_if_steps_cannot_have_read_one_unseen(monkeypatch):
    fail_in_round_two("# lockstep-input:", "'BUILD'")
    monkeypatch.setenv("BUILD", "2")
    assert answer() == ["BUILD"] * 2


@pytest.mark.parametrize(
    ("name", "read"),
    [
        ("TZ", "time.localtime(0).tm_hour"),
        ("MYAPP_RATE", "sum(k.startswith('MYAPP') for k in os.environ)"),
        ("SCALE", "{k.lower(): v for k, v in os.environ.items()}.get('scale', '')"),
    ],
)
def test_a_variable_counts_though_the_program_does_not_spell_its_name(monkeypatch, name, read):
    fail_in_round_two("# lockstep-input:\nimport time", read)
    monkeypatch.setenv(name, "XYZ-9")
    with pytest.raises(lockstep.Refused, match=f"variable {name}"):
        run()


@pytest.mark.parametrize("value", ["pyarrow.table({'v': [1]}).num_rows", "numpy.ones(1).size", "pandas.Series([1]).size"])
def test_a_program_that_declares_nothing_and_only_makes_tables_is_resumed(value):
    fail_in_round_two(f"import {value.partition('.')[0]}", value)
    assert answer() == [1, 1]


@pytest.mark.parametrize("read", ["pa.memory_map('1')", "pa.input_stream('1')", "getattr(pa, 'OS' + 'File')('1')"])
def test_a_program_that_declares_nothing_and_reads_with_pyarrow_is_not_resumed(read):
    fail_in_round_two("import pyarrow as pa", f"{read}.size()")
    with pytest.raises(lockstep.Refused, match="does not say what it reads"):
        run()


@pytest.mark.parametrize("read", ["fromfile", "loadtxt"])
def test_a_program_that_declares_nothing_and_reads_with_numpy_is_not_resumed(read):
    fail_in_round_two("import numpy", f"numpy.{read}('1').size")
    with pytest.raises(lockstep.Refused, match="does not say what it reads"):
        run()


def test_an_archive_that_a_step_puts_on_its_path_is_a_part_of_its_job():
    def build(v):
        with zipfile.ZipFile("xx.zip", "w") as archive:
            archive.writestr("helper.py", f"v = {v}")

    build(1)
    fail_in_round_two("# lockstep-input:\nimport sys\nsys.path.append(2 * 'x' + '.zip')\nimport helper", "helper.v")
    build(22)
    with pytest.raises(lockstep.Refused, match=r"xx\.zip was changed"):
        run()


def answer_with_an_edit_in_round_one(also):
    program = f"""
# lockstep-input:
import os, sys, time
sys.path.append(2 * "x")
import helper
def step(r):
    {also}
    os.makedirs("waiting", exist_ok=True)
    for _ in range(6000): os.path.exists("go") or time.sleep(0.01)
    r.write({{"v": [helper.v]}})
    return r.number < 2
"""
    put("home/program.py", program)
    put("xx/helper.py", "v = 1")
    with ThreadPoolExecutor() as pool:
        job = pool.submit(answer)
        while not os.path.exists("waiting") and not job.done():
            time.sleep(0.01)
        put("xx/helper.py", "v = 22")
        put("go")
        return job.result()


def test_a_module_that_is_edited_in_the_first_round_is_a_part_of_the_job():
    assert answer_with_an_edit_in_round_one("open('notes.txt', 'w').close()") == [22, 22]
    put("xx/helper.py", "v = 333")
    with pytest.raises(lockstep.Refused, match=r"helper\.py was changed"):
        run()


def test_an_edit_in_the_first_round_is_noticed_though_a_step_runs_a_command():
    assert answer_with_an_edit_in_round_one("os.system('true')") == [22, 22]


@pytest.mark.xfail(strict=True, raises=lockstep.Refused, reason="compiled code reads without telling Python")
def test_gap_a_program_that_declares_nothing_and_reads_nothing_with_another_library_is_resumed():
    fail_in_round_two("import duckdb", "len(duckdb.sql('SELECT 1').fetchall())")
    assert answer() == [1, 1]


def test_a_variable_that_only_a_library_finds_in_a_copy_is_a_part_of_the_job(monkeypatch):
    put(f"{SITE}/rates.py", "import os\nv = dict(os.environ).get('DEPTH', '1')")
    fail_in_round_two("# lockstep-input:\nimport rates", "rates.v")
    monkeypatch.setenv("DEPTH", "2")
    with pytest.raises(lockstep.Refused, match="variable DEPTH"):
        run()


@pytest.mark.xfail(strict=True, raises=lockstep.Refused, reason="a credential is known only by its name")
def test_gap_a_job_resumes_with_a_new_credential_of_an_unusual_name(monkeypatch):
    fail_in_round_two("# lockstep-input:", "len(os.getenv('LAB_LOGIN', '1'))")
    monkeypatch.setenv("LAB_LOGIN", "2")
    assert answer() == [1, 1]


def test_a_variable_that_only_workers_have_is_a_part_of_the_job():
    put("home/program.py", "# lockstep-input:\nimport os\ndef step(r): r.write({'v': [os.environ['DEPTH']]})")
    answer(launcher="env DEPTH=1", advertise="127.0.0.1")
    with pytest.raises(lockstep.Refused, match="workers' environment variable DEPTH"):
        run(launcher="env DEPTH=2", advertise="127.0.0.1")
    assert run(launcher="env DEPTH=1 OTHER=2", advertise="127.0.0.1").report["already_finished"]


def test_a_new_plugin_makes_another_job_if_its_group_is_selected_later():
    put_plugin(SITE, "len(importlib.metadata.entry_points().select(group='mine'))")
    answer()
    put(f"{SITE}/second-1.dist-info/METADATA", "Name: second\nVersion: 1\n")
    put(f"{SITE}/second-1.dist-info/entry_points.txt", "[console_scripts]\ntool = second:main\n")
    assert run().report["already_finished"]
    put(f"{SITE}/second-1.dist-info/entry_points.txt", "[mine]\nbetter = second\n")
    with pytest.raises(lockstep.Refused, match="was changed"):
        run()


def test_the_system_s_c_libraries_are_a_part_of_the_job():
    """A link that is turned from one of the system's libraries to another stands for an upgrade."""
    mapped = pathlib.Path("/proc/self/maps").read_text().split()
    libc, libm = (next(file for file in mapped if f"/{name}.so" in file) for name in ("libc", "libm"))
    step = "def step(r): r.write({'v': [hasattr(ctypes.CDLL('./libv.so'), 'cos')]})"
    put("home/program.py", f"# lockstep-input:\nimport ctypes\n{step}")
    os.symlink(libc, "libv.so")
    answer()
    os.remove("libv.so")
    os.symlink(libm, "libv.so")
    with pytest.raises(lockstep.Refused, match=r"libv\.so was changed"):
        run()


@pytest.mark.parametrize("name", ["libhts.so.3", "libmpfr.so.6", "blas/libblas.so.3", "libc.so.6", "libssl.so.3"])
def test_of_the_system_s_libraries_only_the_platform_s_are_left_out(name):
    assert _used._is_platforms(f"/usr/lib/x86_64-linux-gnu/{name}") == (name in ("libc.so.6", "libssl.so.3"))


@pytest.mark.parametrize("library", ["time", "pandas", "pyarrow"])
def test_a_job_that_uses_no_local_time_resumes_in_another_zone(monkeypatch, library):
    fail_in_round_two(f"# lockstep-input:\nimport {library}", "1")
    monkeypatch.setenv("TZ", "XYZ-9")
    assert answer() == [1, 1]


@pytest.mark.parametrize("parse", ["dateutil.parser.parse", "pandas.to_datetime"])
def test_the_zone_counts_if_a_program_parses_dates(monkeypatch, parse):
    fail_in_round_two(f"# lockstep-input:\nimport {parse.rpartition('.')[0]}", f"{parse}('2020-01-01 12:00').hour")
    monkeypatch.setenv("TZ", "XYZ-9")
    with pytest.raises(lockstep.Refused, match="variable TZ"):
        run()


def test_the_zone_counts_if_a_library_may_use_it(monkeypatch):
    put(f"{SITE}/rates.py", "import time\nv = time.localtime(0).tm_hour")
    fail_in_round_two("# lockstep-input:\nimport rates", "rates.v")
    monkeypatch.setenv("TZ", "XYZ-9")
    with pytest.raises(lockstep.Refused, match="variable TZ"):
        run()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="C does not tell what it looks up")
def test_gap_a_variable_that_only_a_library_reads_from_c_is_a_part_of_the_job(monkeypatch):
    put(f"{SITE}/rates.py", "import ctypes\nv = bool(ctypes.CDLL(None).getenv(b'DEPTH'))")
    fail_in_round_two("# lockstep-input:\nimport rates", "rates.v")
    monkeypatch.setenv("DEPTH", "2")
    with pytest.raises(lockstep.Refused):
        run()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the command may have generated the module")
def test_gap_a_second_edit_is_noticed_though_a_step_runs_a_command():
    answer_with_an_edit_in_round_one("os.system('true')")
    put("xx/helper.py", "v = 333")
    with pytest.raises(lockstep.Refused):
        run()


def put_script(monkeypatch, variable):
    put("python", f'#!/bin/sh\nexport {variable}\nexec {sys.executable} "$@"')
    os.chmod("python", 0o755)
    monkeypatch.setenv("LOCKSTEP_PYTHON", os.path.abspath("python"))


@pytest.mark.parametrize(
    ("name", "value"),
    [("GENOME", "os.environ['GENOME']"), ("GENOME", "os.popen('echo $GENOME').read()"), ("TZ", "time.ctime(0)")],
)
def test_a_variable_of_the_script_that_starts_python_is_a_part_of_the_job(monkeypatch, name, value):
    put("home/program.py", f"# lockstep-input:\nimport os, time\ndef step(r): r.write(dict(v=[{value}]))")
    put_script(monkeypatch, f"{name}=XYZ-1")
    run()
    assert run().report["already_finished"]
    put_script(monkeypatch, f"{name}=XYZ-2")
    with pytest.raises(lockstep.Refused, match=f"variable {name}"):
        run()


def test_what_that_script_sets_anew_at_each_start_is_no_setting(monkeypatch):
    put_script(monkeypatch, "WORK=/tmp/$$")
    fail_in_round_two("# lockstep-input:", "bool(os.environ['WORK'] + os.environ['PYTHONHASHSEED'])")
    assert answer() == [True, True]


LATIN_1 = os.fsdecode(b"jos\xe9")


@pytest.mark.parametrize("file", ["scorer.py", "scorer/__init__.py"])
@pytest.mark.parametrize("is_on_the_path", [True, False])
def test_a_library_counts_in_a_folder_whose_name_is_not_utf_8(monkeypatch, file, is_on_the_path):
    if is_on_the_path:
        monkeypatch.setenv("PYTHONPATH", os.path.abspath(LATIN_1))
    load = f"sys.path.append({LATIN_1!a}); import scorer"
    put("home/program.py", f"# lockstep-input:\nimport sys\ndef step(r): {load}; r.write(dict(v=[scorer.v]))")
    put(f"{LATIN_1}/{file}", "v = 1")
    assert answer() == answer() == [1]
    put(f"{LATIN_1}/{file}", "v = 22")
    with pytest.raises(lockstep.Refused, match="scorer"):
        run()


def test_a_program_in_such_a_folder_has_its_data():
    step = "def step(r): r.write(dict(v=[pkgutil.get_data('rates', os.fsdecode(b'caf\\xe9/v'))]))"
    put(f"{LATIN_1}/program.py", f"# lockstep-input:\nimport os, pkgutil, rates\n{step}")
    put(f"{LATIN_1}/rates/__init__.py")
    put(data := os.fsdecode(b"jos\xe9/rates/caf\xe9/v"), "1")
    job = {"out": "out", "workers": 1, "progress": False}
    assert lockstep.run(f"{LATIN_1}/program.py", **job).dataset().to_table()["v"].to_pylist() == [b"1"]
    assert lockstep.run(f"{LATIN_1}/program.py", **job).report["already_finished"]
    put(data, "22")
    with pytest.raises(lockstep.Refused, match="changed"):
        lockstep.run(f"{LATIN_1}/program.py", **job)


def test_the_zone_counts_if_the_standard_library_uses_it(monkeypatch):
    fail_in_round_two("# lockstep-input:\nimport imaplib", "imaplib.Time2Internaldate(0)")
    monkeypatch.setenv("TZ", "XYZ-9")
    with pytest.raises(lockstep.Refused, match="variable TZ"):
        run()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="C does not tell when it uses the zone")
def test_gap_the_zone_counts_if_only_the_data_asks_for_it(monkeypatch):
    put("day", "today")
    fail_in_round_two("# lockstep-input: day\nimport numpy", "str(numpy.array(open('day').read(), 'M8[D]'))")
    monkeypatch.setenv("TZ", "XYZ-9")
    with pytest.raises(lockstep.Refused):
        run()
