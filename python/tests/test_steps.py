"""A step is a process: nothing of it reaches the next, and nothing that it leaves at work is dropped without a word."""

import os
import pathlib
import signal
import subprocess
import sys
import textwrap

import pytest
import test_programs
from test_programs import PRELUDE, wait_until

import lockstep

run = test_programs.run


def column(result, name):
    return result.dataset().to_table()[name].to_pylist()


def install(monkeypatch, name, text):
    """Makes a module importable that is no part of the program."""
    pathlib.Path("site", name).parent.mkdir(parents=True, exist_ok=True)
    pathlib.Path("site", name).write_text(textwrap.dedent(text))
    monkeypatch.setenv("PYTHONPATH", os.path.abspath("site"))


@pytest.mark.parametrize("dies", [False, True])
def test_nothing_but_its_state_reaches_the_next_step(run, monkeypatch, dies):
    pathlib.Path("helper.py").write_text("seen = []")
    install(monkeypatch, "library.py", "seen = []")
    program = f"""
        import builtins, helper, library, pyarrow, sys
        seen = []
        def step(r):
            if {dies} and r.number == 3 and first(r, 0): os._exit(9)
            lists = [seen, helper.seen, library.seen, *(vars(m).setdefault("seen", []) for m in (builtins, sys, pyarrow))]
            r.write({{"n": [sum(map(len, lists)) + ("SEEN" in os.environ) + (os.getcwd() == "/proc")]}})
            for one in lists: one.append(1)
            os.environ["SEEN"] = "1"
            os.chdir("/proc")
            return r.number < 4
        """
    assert column(run(program, workers=1), "n") == [0] * 4


@pytest.mark.parametrize("longest", [0, 1, 2])
def test_the_job_goes_on_while_any_rank_returns_true(run, longest):
    program = f"""
        def step(r):
            mine = range(3 if r.rank == {longest} else 1)
            if r.number <= len(mine): r.write({{"n": [r.number]}})
            return r.number < len(mine)
        """
    assert sorted(column(run(program), "n")) == [1, 1, 1, 2, 3]


HEAD = """
import _thread, asyncio, atexit, multiprocessing, queue, sys, threading
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from multiprocessing.pool import ThreadPool
from threading import Event, Thread, Timer
fork, spawn = multiprocessing.get_context("fork"), multiprocessing.get_context("spawn")
kept, tasks, begun = [], queue.Queue(), Event()
def keep(value): return kept.append(value) or value
def nap(*_): begun.set(), time.sleep(3600)
def write(r): r.write({"n": [1]})
def late(r): nap(), write(r)
def late_by_global(): late(kept[0])
def daemon(target, *args): Thread(target=target, args=args, daemon=True).start()
def timer(function): t = Timer(3600, function); t.daemon = True; t.start()
def loop(): made = asyncio.new_event_loop(); daemon(made.run_forever); return made
def step(r):
    """


@pytest.mark.parametrize(
    ("statement", "message"),
    [
        ("Thread(target=late, args=[r], name='writer').start()", "thread 'writer' is still running"),
        ("Thread(target=nap).start()", "is still running"),
        ("Thread(target=tasks.get).start(); return True", "is still running"),
        ("Thread(target=threading.main_thread().join).start()", "is still running"),
        ("Thread(target=keep(fork.Queue()).get).start()", "is still running"),
        ("daemon(late, r)", "can still reach r"),
        ("daemon(lambda: late(r)); return True", "can still reach r"),
        ("keep(r), daemon(late_by_global)", "can still reach r"),
        ("keep(r), timer(late_by_global)", "can still reach r"),
        ("import helper; helper.r = r; daemon(lambda: (nap(), write(__import__('helper').r)))", "can still reach r"),
        ("sys.r = r; daemon(nap)", "can still reach r"),
        ("daemon(nap, r.write)", "can still reach r"),
        ("tasks.put(r), daemon(lambda: (nap(), write(tasks.get())))", "can still reach r"),
        ("keep(loop()).call_soon_threadsafe(kept[0].call_later, 3600, write, r)", "can still reach r"),
        ("_thread.start_new_thread(late, (r,)), begun.wait()", "can still reach r"),
        ("ThreadPoolExecutor(1).submit(late, r)", "still has a task"),
        ("keep(ThreadPoolExecutor(1)).submit(nap), kept[0].shutdown(wait=False)", "still has a task"),
        ("keep(ProcessPoolExecutor(1)).submit(nap).add_done_callback(lambda _: write(r))", "still has a task"),
        ("keep(fork.Pool(1)).apply_async(nap, callback=lambda _: write(r))", "still has a task"),
        ("keep(ThreadPool(1)).apply_async(late, [r])", "still has a task"),
        ("fork.Process(target=late, args=[r], name='writer').start()", "process 'writer' is still running"),
        ("fork.Process(target=late, args=[r], daemon=True).start()", "is still running"),
        ("spawn.Process(target=nap).start()", "is still running"),
        ("os.fork() or late(r)", "forked can still reach r"),
        ("os.wait() if os.fork() else os._exit(0) if os.fork() else (os.setsid(), note(os.getpid()), late(r))", "forked can"),
        ("atexit.register(write, r)", "used after its step"),
        ("atexit.register(r.write, None)", "used after its step"),
    ],
)
def test_what_may_have_work_left_when_its_step_returns_fails_the_job_at_once(run, statement, message):
    pathlib.Path("helper.py").touch()
    with pytest.raises(lockstep.Failed, match=f"(?s)rank 0 .*{message}") as caught:
        run(HEAD + statement, workers=1, hang_timeout="1h", round_timeout="3m")
    assert (caught.value.report["replacements"], caught.value.report["rounds_saved"]) == (0, 0)
    assert not os.path.exists("out/_SUCCESS")


@pytest.mark.parametrize("delay", [0, 0.001, 0.01, 0.1])
@pytest.mark.parametrize(
    "start",
    [
        "daemon(soon)",
        "Thread(target=soon).start()",
        "keep(ThreadPoolExecutor(1)).submit(soon)",
        "daemon(lambda: (time.sleep(DELAY), ThreadPoolExecutor(1).submit(int).result(), write(r)))",
        "os.fork() or (soon(), os._exit(0))",
    ],
)
def test_a_write_that_races_with_the_step_s_end_is_kept_or_fails_the_job(run, start, delay):
    statement = f"write(r); DELAY = {delay}; soon = lambda: (time.sleep(DELAY), write(r)); {start}"
    try:
        assert run(HEAD + statement, workers=1).rows == 2
    except lockstep.Failed as failure:
        assert "step has returned" in str(failure) or "step had returned" in str(failure)


@pytest.mark.parametrize(
    "statement",
    [
        "keep(r), keep(ThreadPoolExecutor(2)).submit(write, r).result()",
        "keep(r), write(r), keep(ProcessPoolExecutor(2)).submit(int).result()",
        "keep(r), write(r), keep(fork.Pool(2)).map(int, '12'), keep(spawn.Pool(1)).apply(int)",
        "keep(ThreadPool(2)).apply(write, [r])",
        "write(r), keep(fork.Pool(1)).apply_async(nap), kept[0].terminate()",
        "write(r), keep(multiprocessing.Manager()).dict()",
        "write(r), keep(multiprocessing.get_context('forkserver').Pool(1)).apply(int)",
        "write(r), keep(fork.Queue()).put(1)",
        "write(r), daemon(nap)",
        "write(r), keep(r), daemon(time.sleep, 3600)",  # as tqdm's monitor is
        "write(r), keep(loop()); cycle = [r]; cycle.append(cycle)",
        "asyncio.run(asyncio.to_thread(write, r))",
        "keep(Thread(target=write, args=[r])).start(), kept[0].join()",
        "os.wait() if os.fork() else write(r)",
        "write(r), keep(spawn.Process(target=nap, daemon=True)).start()",
        "import duckdb; keep(r).write(keep(duckdb.connect(config={'threads': 4})).sql('SELECT sum(range) n FROM range(999999)'))",
        "import pyarrow.dataset as d, pyarrow as a; keep(r).write(d.dataset(a.table({'n': [1]})).to_table())",
        "import polars; keep(r).write(polars.DataFrame({'n': range(99999)}).lazy().sum().collect())",
    ],
)
def test_what_is_idle_or_cannot_reach_the_round_ends_with_its_step(run, statement):
    program = f"{HEAD}{statement}\n    return r.number < 3"
    result = run(program, workers=1, memory="2GiB", hang_timeout="1h", round_timeout="3m")
    assert (result.rows, result.report["replacements"]) == (3, 0)


def test_a_step_ends_as_python_does_with_its_exit_handlers_and_its_buffers_written(run, capfd):
    program = """
        import atexit, ctypes, sys
        own, sys.stdout = open(HERE / "own", "a"), open(1, "w", closefd=False)
        atexit.register(own.write, "exit ")
        def step(r):
            own.write("step "), print("from Python"), ctypes.CDLL(None).printf(b"from C\\n")
            return r.number < 2
        """
    run(program, workers=1, progress=True)
    assert pathlib.Path("own").read_text() == "step exit step exit "
    said = capfd.readouterr().err
    assert (said.count("from Python"), said.count("from C")) == (2, 2)


ORPHAN = """
def orphan():
    if os.fork() == 0: note(subprocess.Popen(["sleep", "1000"], start_new_session=True).pid), os._exit(0)
    os.wait()
"""


# A Python for which prctl(PR_SET_CHILD_SUBREAPER) fails, by a seccomp filter, as it does on Lambda.
NO_SUBREAPER = f"""#!{sys.executable}
import ctypes, os, struct, sys
PRCTL, SUBREAPER, EPERM, ALLOW = dict(x86_64=157, aarch64=167)[os.uname().machine], 36, 0x50001, 0x7FFF0000
LOAD, IF_EQUAL, RETURN, NO_NEW_PRIVS, SECCOMP = 0x20, 0x15, 6, 38, 22
rules = (LOAD, 0, 0, 0), (IF_EQUAL, 0, 3, PRCTL), (LOAD, 0, 0, 16), (IF_EQUAL, 0, 1, SUBREAPER)
code = b"".join(struct.pack("HBBI", *rule) for rule in (*rules, (RETURN, 0, 0, EPERM), (RETURN, 0, 0, ALLOW)))
prctl, number, kept = ctypes.CDLL(None).prctl, ctypes.c_ulong, ctypes.create_string_buffer(code)
assert prctl(NO_NEW_PRIVS, *map(number, (1, 0, 0, 0))) == 0
assert prctl(SECCOMP, number(2), struct.pack("HP", len(code) // 8, ctypes.addressof(kept))) == 0
os.execv(sys.executable, [sys.executable, *sys.argv[1:]])
"""


@pytest.mark.parametrize("then", ["pass", "first(r, 0) and os._exit(9)"])
def test_no_process_outlives_its_step_where_a_subreaper_is_forbidden(run, monkeypatch, then):
    pathlib.Path("python").write_text(NO_SUBREAPER)
    os.chmod("python", 0o755)
    monkeypatch.setenv("LOCKSTEP_PYTHON", os.path.abspath("python"))
    program = f"""
        import fcntl
        def step(r):
            lock = open(HERE / f"lock{{r.rank}}", "w")
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)  # An earlier step's tool would still hold it.
            tool = subprocess.Popen(["/bin/sleep", "100"], stdin=lock, env={{}}, start_new_session=True)
            note(tool.pid), r.barrier()
            {then}
            r.barrier(), time.sleep(0.2 * r.rank)
            assert tool.poll() is None  # The end of another rank's step has spared it.
            return r.number < 2
        """
    run(program, workers=2)


@pytest.mark.parametrize("then", ["pass", "first(r, 0) and os._exit(9)"])
def test_no_process_outlives_its_step(run, then):
    program = f"""
def step(r):
    for pid in os.listdir(HERE / "pids"):
        if int(pid) != os.getpid() and os.path.exists(f"/proc/{{pid}}"):
            assert open(f"/proc/{{pid}}/stat").read().rpartition(")")[2].split()[19] != (HERE / "pids" / pid).read_text()
    orphan(), note(subprocess.Popen(["sleep", "1000"]).pid)
    {then}
    return r.number < 2
"""
    run(ORPHAN + program, workers=1)


def test_no_orphan_outlives_a_command_that_is_killed(run):
    pathlib.Path("program.py").write_text(PRELUDE + ORPHAN + "def step(r): orphan(), (HERE / 'ready').touch(), time.sleep(1000)")
    command = pathlib.Path(sys.executable).with_name("lockstep")
    with subprocess.Popen([command, "run", "program.py", "--out", "out", "--workers", "1"]) as job:
        wait_until(lambda: os.path.exists("ready"))
        job.send_signal(signal.SIGKILL)


def test_later_steps_start_with_the_libraries_loaded_and_draw_new_numbers(run):
    program = """
        import random, sys
        loaded = {"duckdb", "numpy", "pandas", "pyarrow"} <= set(sys.modules)
        import duckdb, numpy, pandas, polars, pyarrow.compute
        def step(r):
            drawn = [random.random(), numpy.random.rand(), pyarrow.compute.random(1)[0].as_py()]
            drawn += [duckdb.sql("SELECT random()").fetchall()[0][0], polars.Series(range(10**6)).sample(2).sum() / 7.0]
            r.write(pandas.DataFrame({"loaded": loaded, "drawn": drawn}))
            return r.number < 4
        """
    result = run(program, workers=1, memory="2GiB")
    assert column(result, "loaded") == [False] * 5 + [True] * 15
    assert len(set(column(result, "drawn"))) == 20


@pytest.mark.parametrize(
    ("before", "imports"),
    [
        ('"""What it does."""\nimport os, lockstep', ["None"]),
        ("import os; os.environ['SETTING'] = 'mine'", ["mine", "mine"]),
        ("import wave", ["mine", "mine"]),
        ("from settings import *", ["mine", "mine"]),
    ],
)
def test_a_library_that_the_program_begins_with_is_imported_once(monkeypatch, before, imports):
    setting = "import os; os.environ['SETTING'] = 'mine'"
    install(monkeypatch, "scipy.py", "import os; print(os.environ.get('SETTING'), file=open('imports', 'a'), flush=True)")
    install(monkeypatch, "settings.py", setting)
    pathlib.Path("wave.py").write_text(setting)
    pathlib.Path("program.py").write_text(f"{before}\nimport scipy\ndef step(r): return r.number < 3")
    lockstep.run("program.py", out="out", workers=1)
    assert pathlib.Path("imports").read_text().split() == imports


@pytest.mark.parametrize(("program", "error"), [("import scipy", "ZeroDivisionError"), ("import scipy as", "SyntaxError")])
def test_a_mistake_in_the_first_import_is_the_step_s(monkeypatch, program, error):
    install(monkeypatch, "scipy.py", "1 / 0")
    pathlib.Path("program.py").write_text(program)
    with pytest.raises(lockstep.Failed, match=f"(?s)rank 0 raised.*{error}"):
        lockstep.run("program.py", out="out", workers=1)


def test_a_library_gets_the_settings_that_the_program_makes_before_importing_it(run, monkeypatch):
    install(monkeypatch, "duckdb.py", "import os; setting = os.environ.get('SETTING'); os.environ['ITS_OWN'] = '1'")
    program = """
        assert "SETTING" not in os.environ
        os.environ["SETTING"] = "mine"
        import duckdb
        def step(r):
            assert (duckdb.setting, os.environ["ITS_OWN"]) == ("mine", "1")
            return r.number < 3
        """
    run(program, workers=1)


def test_the_parts_of_scikit_learn_stay_loaded_but_not_a_switch_that_one_step_has_imported(run, monkeypatch):
    for name in "__init__", "svm", "experimental/__init__", "experimental/enable":
        install(monkeypatch, f"sklearn/{name}.py", "")
    program = """
        import sys
        def step(r):
            if r.number == 1: import sklearn.svm, sklearn.experimental.enable
            assert "sklearn.svm" in sys.modules and ("sklearn.experimental.enable" in sys.modules) == (r.number == 1)
            return r.number < 2
        """
    run(program, workers=1)


@pytest.mark.parametrize("name", ["library", "duckdb"])
def test_a_library_that_starts_a_thread_when_imported_has_it_in_every_step(run, monkeypatch, name):
    install(monkeypatch, f"{name}.py", "import concurrent.futures as f; pool = f.ThreadPoolExecutor(1); pool.submit(int)")
    run(f"import {name}\ndef step(r): return {name}.pool.submit(int).result(60) or r.number < 3", workers=1)


def test_the_libraries_that_a_step_shares_with_its_parent_count_once(run):
    program = """
        import pandas
        def step(r):
            r.write({"n": [1]})
            return r.number < int(r.args)
        """
    alone, forked = (run(program, workers=1, args=n, out=n).report["ranks"][0]["peak_rss_bytes"] for n in "13")
    assert forked < 1.25 * alone


@pytest.mark.parametrize(
    "program",
    ["import pyarrow\ndef step(r): os._exit(9)", "def step(r): import pyarrow", "def step(r): r.write({'n': [1]})"],
)
def test_an_old_pyarrow_is_refused(run, monkeypatch, program):
    install(monkeypatch, "pyarrow/__init__.py", "__version__ = '21.0.0'")
    with pytest.raises(lockstep.Refused, match="has pyarrow 21.0.0: install pyarrow 22"):
        run(program, workers=1)


def test_pools_that_are_just_ending_by_themselves_never_fail_a_step(run):
    statement = """ThreadPoolExecutor(4).submit(r.save, 1).result(), ThreadPool(2).apply(r.save, [1])
    ProcessPoolExecutor(2, fork).submit(int).result()
    return r.number < 40"""
    assert run(HEAD + statement, workers=4).report["rounds_saved"] == 40


SLOW = """
from concurrent.futures.process import _ExecutorManagerThread
from multiprocessing.pool import Pool
def delay(kind, name, seconds, wrap=lambda function: function):
    was = getattr(kind, name)
    setattr(kind, name, wrap(lambda *args: (begun.set(), time.sleep(seconds), was(*args))[2]))
def executor():  # Its pipe is closed under whoever wakes it without its lock.
    delay(_ExecutorManagerThread, "join_executor_internals", 0.1)
    made = ProcessPoolExecutor(1, fork)
    made.submit(int).result(), delay(made._executor_manager_thread_wakeup._writer, "_send", 0.3)
def pool():  # Its own thread is the last to hold it.
    delay(Pool, "_terminate_pool", 1, staticmethod)
    fork.Pool(1).apply_async(time.sleep, [0.1])
    begun.wait()
"""


@pytest.mark.parametrize("statement", ["executor()", "pool()"])
def test_a_pool_that_is_slow_to_end_by_itself_does_not_fail_a_step(run, statement):
    run(SLOW + HEAD + statement, workers=1)


def test_no_process_outlives_a_step_whose_parent_is_killed(run):
    program = """
        import fcntl
        def step(r):
            lock = open(HERE / "lock", "w")
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)  # The first attempt's tool would still hold it.
            if first(r, 0):
                note(subprocess.Popen(["sleep", "100"], stdin=lock, start_new_session=True).pid)
                os.kill(os.getppid(), 9)
        """
    run(program, workers=1)


def test_a_step_and_its_tools_can_print_when_nobody_reads_that():
    step = "def step(r): print('x' * 200_000), subprocess.run(['echo', 'y'], check=True)"
    pathlib.Path("program.py").write_text(f"import subprocess\n{step}")
    command = [pathlib.Path(sys.executable).with_name("lockstep"), "run", "program.py", "--out", "out", "--workers", "1"]
    reader, writer = os.pipe()
    os.close(reader)
    with open(writer, "w") as broken:
        subprocess.run(command, stdout=broken, stderr=broken, check=True)


@pytest.mark.parametrize(
    "call",
    [
        "r.rank or r.write({'a': a})",
        "assert is_whole(r.broadcast(a))",
        "assert list(map(is_whole, r.deliver({} if r.rank else {1: a}).values())) == [True] * r.rank",
    ],
)
def test_a_step_can_write_or_send_half_of_its_memory(call):
    program = f"""
        import numpy, pyarrow
        def step(r):
            a = None if r.rank else numpy.random.default_rng(1).integers(2**63, size=r.memory // 2 // 8)
            def digest(a): return len(a), a.sum(), a[::100_000].tolist()
            def is_whole(b): return digest(b) == wanted
            wanted = r.broadcast(r.rank or digest(a))
            {call}
        """
    pathlib.Path("program.py").write_text(textwrap.dedent(program))
    lockstep.run("program.py", out="out", workers=2, memory="1GiB", progress=False)


@pytest.mark.parametrize("call", ["gather", "all_gather"])
def test_a_step_can_gather_most_of_its_memory(call):
    program = f"""
        def step(r):
            size = r.memory // 12
            values = r.{call}(bytes([r.rank + 1]) * size)
            assert values is None or [v.count(i + 1) for i, v in enumerate(values)] == [size] * 8
        """
    pathlib.Path("program.py").write_text(textwrap.dedent(program))
    lockstep.run("program.py", out="out", workers=8, memory="512MiB", progress=False)
