"""Programs in Python: what a step sees, and what becomes of a step that raises, dies or hangs."""

import concurrent.futures
import contextlib
import decimal
import os
import pathlib
import signal
import subprocess
import sys
import textwrap
import threading
import time

import duckdb
import pyarrow.fs
import pyarrow.parquet as pq
import pytest

import lockstep
from lockstep import _leftovers

PROGRAMS = pathlib.Path(__file__).parent / "programs"
# Marks that outlast a worker: first() is true once in a job, and pids/ has every process that ran the program.
PRELUDE = """
import os, pathlib, signal, subprocess, time
HERE = pathlib.Path(__file__).parent
def note(pid): (HERE / "pids" / str(pid)).write_text(open(f"/proc/{pid}/stat").read().rpartition(")")[2].split()[19])
def first(r, rank=1): return r.rank == rank and not (HERE / "mark").exists() and not (HERE / "mark").touch()
note(os.getpid())
"""


def is_alive(pid):
    """A busy machine soon gives the number to another process, so the time of its start is noted too."""
    try:
        stat = pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return False
    return stat[0] != "Z" and pathlib.Path("pids", pid).read_text() in ("", stat[19])


def wait_until(condition):
    for _ in range(6000):
        if condition():
            return
        time.sleep(0.01)
    pytest.fail("it never happened")


@pytest.fixture
def run():
    """Runs a program's text on three ranks. No process that it has noted may outlive the job."""

    def run(text, **flags):
        pathlib.Path("program.py").write_text(PRELUDE + textwrap.dedent(text))
        return lockstep.run("program.py", **{"out": "out", "workers": 3, "progress": False} | flags)

    os.mkdir("pids")
    yield run
    wait_until(lambda: not any(map(is_alive, os.listdir("pids"))))


@pytest.mark.parametrize(("ranks", "flags"), [(1, {}), (7, {}), (7, {"exchange": "store"}), (64, {"topology": "grid"})])
def test_every_collective(ranks, flags):
    result = lockstep.run(PROGRAMS / "collectives.py", out="out", workers=ranks, args="2 0 0", **flags)
    assert sorted(result.dataset().to_table()["n"].to_pylist()) == list(range(2 * 100 * ranks))
    assert result.report["rounds_saved"] == 2


@pytest.mark.parametrize("program", ["keys.py", "values.py", "tables.py"])
def test_what_checks_itself(program):
    lockstep.run(PROGRAMS / program, out="out", workers=5)


def test_rank_0_decides_on_another_round_and_one_process_runs_them_all(run):
    result = run(
        """
        import sys
        def step(r):
            assert (r.ranks, r.args, sys.executable) == (3, "a, 'b'", os.environ["LOCKSTEP_PYTHON"])
            assert r.load() == (None, "one", "one")[r.number - 1]
            if r.number == 1:
                r.save("overwritten"), r.save("one")
                assert r.load() is None
            assert len(set(r.all_gather(hash("text")))) == 1
            print('{"event": "not one"}')
            return r.number < 3 if r.rank == 0 else r.number == 3
        """,
        args="a, 'b'",
        events="events",
    )
    assert result.report["rounds_saved"] == len(os.listdir("pids")) == 3
    assert result.dataset().count_rows() == 0
    assert "not one" not in pathlib.Path("events").read_text()


def test_the_command_runs_a_program_under_the_python_that_it_was_installed_for():
    pathlib.Path("my-program.py").write_text(f"import sys, lockstep\ndef step(r): assert sys.prefix == {sys.prefix!r}")
    command = pathlib.Path(sys.executable).with_name("lockstep")
    subprocess.run([command, "run", "my-program.py", "--out", "out", "--workers", "2"], env={"PATH": "/usr/bin:/bin"}, check=True)


def test_a_job_keeps_the_source_that_it_was_submitted_with(run):
    os.mkdir("tools")
    pathlib.Path("tools/__init__.py").write_text("from .inner import ANSWER")
    pathlib.Path("tools/inner.py").write_text("import sys, helper as h; ANSWER = h.ANSWER")
    pathlib.Path("helper.py").write_text("ANSWER = 42")
    program = """
        from tools import ANSWER
        def step(r):
            assert ANSWER == 42
            if first(r):
                (HERE / "helper.py").write_text("ANSWER = 'edited'")
                os._exit(0)
        """
    assert run(program).report["replacements"] == 1
    with pytest.raises(lockstep.Refused, match="helper.py"):
        run(program)
    pathlib.Path("helper.py").write_text("ANSWER = 42")
    assert run(program).report["already_finished"]


@pytest.mark.parametrize(
    ("statement", "message"),
    [
        ("{}['missing'] if r.rank == 2 else r.barrier()", r"(?s)rank 2 .*program.py\", line 8, in step.*KeyError: 'missing'"),
        ("r.rank == 2 and exit(0)", "(?s)rank 2 .*SystemExit"),
        ("r.all_reduce(1, lambda a, b: a / 0)", "(?s)rank 0 .*ZeroDivisionError"),
        ("r.all_reduce(1, 'mean')", "op is 'mean'"),
        ("r.broadcast(1, root=3)", "no rank 3"),
        ("r.all_to_all([1, 2])", "each of the 3 ranks"),
        ("r.shuffle({'a': [1]}, by='k')", "cannot shuffle by"),
        ("r.barrier() if r.rank else r.all_gather(1)", "same collectives"),
        ("with __import__('contextlib').suppress(TypeError): r.all_reduce(None, 'sum')", "must not catch"),
        ("r.all_reduce(1, 'sum' if r.rank else 'max')", r"rank \d called all_reduce with the op .*, but rank \d called"),
        ("r.scan(1, (lambda a, b: a + b) if r.rank < 2 else (lambda a, b: a * b))", "same collectives"),
        ("r.reduce_scatter([1, 2, 3], 'sum') if r.rank else r.all_to_all([1, 2, 3])", "same collectives"),
        ("r.shuffle({'a': [1], 'b': [2]}, by=['a', 'b'] if r.rank else ['b', 'a'])", "same collectives"),
        ("r.all_reduce(__import__('numpy').ones(3 if r.rank else 1), 'sum')", "different shapes"),
        ("r.all_reduce(__import__('pandas').Series({r.rank: 1}), 'sum')", "different labels"),
        ("r.all_reduce((1.0 if r.rank else float('nan'), r.rank), 'max')", "not defined"),
        ("r.shuffle({'k': [__import__('decimal').Decimal('0.1') if r.rank else 0.1]}, by='k')", "would change its values"),
        ("import pandas; r.shuffle({'k': pandas.Categorical([1], [1, 2] if r.rank else [2, 1], True)}, 'k')", "ordered categ"),
        ("import polars; r.write(polars.DataFrame({'v': [object()]}))", "addresses"),
        ("import pandas; r.shuffle({'k': pandas.Categorical(['low' if r.rank else 'high'], ordered=True)}, 'k')", "ordered cat"),
        ("import pandas as p; r.write(p.DataFrame({'t': [p.Period('2020-01', 'MMD'[r.rank])]}))", "column t as"),
        ("r.all_reduce((1, 2), (lambda a, b: a * 2) if r.rank else (lambda a, b: a * 3))", "same collectives"),
        ("r.shuffle({'k': ['a' if r.rank else b'a']}, by='k')", "would change its values"),
        ("r.write({'total': [sum([0.4] * r.rank)]})", "rank 1 wrote the column total as double.* rank 0, has it as int64"),
        ("r.write({'a': [1]} | ({'b': [1]} if r.number == 2 else {})); return r.number < 2", "no such column"),
        ("r.write({'id': [2**53 + 1 if r.rank else 0.5]})", "column id as int64"),
        ("import decimal; r.write({'d': [decimal.Decimal('0.1250' if r.rank else '1.25')]})", "column d as decimal"),
        ("import decimal; r.write({'d': [decimal.Decimal('-10.0' if r.rank else '1.25')]})", "column d as decimal"),
        (
            "import pyarrow as a; r.write({'d': a.array([382], a.decimal128(19, 16) if r.rank else a.decimal32(9, 1))})",
            "column d as decimal",
        ),
        ("import decimal; r.write({'d': [decimal.Decimal('0.1') if r.rank else 0.5]})", "column d as decimal"),
        ("import decimal; r.write({'d': [0.125 if r.rank else decimal.Decimal('1.25')]})", "column d as double"),
        ("import pyarrow as a; r.write({'d': [0.5] if r.rank else a.array([1], a.decimal128(38, 25))})", "column d as double"),
        ("import pyarrow as a; r.write({'d': [7] if r.rank else a.array([1], a.decimal128(18, 2))})", "column d as int64"),
        (
            "import pyarrow as a; r.write({'v': [[1, 2]] if r.rank else a.array([[1]], a.list_(a.int64(), 1))})",
            "column v as list",
        ),
        ("import pyarrow as a; r.write({'v': a.nulls(1, a.list_(a.int8())) if r.rank else ['a']})", "column v as list"),
        (
            "import pyarrow as a; t = a.struct([a.field('n', 'i8', False)]); "
            "r.write({'v': [{'n': None}] if r.rank else a.array([(1,)], t)})",
            "column v as struct",
        ),
        ("import numpy; r.write({'v': [2049] if r.rank else numpy.float16([1])})", "column v as int64"),
        ("import numpy; r.write({'v': [0.1] if r.rank else numpy.float16([1])})", "column v as double"),
        ("import pyarrow as a; r.write({'v': [b'ab', b'c'] if r.rank else a.array([b'ab'], a.binary(2))})", "column v as binary"),
        ("r.write({'v': [[] if r.rank else 'text']})", "no such column"),
        ("import numpy; r.write({'m': [[{'n': 128 if r.rank else numpy.int8(1)}]]})", "column m.element.n as int64"),
        ("import numpy; r.write({'t': numpy.array([1], 'M8[ns]' if r.rank else 'M8[us]')})", "column t as timestamp"),
        ("import pandas; r.write({'c': pandas.Categorical(list('bc' if r.rank else 'ad'), ordered=True)})", "ordered categ"),
        ("import numpy; r.all_reduce(numpy.ones(3 if r.rank else 1), numpy.add)", "different shapes"),
        ("r.scan([1], (lambda a, b: [n + 1 for n in a]) if r.rank else (lambda a, b: [n - 1 for n in a]))", "same collectives"),
        ("op = max if r.rank else min; r.all_reduce([1], lambda a, b: list(map(op, a, b)))", "same collectives"),
    ],
)
def test_a_mistake_fails_the_job_at_once(run, statement, message):
    with pytest.raises(lockstep.Failed, match=message) as caught:
        run(f"def step(r):\n    {statement}")
    assert caught.value.report["replacements"] == 0 and not os.path.exists("out/_SUCCESS")


def test_a_call_that_is_interrupted_fails_the_job_even_if_the_step_goes_on(run):
    program = """
        def step(r):
            r.barrier()
            if r.rank == 0:
                signal.signal(signal.SIGALRM, lambda *_: (HERE / "interrupted").touch() or 1 / 0), signal.alarm(1)
            while r.rank and not (HERE / "interrupted").exists():
                time.sleep(0.01)
            try: r.all_gather(1000)
            except ZeroDivisionError: pass
            r.all_gather(0)
        """
    with pytest.raises(lockstep.Failed, match="(?s)ZeroDivisionError.*must not catch"):
        run(program)


def test_a_round_waits_for_the_threads_that_may_still_write(run):
    program = """
        import concurrent.futures, threading
        pool, kept = concurrent.futures.ThreadPoolExecutor(1), []
        def write(r): time.sleep(0.5), r.write({"n": [1]})
        def step(r):
            kept.append(r)
            pool.submit(write, r) if r.rank else threading.Thread(target=write, args=[r]).start()
        """
    assert run(program).rows == 3


@pytest.mark.parametrize(
    "start",
    [
        "threading.Thread(target=lambda: (begun.set(), write()), daemon=True).start(), begun.wait()",
        "pool.submit(time.sleep, 0.5).add_done_callback(write)",
        "threading.Thread(target=lambda: write(pool.submit(time.sleep, 0.5).result())).start()",
    ],
)
def test_a_round_waits_for_daemons_and_for_pools_of_processes(run, start):
    program = f"""
        import concurrent.futures, threading
        pool, begun = concurrent.futures.ProcessPoolExecutor(1), threading.Event()
        def step(r):
            def write(_=None): time.sleep(0.2), r.write({{"n": [1]}})
            {start}
        """
    assert run(program, workers=1).rows == 1


@pytest.mark.parametrize("body", ["while True: ahead.put(r.rank)", "while not done.wait(0.5): r.rank"])
def test_a_thread_that_holds_a_round_may_outlast_it(run, body):
    program = f"""
        import queue, threading
        ahead, done = queue.Queue(1), threading.Event()
        def background(r):
            {body}
        def step(r):
            if r.number == 1:
                threading.Thread(target=background, args=[r]).start()
            return r.number < 3 or done.set()
        """
    assert run(program, workers=1, hang_timeout="6s").report["rounds_saved"] == 3


@pytest.mark.parametrize(
    "start",
    [
        "Thread(target=slow, args=[r], daemon=True).start()",
        "Thread(target=Writer(r).run, daemon=True).start()",
        "Thread(target=lambda: (compute(), write(r)), daemon=True).start()",
        "timer = Timer(0.5, r.write, [{'n': [1]}]); timer.daemon = True; timer.start()",
        "Thread(target=lambda: [slow(r) for _ in range(1)], daemon=True).start()",
        "pools.append(fork.Pool(1)), pools[0].apply_async(compute, callback=lambda _: write(r))",
        "Thread(target=asyncio.run, args=[later(r)], daemon=True).start()",
        "fork.Process(target=slow, args=[r]).start()",
        "fork.Process(target=Writer(r).run, daemon=True).start()",
        "os.fork() or (time.sleep(0.2), write(r), os._exit(0))",
    ],
)
def test_a_round_waits_for_a_write_that_is_still_to_come(run, start):
    program = f"""
        import asyncio, multiprocessing, pyarrow.parquet
        from threading import Thread, Timer
        fork, pools = multiprocessing.get_context("fork"), []
        def compute(): time.sleep(6)  # A daemon that names no write gets 5 s.
        def write(r): r.write({{"n": [1]}})
        def slow(given): compute(), given.write({{"n": [1]}})
        async def later(r): await asyncio.to_thread(compute), write(r)
        class Writer:
            def __init__(self, r): self.round = r
            def run(self): compute(), self.flush()
            def flush(self): self.round.write({{"n": [1]}})
        def step(r):
            {start}
        """
    assert run(program, workers=1, hang_timeout="1m").rows == 1


@pytest.mark.parametrize(
    "start",
    [
        "Thread(target=lambda: [(compute(), write(r)) for _ in range(1)]).start()",
        "Thread(target=lambda: (ready.wait(), write(r))).start(), Thread(target=lambda: (compute(), ready.set())).start()",
        "tasks = [compute, lambda: write(r)]; Thread(target=lambda: [task() for task in tasks]).start()",
        "Thread(target=lambda: (compute(), Child(r).flush())).start()",
        "pool.submit(compute), pool.submit(r.write, {'n': [1]})",
        "Thread(target=lambda: (compute(), getattr(r, 'WRITE'.lower())({'n': [1]}))).start()",
        "Thread(target=work_off, args=[[[compute, lambda: write(r)]]]).start()",
        "Thread(target=imports, args=[r]).start()",
        "Thread(target=lambda: (compute(), library(r))).start()",
    ],
)
def test_the_last_step_waits_without_a_limit_for_a_thread_that_can_write(run, start):
    pathlib.Path("helper.py").write_text("def flush(r): r.write({'n': [1]})")
    program = f"""
        import concurrent.futures, pyarrow.parquet
        from threading import Event, Thread
        ready, pool = Event(), concurrent.futures.ThreadPoolExecutor(1)
        library = eval("lambda r: r.write({{'n': [1]}})", {{"__name__": "installed"}})
        def compute(): subprocess.run(["timeout", "6", "sh", "-c", "while :; do :; done"])
        def write(r): r.write({{"n": [1]}})
        def work_off(batches):
            for task in batches.pop(): task()
        def imports(r):
            compute()
            from helper import flush
            flush(r)
        class Parent:
            def flush(self): write(self.round)
        class Child(Parent):
            def __init__(self, r): self.round = r
        def step(r):
            {start}
        """
    assert run(program, workers=1, hang_timeout="4s").rows == 1


@pytest.mark.parametrize(
    ("task", "work"),
    [
        ("[compute, lambda: kept[0].write({'n': [1]})]", "for task in tasks.get(): task()"),
        ("write", "tasks.get()(compute())"),
        ("(write(0) for _ in 'a')", "for _ in zip(map(compute, 'a'), tasks.get()): pass"),
        ("step", "tasks.get()(compute() or kept[0])"),
        ("__import__('helper').flush", "tasks.get()(compute() or kept[0])"),
    ],
)
def test_the_last_step_waits_for_a_write_that_no_variable_holds(run, task, work):
    pathlib.Path("helper.py").write_text("def flush(r): r.write({'n': [1]})")
    program = f"""
        import pyarrow.parquet, queue, threading
        tasks, kept = queue.Queue(), []
        def compute(_=None): subprocess.run(["timeout", "6", "sh", "-c", "while :; do :; done"])
        def write(_): kept[0].write({{"n": [1]}})
        def work():
            {work}
        def step(r):
            if kept: return r.write({{"n": [1]}})
            kept.append(r), tasks.put({task}), threading.Thread(target=work).start()
        """
    assert run(program, workers=1, hang_timeout="4s").rows == 1


def test_a_module_of_the_program_is_not_taken_for_the_library_of_that_name(run):
    pathlib.Path("wave.py").write_text("def flush(r): r.write({'n': [1]})")
    program = """
        import threading, wave
        def compute(): subprocess.run(["timeout", "6", "sh", "-c", "while :; do :; done"])
        def step(r): threading.Thread(target=lambda: (compute(), wave.flush(r))).start()
        """
    assert run(program, workers=1, hang_timeout="4s").rows == 1


def test_the_last_step_waits_for_a_thread_that_computes_a_file_of_its_own(run):
    program = """
        import threading
        def work(r):
            end = time.monotonic() + 6
            while time.monotonic() < end: pass
            (HERE / f"own-{r.rank}").touch()
        def step(r): threading.Thread(target=work, args=[r]).start()
        """
    run(program, workers=1, hang_timeout="4s")
    assert os.path.exists("own-0")


@pytest.mark.parametrize("then", ["time.sleep(2)", "subprocess.run(['timeout', '6', 'sh', '-c', 'while :; do :; done'])"])
def test_the_last_step_waits_for_a_thread_that_computes_and_then_waits_to_make_a_file_of_its_own(run, then):
    program = f"""
        import threading
        def work(r):
            end = time.monotonic() + 3
            while time.monotonic() < end: pass
            {then}
            (HERE / "own").touch()
        def step(r): threading.Thread(target=work, args=[r]).start()
        """
    run(program, workers=1, hang_timeout="4s")
    assert os.path.exists("own")


@pytest.mark.parametrize(
    "start",
    [
        "Thread(target=lambda: (os.system(BUSY), own(), r.rank)).start()",
        "Thread(target=lambda: (os.system(BUSY), own())).start()",
        "threads.submit(time.sleep, 1), threads.submit(own)",
        "processes.submit(os.system, BUSY), processes.submit(own)",
        "Thread(target=lambda: (threads.submit(slowly), ready.set()), daemon=True).start(), ready.wait()",
        "multiprocessing.get_context('spawn').Process(target=slowly).start()",
        "Thread(target=lambda: (ready.wait(), own())).start(); "
        "Thread(target=lambda: (os.system(BUSY), ready.set()), daemon=True).start()",
        "Thread(target=lambda: (ready.wait(), own())).start(); "
        "signal.signal(signal.SIGALRM, lambda *_: ready.set()), signal.alarm(1)",
        "Thread(target=lambda: (ready.wait(), own())).start(); "
        "signal.signal(signal.SIGCHLD, lambda *_: ready.set()), subprocess.Popen(BUSY, shell=True)",
    ],
)
def test_the_last_step_waits_for_all_that_python_waits_for_at_its_exit(run, start):
    program = f"""
        import concurrent.futures, multiprocessing
        from threading import Event, Thread
        BUSY, ready = "timeout 7 sh -c 'while :; do :; done'", Event()
        threads, processes = concurrent.futures.ThreadPoolExecutor(1), concurrent.futures.ProcessPoolExecutor(1)
        def own(): (HERE / "own").touch()
        def slowly(): os.system(BUSY), own()
        def step(r):
            {start}
        """
    run(program, workers=1, hang_timeout="4s")
    assert os.path.exists("own")


def test_a_long_wait_for_a_thread_that_computes_is_not_taken_for_a_hang(run):
    program = """
        import threading
        def work(r):
            end = time.monotonic() + 21
            while time.monotonic() < end: sum(range(200_000)), time.sleep(0.02)
            r.write({"n": [1]})
        def step(r): r.write({"n": [1]}), threading.Thread(target=work, args=[r]).start()
        """
    result = run(program, workers=1, hang_timeout="2s")
    assert (result.rows, result.report["replacements"]) == (2, 0)


@pytest.mark.parametrize(
    "start",
    [
        "threads.submit(int).result(), processes.submit(int).result()",
        "kept.append(multiprocessing.Manager()), kept.append(multiprocessing.Pool(1))",
        "threading.Thread(target=lambda: tasks.get()).start()",
        "threading.Thread(target=lambda: tasks.get()).start(), signal.signal(signal.SIGTERM, lambda *_: tasks.put(None))",
        "threading.Thread(target=lambda: tasks.get()).start(), logging.handlers.QueueListener(queue.Queue()).start()",
        "threading.Thread(target=lambda: tasks.get()).start(), signal.alarm(3600)",
        "threading.Thread(target=time.sleep, args=[3600], daemon=True).start()",
    ],
)
def test_what_is_idle_or_a_library_s_daemon_keeps_a_job_neither_from_recovering_nor_from_ending(run, start):
    program = f"""
        import concurrent.futures, logging.handlers, multiprocessing, queue, threading
        threads, processes = concurrent.futures.ThreadPoolExecutor(1), concurrent.futures.ProcessPoolExecutor(1)
        tasks, kept = queue.Queue(), []
        def step(r):
            {start}
            if r.number == 2 and first(r, 0): os._exit(9)
            return r.number < 2
        """
    assert run(program, workers=1, hang_timeout="1h", round_timeout="1m").report["replacements"] == 1


@pytest.mark.parametrize("recovery", ["round", "confined"])
@pytest.mark.parametrize("wait", ["go.wait(3600)", "go.wait()"])
def test_a_step_runs_again_if_a_thread_that_it_left_at_work_is_lost(run, wait, recovery):
    program = f"""
        import threading
        go = threading.Event()
        def step(r):
            r.write({{"n": [r.number]}})
            if r.number == 2: threading.Thread(target=lambda: ({wait}, (HERE / f"own-{{r.rank}}").touch())).start()
            if r.number == 4 and first(r): os._exit(9)
            if r.number == 4: go.set()
            return r.number < 4
        """
    result = run(program, workers=2, hang_timeout="4s", recovery=recovery)
    assert os.path.exists("own-0") and os.path.exists("own-1")
    assert sorted(result.dataset().to_table()["n"].to_pylist()) == [1, 1, 2, 2, 3, 3, 4, 4]


@pytest.mark.parametrize("wait", ["tasks.put(2)", "tasks.join()"])
def test_a_step_runs_again_if_a_producer_that_it_left_waiting_for_a_queue_is_lost(run, wait):
    program = f"""
        import queue, threading
        tasks = queue.Queue(1)
        def produce(): {wait}, (HERE / "own").touch()
        def step(r):
            if r.number == 1: tasks.put(1), threading.Thread(target=produce).start()
            if r.number == 2 and first(r, 0): os._exit(9)
            if r.number == 2 and tasks.full(): tasks.get(), tasks.task_done()
            return r.number < 2
        """
    run(program, workers=1)
    assert os.path.exists("own")


@pytest.mark.parametrize("recovery", ["round", "confined"])
@pytest.mark.parametrize("wait", ["main.join()", "while main.is_alive(): time.sleep(0.01)"])
def test_the_main_thread_ends_for_those_that_watch_it_after_the_last_step_and_no_sooner(run, wait, recovery):
    program = f"""
        import threading
        main, seen = threading.main_thread(), []
        def watch(rank):
            {wait}
            (HERE / f"own-{{rank}}").write_text(str(seen[-1]))
        def step(r):
            assert main.is_alive()
            seen.append(r.number)
            if r.number == 2: threading.Thread(target=watch, args=[r.rank]).start()
            while r.number == 3 and r.rank == 1 and not (HERE / "own-0").exists(): time.sleep(0.01)
            if r.number == 3 and first(r): os._exit(9)
            return r.rank == 0 and r.number < 3
        """
    run(program, workers=2, hang_timeout="6s", round_timeout="1m", recovery=recovery)
    assert [pathlib.Path(f"own-{rank}").read_text() for rank in (0, 1)] == ["3", "3"]


def test_the_main_thread_does_not_end_while_a_thread_is_writing(run):
    program = """
        import threading
        def work(r):
            for n in range(5):
                time.sleep(0.1)
                if threading.main_thread().is_alive(): r.write({"n": [n]})
        def step(r): threading.Thread(target=work, args=[r]).start()
        """
    assert run(program, workers=2, hang_timeout="5m").dataset().count_rows() == 10


@pytest.mark.parametrize(
    "handler",
    [
        "functools.partial(wake, ready)",
        "Waker()",
        "functools.partial(Waker())",
        "functools.partial(functools.cache(functools.partial(wake, ready)))",
        "Woken",
        "signals.put",
    ],
)
def test_the_last_step_waits_for_a_thread_that_any_kind_of_handler_would_wake(run, handler):
    wait = "signals.get()" if handler == "signals.put" else "ready.wait()"
    program = f"""
        import functools, queue, subprocess, threading
        ready, signals = threading.Event(), queue.Queue()
        def wake(event, *_): event.set()
        class Waker:
            def __call__(self, *_): ready.set()
        class Woken:
            def __init__(self, *_): ready.set()
        def step(r):
            signal.signal(signal.SIGCHLD, {handler}), subprocess.Popen(["sleep", "1"])
            threading.Thread(target=lambda: ({wait}, r.write({{"n": [1]}}))).start()
        """
    assert run(program, workers=1, hang_timeout="1m").dataset().count_rows() == 1


WAITER = """
    import threading
    go = threading.Event()
    def step(r):
        r.write({"n": [r.number]})
        if r.number == 2: threading.Thread(target=lambda: (go.wait(), (HERE / f"own-{r.rank}").touch()), name="waiter").start()
        if r.number > 2: trouble(r)
        if r.number == 7: go.set()
        return r.rank == 0 and r.number < 7
    def trouble(r):
        """


def test_a_job_goes_back_for_a_thread_as_often_as_it_gets_further_whatever_the_thread_s_rank_returned(run):
    program = WAITER.replace("if r.number == 2:", "if r.number == 2 and r.rank == 1:")
    dies = "if r.rank == 0 and not (mark := HERE / str(r.number)).exists(): mark.touch(), os._exit(9)"
    assert run(program + dies, workers=2).rows == 14
    assert os.path.exists("own-1")


def test_a_job_that_gets_no_further_for_a_lost_thread_names_it_and_can_be_resumed(run):
    program = WAITER + "if r.number == 4 and not (HERE / 'mended').exists(): os._exit(9)"
    with pytest.raises(lockstep.Failed, match="went back 3 times to round 2.*'waiter'") as caught:
        run(program, workers=1)
    assert "store" not in str(caught.value)
    pathlib.Path("mended").touch()
    assert run(program, workers=1).rows == 7
    assert os.path.exists("own-0")


def test_a_job_does_not_go_back_for_a_thread_that_only_ticks(run):
    program = """
        import logging, sys, threading
        done, log = threading.Event(), logging.getLogger()
        class Progress(threading.Thread):
            def __init__(self): super().__init__(); self.done = done
            def run(self):
                began = time.time()
                while not self.done.wait(0.5): log.info("at work"), print(f"{time.time() - began:.0f} s", file=sys.stderr)
        def step(r):
            if r.number == 1: (HERE / "begun").touch(exist_ok=False), Progress().start()
            if r.number == 3 and first(r, 0): os._exit(9)
            return r.number < 3 or done.set()
        """
    assert run(program, workers=1).report["replacements"] == 1


@pytest.mark.parametrize(
    "body",
    [
        "while not done.wait(3600): pass\n print('result')",
        "n = 2\n while n: time.sleep(3600), print(n); n -= 1",
        "while not done.wait(3600): touch()",
        "while not done.wait(3600): print(file=file)",
        "while not done.wait(3600): print(*tasks)",
        "while not done.wait(3600): shelf['k'] = 1",
        "while not done.wait(3600): done.set()",
        "while not done.wait(3600): hook()",
        "while not done.wait(3600): show(touch)",
        "while not done.wait(3600): print = touch; print()",
        "while not done.wait(3600): import other",
    ],
)
def test_a_loop_that_can_end_or_do_more_than_wait_print_and_log_is_not_taken_for_ticking(run, body):
    program = f"""
import threading
done, shelf, file = threading.Event(), {{}}, open(os.devnull, "w")
def nothing(): pass
def touch(): (HERE / "own").touch()
def show(print): print()
hook, tasks = nothing, (touch() for _ in "a")
def work():
 {body}
def step(r): threading.Thread(target=work, name="worker").start()
"""
    with pytest.raises(lockstep.Failed, match="'worker' of rank 0 has not ended"):
        run(program, workers=1, hang_timeout="2s")


@pytest.mark.parametrize(
    "body",
    [
        "while not stop.is_set(): print('begun'), time.sleep(2), log.warning('result')",
        "while running: print('begun'), time.sleep(2), log.warning('result')",
        "print('begun'), time.sleep(2), log.warning('result')\n while not never.wait(1): pass",
    ],
)
def test_a_thread_does_not_tick_before_its_loop_or_once_it_was_told_to_stop(run, body):
    program = f"""
import contextlib, io, logging, threading
stop, never, running, log = threading.Event(), threading.Event(), True, logging.getLogger()
def work():
 {body}
def step(r):
 global running
 log.addHandler(logging.FileHandler(HERE / "own"))
 with contextlib.redirect_stdout(io.StringIO()) as said:
  threading.Thread(target=work).start()
  while not said.getvalue(): time.sleep(0.01)
 running = stop.set()
"""
    run(program, workers=1)
    assert pathlib.Path("own").read_text().startswith("result")


def test_a_job_goes_back_for_a_thread_that_does_more_than_tick_between_its_waits(run):
    program = """
        import shutil, threading
        stop = threading.Event()
        def mirror(source, copy):
            while not stop.wait(0.1): shutil.copy(source, copy)
        def step(r):
            if r.number == 2 and first(r, 0): os._exit(9)
            (HERE / "latest").write_text(str(r.number))
            (HERE / "own").touch()
            if r.number == 1: threading.Thread(target=mirror, args=[HERE / "latest", HERE / "own"]).start()
            while r.number == 2 and threading.active_count() > 1 and (HERE / "own").read_text() != "2": time.sleep(0.01)
            return r.number < 2 or stop.set()
        """
    run(program, workers=1, hang_timeout="4s")
    assert pathlib.Path("own").read_text() == "2"


GRIDS = "a = b = c = d = e = f = g = h = i = j = [[[]] * 32] * 32"
CONSUMER = """
import concurrent.futures, logging.handlers, queue, threading, types
tasks, results, lines = queue.Queue(), queue.Queue(), queue.Queue()
box = types.SimpleNamespace(queues={"a b": queue.Queue()})
logging.getLogger().addHandler(logging.handlers.QueueHandler(lines))
def consume(tasks):
    while (task := tasks.get()) != "stop": (HERE / task).touch(), results.put(task)
def start(tasks): thread = threading.Thread(target=consume, args=[tasks]); thread.start(); return thread
def ran(r):
    with open(HERE / f"ran-{r.rank}", "a") as rounds: rounds.write(str(r.number))
"""


@pytest.mark.parametrize("tasks", ["tasks", "box.queues['a b']"])
def test_a_job_goes_back_for_a_task_on_a_queue_whose_thread_was_lost(run, tasks):
    program = f"""
def step(r):
    ran(r)
    if r.number == 2: start({tasks})
    if r.number == 3 and first(r, 0): os._exit(9)
    if r.number == 4: {tasks}.put("own")
    return r.number < 4
"""
    run(CONSUMER + program, workers=1)
    assert os.path.exists("own")
    assert pathlib.Path("ran-0").read_text() == "12334234"


@pytest.mark.parametrize(
    "box, tasks",
    [
        ("collections.defaultdict(queue.Queue)", "box['a']"),
        ("collections.namedtuple('Box', 'tasks')(queue.Queue())", "box.tasks"),
        ("dataclasses.make_dataclass('Box', ['tasks'], slots=True)(queue.Queue())", "box.tasks"),
        ("{('a', enum.Enum('Kind', 'A').A): queue.Queue()}", "[*box.values()][0]"),
        ("{HERE: queue.Queue()}", "box[HERE]"),
        ("[[[]] * 1000] * 11 + [[queue.Queue()]]", "box[11][0]"),
        ("types.SimpleNamespace(queues=[queue.Queue() for _ in range(12)]); rows = [[0] * 10] * 1000", "box.queues[11]"),
        ("[{'tasks': queue.Queue()} for _ in range(256)]; matrix = [[[]] * 100] * 100", "box[255]['tasks']"),
        ("[[queue.Queue() for _ in range(60)]] + [0] * 200; matrix = [[0] * 100] * 100", "box[0][59]"),
        ("[dict(tasks=queue.Queue(), a=0, b=0, c=0, d=0) for _ in range(256)]; " + GRIDS, "box[255]['tasks']"),
        pytest.param(
            "[[[]] * 500] * 24; last = [[0] * 999 + [queue.Queue()]] + [0] * 20",
            "last[0][999]",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="earlier and smaller data uses the search up"),
        ),
    ],
)
def test_a_lost_thread_s_queue_is_found_in_any_common_holder_and_behind_data(run, box, tasks):
    program = f"""
import collections, dataclasses, enum
box = {box}
def step(r):
    if r.number == 1: start({tasks})
    if r.number == 2 and first(r, 0): os._exit(9)
    if r.number == 2: {tasks}.put("own")
    return r.number < 2
"""
    run(CONSUMER + program, workers=1)
    assert os.path.exists("own")


def test_a_job_goes_further_back_for_a_queue_s_thread_that_going_back_has_lost(run):
    program = """
def step(r):
    if r.number == 1 + r.rank: start(tasks)
    if r.number == 3 and first(r): os._exit(9)
    if r.number == 3 + (r.rank == 0): tasks.put(f"own-{r.rank}")
    r.barrier()
    return r.number < 4
"""
    run(CONSUMER + program, workers=2)
    assert os.path.exists("own-0") and os.path.exists("own-1")


def test_a_job_whose_workers_never_last_goes_back_for_a_queue_only_once(run):
    program = """
steps = []
def step(r):
    if len(steps) == 3: os._exit(9)
    steps.append(ran(r))
    if r.number == 1: start(tasks), tasks.put("own")
    if r.number == 5: tasks.put("stop")
    return r.number < 5
"""
    run(CONSUMER + program, workers=1)
    assert pathlib.Path("ran-0").read_text() == "1234512345"


@pytest.mark.parametrize("then", ["pass", "thread = start(tasks); tasks.put('own'), tasks.put('stop'), thread.join()"])
def test_a_job_does_not_go_back_for_results_or_lines_on_other_queues_nor_for_tasks_that_a_new_thread_takes(run, then):
    program = f"""
pool = concurrent.futures.ThreadPoolExecutor(1)
def step(r):
    ran(r)
    if r.number == 1: start(tasks)
    if r.number == 2 and first(r, 0): os._exit(9)
    results.put(pool.submit(int).result()), logging.error("a line")
    if r.number == 3: {then}
    return r.number < 3
"""
    run(CONSUMER + program, workers=1)
    assert pathlib.Path("ran-0").read_text() == "1223"


def test_the_search_for_a_queue_runs_none_of_the_code_of_the_objects_that_it_meets(run):
    program = """
def called(*_): os._exit(9)
class Lazy:
    __dict__ = property(called)
class Settings(dict):
    copy = called
    def __init__(self): self.__dict__ = self
class Column(type):
    __eq__, __hash__ = called, type.__hash__
met = Lazy(), Settings(), Column("Price", (), {})()
def step(r):
    if r.number == 1: start(tasks)
    if r.number == 2: tasks.put("own"), tasks.put("stop")
    return r.number < 2
"""
    run(CONSUMER + program, workers=1)
    assert os.path.exists("own")


def test_an_executor_s_thread_that_can_run_is_not_idle_though_its_queue_is_empty(monkeypatch):
    """So it is when Python 3.13 has handed it a task. The thread that asks stands for it here, since that one runs."""
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        thread = pool.submit(threading.current_thread).result()
        wait_until(lambda: _leftovers._is_idle(thread, _leftovers._stacks()[thread]))
        monkeypatch.setattr(thread, "_native_id", threading.get_native_id())
        assert not _leftovers._is_idle(thread, _leftovers._stacks()[thread])


def test_no_step_runs_again_for_a_thread_that_has_ended(run):
    program = """
        import threading
        go = threading.Event()
        thread = threading.Thread(target=lambda: go.wait())
        def step(r):
            if r.number == 1: (HERE / "begun").touch(exist_ok=False), thread.start()
            if r.number == 2: go.set(), thread.join()
            if r.number == 3 and first(r, 0): os._exit(9)
            return r.number < 3
        """
    assert run(program, workers=1).report["replacements"] == 1


def test_rank_0_decides_whether_a_thread_has_outlived_the_last_step(run):
    program = """
        import threading
        done = threading.Event()
        thread = threading.Thread(target=done.wait, args=[3600], name="waiter")
        def step(r):
            if r.number == 1: thread.start()
            if r.number == 2 and (r.args == "stop" or r.rank == 0): done.set(), thread.join()
            return r.number < 2 if r.rank == 0 else r.args != "stop"
        """
    assert run(program, workers=2, args="stop", hang_timeout="4s").report["rounds_saved"] == 2
    with pytest.raises(lockstep.Failed, match="'waiter' of rank 1 has not ended"):
        run(program, workers=2, hang_timeout="4s", overwrite=True)


def test_a_rank_that_returns_false_does_not_wait_for_a_thread_that_the_next_step_ends(run):
    program = """
        import threading
        done = threading.Event()
        def compute():
            while not done.wait(0.05): sum(range(200_000))
        thread = threading.Thread(target=compute)
        def step(r):
            thread.start() if r.number == 1 else (done.set(), thread.join())
            return r.rank == 0 and r.number == 1
        """
    assert run(program, workers=2, hang_timeout="4s", round_timeout="1m").report["rounds_saved"] == 2


@pytest.mark.parametrize(("more", "dies"), [(True, False), (False, False), (False, True)])
def test_a_job_ends_only_after_the_threads_of_ranks_that_could_not_know_of_its_end(run, more, dies):
    program = f"""
        import queue, threading
        tasks = queue.Queue()
        def compute():
            os.system("timeout 7 sh -c 'while :; do :; done'")
            if {dies} and not (HERE / "mark").exists(): (HERE / "mark").touch(), os._exit(9)
            tasks.put(HERE / "own")
        def step(r):
            r.write({{"n": [1.0 if r.rank else 1]}})
            if r.rank: threading.Thread(target=lambda: tasks.get().touch()).start()
            if r.rank: threading.Thread(target=compute, daemon=True).start()
            return r.rank and {more}
        """
    assert run(program, workers=2, hang_timeout="4s").rows == 2
    assert os.path.exists("own")


def test_a_round_waits_for_a_forked_process_while_it_makes_a_file(run):
    program = """
        import pyarrow
        begun, begin = os.pipe()
        class Slow:
            def __arrow_c_stream__(self, _=None):
                return os.write(begin, b"!") and time.sleep(6) or pyarrow.table({"n": [1]}).__arrow_c_stream__()
        def step(r):
            r.write({})  # The imports of a first write are slow on a busy machine.
            os.fork() or (r.write(Slow()), os._exit(0))
            os.read(begun, 1)
        """
    assert run(program, workers=1, hang_timeout="4s").rows == 1


def test_a_thread_that_was_left_to_run_is_waited_for_while_it_makes_a_file(run):
    program = """
        import pyarrow, threading
        rounds, begun = [], threading.Event()
        class Slow:
            def __arrow_c_stream__(self, _=None):
                return begun.set() or time.sleep(1) or pyarrow.table({"n": [1]}).__arrow_c_stream__()
        def poll():
            while len(rounds) < 2: time.sleep(0.01)
            rounds[1].write(Slow())
        def step(r):
            rounds.append(r)
            threading.Thread(target=poll, daemon=True).start() if r.number == 1 else begun.wait()
            return r.number < 3
        """
    assert run(program, workers=1, hang_timeout="6s").rows == 1


def test_the_last_step_waits_again_for_a_daemon_that_was_left_to_run(run):
    program = """
        import threading, pyarrow.parquet
        rounds = []
        def poll():
            while len(rounds) < 2: time.sleep(0.01)
            time.sleep(0.5), rounds[1].write({"n": [1]})
        def step(r):
            rounds.append(r)
            return r.number == 1 and not threading.Thread(target=poll, daemon=True).start()
        """
    assert run(program, workers=1, hang_timeout="6s").rows == 1


def test_a_daemon_is_waited_for_while_it_makes_a_file(run):
    program = """
        import pyarrow, threading
        class Slow:
            def __arrow_c_stream__(self, _=None): return time.sleep(6) or pyarrow.table({"n": [1]}).__arrow_c_stream__()
        def step(r):
            r.write({})  # The imports of a first write are slow on a busy machine.
            threading.Thread(target=r.write, args=[Slow()], daemon=True).start()
        """
    assert run(program, workers=1, hang_timeout="4s").rows == 1


@pytest.mark.parametrize("then", ["r.write({'n': [1]})", "(HERE / f'own-{r.rank}').touch()", "(HERE / 'own').touch()"])
def test_a_last_step_that_hangs_for_a_thread_names_it(run, then):
    program = f"""
        import threading
        def step(r): threading.Thread(target=lambda: (time.sleep(3600), {then}), name="sleeper").start()
        """
    with pytest.raises(lockstep.Failed, match="'sleeper' of rank 0 has not ended.*make it a daemon") as caught:
        run(program, workers=1, hang_timeout="1s")
    assert caught.value.report["rounds_saved"] == 0


def test_a_thread_that_hangs_while_it_makes_a_file_is_found_to_hang(run):
    program = """
        import pyarrow, threading
        class Stuck:
            def __arrow_c_stream__(self, _=None): time.sleep(3600)
        def step(r): threading.Thread(target=r.write, args=[Stuck()]).start()
        """
    with pytest.raises(lockstep.Failed, match="computed nothing"):
        run(program, workers=1, hang_timeout="1s", round_timeout="3m")


def test_waiting_for_a_daemon_is_not_taken_for_a_hang(run):
    program = """
        import threading
        def step(r):
            time.sleep(10)
            threading.Thread(target=lambda: (time.sleep(3600), r.rank), daemon=True).start()
        """
    assert run(program, workers=1, hang_timeout="12s").report["replacements"] == 0


@pytest.mark.parametrize(
    ("tick", "daemon"),
    [
        ("pass", False),
        ("print(time.strftime('%X', time.gmtime()), datetime.datetime.now())", False),
        ("logging.debug(time.time()), show(r)", False),
        ("pandas.DataFrame(), sys.stderr.write('')", True),
        ("waiting and r.write(waiting.pop())", True),
        ("r.save(r.load())", True),
    ],
)
def test_a_thread_that_ticks_for_ever_does_not_hold_up_the_commit(run, tick, daemon):
    program = f"""
        import datetime, logging, pandas, sys, threading
        waiting, kept = [], []
        def show(r): print(end="" * r.rank)
        def background(r):
            while True:
                time.sleep(0.1)
                {tick}
        def step(r): kept.append(r), r.write({{"n": [1]}}), threading.Thread(target=background, args=[r], daemon={daemon}).start()
        """
    assert run(program, workers=1, hang_timeout="4s", round_timeout="1m").rows == 1


@pytest.mark.parametrize("start", ["again(r)", "threading.Thread(target=loop, args=[r], daemon=True).start()"])
def test_daemons_that_poll_for_ever_do_not_hold_up_the_commit(run, start):
    program = f"""
        import threading
        waiting = []
        def flush(r): time.sleep(0.5), waiting and r.write(waiting.pop())
        def loop(r):
            while True: flush(r)
        def again(r):
            flush(r)
            timer = threading.Timer(0.5, again, [r])
            timer.daemon = True
            timer.start()
        def step(r): r.write({{"n": [1]}}), {start}
        """
    assert run(program, workers=1, hang_timeout="4s", round_timeout="1m").rows == 1


def test_forked_processes_write_in_turn_and_a_pool_of_them_is_not_waited_for(run):
    program = """
        import multiprocessing, random, pyarrow.parquet
        fork, pools = multiprocessing.get_context("fork"), []
        barrier = fork.Barrier(5)
        def write(r):
            for _ in range(5): barrier.wait(), r.write({"n": [random.randbytes(8 << 20)]})
        def step(r):
            pools.append(fork.Pool(1))
            processes = [fork.Process(target=write, args=[r]) for _ in range(4)]
            [p.start() for p in processes], write(r), [p.join() for p in processes]
        """
    assert run(program, workers=1, memory="2GiB").rows == 25


def test_a_forked_process_that_writes_after_its_step_fails_the_job(run):
    program = """
        import multiprocessing
        fork = multiprocessing.get_context("fork")
        go, processes = fork.Event(), []
        def step(r):
            if r.number == 1:
                processes.append(fork.Process(target=lambda: (go.wait(), getattr(r, "WRITE".lower())({"n": [1]}))))
                return processes[0].start() or True
            go.set(), processes[0].join()
        """
    with pytest.raises(lockstep.Failed, match="round 1 was used after its step"):
        run(program, workers=1)


def test_a_round_that_is_used_after_its_step_fails_the_job_even_if_that_is_caught(run):
    program = """
        rounds = []
        def step(r):
            rounds.append(r)
            try: rounds[0].write({"n": [1]})
            except RuntimeError: pass
            return r.number < 2
        """
    with pytest.raises(lockstep.Failed, match="round 1 was used after its step"):
        run(program)


def test_files_that_differ_are_committed_if_they_read_back_as_they_were_written(run):
    program = """
        def step(r):
            r.write({"total": [], "note": []} if r.rank == 0 else {"total": [0.4], "note": ["x"]})
            if r.rank == 2:
                r.write({"note": [None], "total": [0]})
        """
    want = [(0.4, "x"), (0.4, "x"), (0, None)]
    assert [tuple(row.values()) for row in run(program).dataset().to_table().to_pylist()] == want
    assert duckdb.sql("FROM 'out/*.parquet'").fetchall() == want


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ("[1, 2]", "[3, None]"),
        ("[1]", "[__import__('decimal').Decimal(2)]"),
        ("np.array([1], 'M8[s]')", "np.array([1], 'M8[ms]')"),
        ("[__import__('decimal').Decimal('1.25')]", "map(__import__('decimal').Decimal, ['-9.500', '0.01'])"),
        ("np.int8([1])", "np.int64([-128, 127])"),
        ("np.array([1], 'M8[us]')", "np.array([2000], 'M8[ns]')"),
        ("pd.Categorical(['a'])", "pd.Categorical(map(str, range(300)))"),
        ("pd.Categorical(['low'], ordered=True)", "pd.Categorical(['high'], ['low', 'high'], True)"),
    ],
)
def test_the_first_file_s_types_need_to_hold_only_the_values_that_were_written(run, first, second):
    program = f"""
        import numpy as np, pandas as pd
        def step(r): r.write(pd.DataFrame({{"v": {second} if r.rank else {first}}}))
        """
    dataset = run(program, workers=2).dataset()
    assert dataset.to_table().to_pylist() == [row for file in sorted(dataset.files) for row in pq.read_table(file).to_pylist()]


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ("[D('1.25')], pa.decimal32(9, 6)", "[D('0.0001'), D('-0.002')], pa.decimal128(20, 12)"),
        ("[D('12.25')], pa.decimal128(18, 2)", "[7, -(2**31)], pa.int32()"),
        ("[0.5]", "[D('1.25'), None]"),
        ("[D('1.25')]", "[0.5, 3.0]"),
        ("[0.5], pa.float32()", "[1.25]"),
        ("[1000], pa.time32('ms')", "[5000], pa.time64('us')"),
        ("['a'], pa.string_view()", "['b'], pa.dictionary(pa.int32(), pa.string())"),
        ("[[1]], pa.list_view(pa.int64())", "[[1, 2]]"),
        ("[[1]], pa.list_(pa.int64(), 1)", "[[2], None]"),
        ("[0.5], pa.float16()", "[1.25, None]"),
        ("[0.5], pa.float16()", "[-2048]"),
        ("[b'ab'], pa.binary(2)", "[b'cd', None]"),
        ("[1], pa.int8()", "pa.DictionaryArray.from_arrays([0], [2, 1000])"),
    ],
)
def test_files_of_different_types_are_committed_if_pyarrow_and_duckdb_get_every_value_back(run, first, second):
    written = f"[pa.array({first}), pa.array({second})]"
    program = f"""
        import pyarrow as pa
        from decimal import Decimal as D
        def step(r): r.write({{"v": {written}[r.rank]}})
        """
    want = [v for a in eval(written, {"pa": pyarrow, "D": decimal.Decimal}) for v in a.to_pylist()]
    assert run(program, workers=2).dataset().to_table()["v"].to_pylist() == want
    assert [v for (v,) in duckdb.sql("FROM 'out/*.parquet'").fetchall()] == want


def test_a_later_file_may_lack_a_column(run):
    result = run("def step(r): r.write({'a': [2]} if r.rank else {'a': [1], 'b': [1]})", workers=2)
    assert result.dataset().to_table().to_pydict() == {"a": [1, 2], "b": [1, None]}
    assert duckdb.sql("FROM read_parquet('out/*.parquet', union_by_name = true)").fetchall() == [(1, 1), (2, None)]


def test_maps_of_an_extension_type_can_be_written_if_all_are_null(run):
    program = """
        import pyarrow as pa
        def step(r): r.write({"v": pa.nulls(2, pa.map_(pa.string(), pa.uuid()))})
        """
    assert run(program, workers=1).rows == 2


@pytest.mark.parametrize("index", ["None", "None if r.rank else []"])
def test_a_table_with_no_columns_makes_no_file(run, index):
    program = f"""
        import pandas as pd
        def step(r): r.write(pd.DataFrame([{{"n": 1}}] * r.rank, {index}))
        """
    assert len(run(program).files()) == 2
    assert duckdb.sql("FROM 'out/*.parquet'").fetchall() == [(1,)] * 3


def test_a_slice_of_a_frame_is_written_with_its_own_columns_alone(run):
    program = """
        import pandas as pd
        def step(r): r.write(pd.DataFrame({"v": range(6)})[r.rank :: r.ranks])
        """
    assert run(program).dataset().to_table().to_pydict() == {"v": [0, 3, 1, 4, 2, 5]}


def test_polars_s_categories_and_structs_of_strings_can_be_written(run):
    program = """
        import polars as pl
        def step(r): r.write(pl.DataFrame([{"c": "a", "s": {"t": "b"}}] * 3000, schema_overrides={"c": pl.Categorical}))
        """
    assert run(program, workers=1).dataset().to_table().to_pylist() == [{"c": "a", "s": {"t": "b"}}] * 3000


def test_a_frame_is_written_with_its_labels_however_they_are_spaced(run):
    program = """
        import pandas as pd
        def step(r): r.write(pd.DataFrame({"v": 7}, index=pd.RangeIndex(2 * r.rank, 2 * r.rank + 2, name="id")))
        """
    assert run(program).dataset().to_table().to_pydict() == {"v": [7] * 6, "id": list(range(6))}


def test_a_dictionary_of_durations_is_written_as_durations(run):
    program = """
        import pyarrow as pa
        def step(r): r.write({"v": pa.array([5], pa.duration("ms")).dictionary_encode()})
        """
    assert str(run(program, workers=1).dataset().schema.field("v").type) == "duration[ms]"


def test_arguments_need_not_be_utf8(run):
    program = "def step(r): r.write({'args': [r.args.encode(errors='surrogateescape')]})"
    assert run(program, args="M\udcfcller", workers=1).dataset().to_table().to_pydict() == {"args": [b"M\xfcller"]}
    with pytest.raises(lockstep.Refused):
        run(program, args="M\udcf6ller", workers=1)


def test_a_job_is_known_by_the_files_that_its_program_names(run):
    program = """
        # lockstep-input: {args}/table
        def step(r):
            if (HERE / "meddle").exists() and first(r):
                (HERE / "table/b").write_text("newer")
        """
    os.mkdir("table")
    pathlib.Path("table/a").write_text("old")
    run(program, args=os.getcwd())
    assert run(program, args=os.getcwd()).report["already_finished"]
    pathlib.Path("table/b").write_text("new")
    with pytest.raises(lockstep.Refused, match="table/b"):
        run(program, args=os.getcwd())
    pathlib.Path("meddle").touch()
    with pytest.raises(lockstep.Failed, match="changed while the job ran") as caught:
        run(program, args=os.getcwd(), overwrite=True)
    assert caught.value.report["rounds_saved"] == 0


IN_A_BUCKET = """
        # lockstep-input: s3://test/in
        import pyarrow.fs
        bucket = pyarrow.fs.S3FileSystem(endpoint_override=os.environ["AWS_ENDPOINT_URL_S3"])
        def put(key, text):
            with bucket.open_output_stream(f"test/in/{key}") as file: file.write(text)
        def get(key): return bucket.open_input_stream(f"test/in/{key}").read()
"""


@pytest.fixture
def put_input(start_s3):
    """Writes the object s3://test/in/v, which is there from the start."""
    bucket = pyarrow.fs.S3FileSystem(endpoint_override=start_s3())

    def put(text):
        with bucket.open_output_stream("test/in/v") as file:
            file.write(text)

    put(b"right")
    return put


@pytest.mark.usefixtures("put_input")
def test_a_round_is_run_again_if_an_object_was_replaced_and_restored_in_it(run):
    step = """
        def step(r):
            meddles = r.number == 2 and first(r, 0)
            if meddles: put("v", b"wrong")
            r.write({"v": [get("v")]})
            if meddles: put("v", b"right")
            return r.number < 2
        """
    assert run(IN_A_BUCKET + step, workers=1).dataset().to_table()["v"].to_pylist() == [b"right"] * 2


def test_a_job_resumes_on_an_input_that_was_restored_between_its_runs(run, put_input):
    step = """
        def step(r):
            if r.number == 2 and first(r, 0): put("v", b"wrong")
            r.write({"v": [get("v")]})
            return r.number < 3
        """
    with pytest.raises(lockstep.Failed, match="changed while the job ran"):
        run(IN_A_BUCKET + step, workers=1)
    put_input(b"right")
    assert run(IN_A_BUCKET + step, workers=1).dataset().to_table()["v"].to_pylist() == [b"right"] * 3


@pytest.mark.usefixtures("put_input")
def test_a_job_ends_if_its_input_is_written_in_every_attempt(run):
    step = """
        def step(r): put("v", b"right")
        """
    with pytest.raises(lockstep.Failed, match="leave the inputs alone"):
        run(IN_A_BUCKET + step, workers=1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no listing shows an object that has come and gone")
@pytest.mark.usefixtures("put_input")
def test_gap_a_round_is_run_again_if_an_object_came_and_went_in_it(run):
    step = """
        def step(r):
            meddles = first(r, 0)
            if meddles: put("stray", b"wrong")
            r.write({"n": [len(bucket.get_file_info(pyarrow.fs.FileSelector("test/in")))]})
            if meddles: bucket.delete_file("test/in/stray")
        """
    assert run(IN_A_BUCKET + step, workers=1).dataset().to_table()["n"].to_pylist() == [1]


ABOVE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a move above the input looks like chmod")


@pytest.mark.parametrize("swapped", ["current", pytest.param("tables", marks=ABOVE), "tables/part"])
def test_a_round_is_run_again_if_a_directory_or_link_was_swapped_and_put_back_in_it(run, swapped):
    program = f"""
        # lockstep-input: {{args}}/current/part
        def step(r):
            meddles, swapped = first(r, 0), HERE / "{swapped}"
            if meddles: swapped.rename(HERE / "kept"), (HERE / "bad").rename(swapped)
            r.write({{"v": [(HERE / "current/part/v").read_text()]}})
            if meddles: swapped.rename(HERE / "bad"), (HERE / "kept").rename(swapped)
        """
    for name, text in ("tables/part/v", "right"), ("bad/part/v", "wrong"), ("bad/v", "wrong"):
        pathlib.Path(name).parent.mkdir(parents=True, exist_ok=True)
        pathlib.Path(name).write_text(text)
    os.symlink("tables", "current")
    assert run(program, args=os.getcwd(), workers=1).dataset().to_table()["v"].to_pylist() == ["right"]


@ABOVE
def test_gap_a_round_is_run_again_if_the_directory_of_a_linked_file_was_swapped_and_put_back(run):
    program = """
        # lockstep-input: {args}/links
        def step(r):
            meddles, swapped = first(r, 0), HERE / "table"
            if meddles: swapped.rename(HERE / "kept"), (HERE / "bad").rename(swapped)
            r.write({"v": [(HERE / "links/v").read_text()]})
            if meddles: swapped.rename(HERE / "bad"), (HERE / "kept").rename(swapped)
        """
    for name, text in ("table", "right"), ("bad", "wrong"):
        os.mkdir(name)
        pathlib.Path(name, "v").write_text(text)
    os.mkdir("links")
    os.symlink("../table/v", "links/v")
    assert run(program, args=os.getcwd(), workers=1).dataset().to_table()["v"].to_pylist() == ["right"]


@pytest.mark.xfail(strict=True, raises=lockstep.Failed, reason="it looks like a swap")
def test_gap_a_step_may_set_the_mode_of_its_input_s_directory(run):
    program = """
        # lockstep-input: {args}/table
        def step(r): time.sleep(0.05), (HERE / "table").chmod(0o755)
        """
    os.mkdir("table")
    pathlib.Path("table/v").touch()
    run(program, args=os.getcwd(), workers=1)


@pytest.mark.parametrize("named", ["project/data/in", "project/data/in/v", "link"])
def test_a_step_may_set_the_mode_and_times_of_directories_above_its_input(run, named):
    program = f"""
        # lockstep-input: {{args}}/{named}
        def step(r):
            r.write({{"first": [first(r, 0)]}})
            (HERE / "project").chmod(0o755), os.utime(HERE / "project/data", (1, 1))
        """
    os.makedirs("project/data/in")
    pathlib.Path("project/data/in/v").touch()
    os.symlink("project/data/in", "link")
    assert run(program, args=os.getcwd(), workers=1).dataset().to_table()["first"].to_pylist() == [True]


def test_a_step_may_keep_a_temporary_file_beside_its_input(run):
    program = """
        # lockstep-input: {args}/table
        def step(r):
            (HERE / "table/lock").touch(), (HERE / "table/lock").unlink()
            return r.number < 3
        """
    os.mkdir("table")
    pathlib.Path("table/a").touch()
    assert run(program, args=os.getcwd(), workers=1).report["rounds_saved"] == 3


def test_a_program_may_name_one_object_in_a_bucket(run, start_s3):
    bucket = pyarrow.fs.S3FileSystem(endpoint_override=start_s3())
    program = """
        def step(r):
            # lockstep-input: s3://test/in/a
            pass
        """
    for name, value in (("a", 1), ("ab", 1), ("ab", 2)):
        pq.write_table(pyarrow.table({"n": [value]}), f"test/in/{name}", filesystem=bucket)
        run(program, workers=1)
    pq.write_table(pyarrow.table({"n": [2]}), "test/in/a", filesystem=bucket)
    with pytest.raises(lockstep.Refused, match="test/in/a"):
        run(program, workers=1)


@pytest.mark.parametrize("body", ["async def step(r): pass", "def step(r): yield", "async def step(r): yield"])
def test_a_step_that_a_call_does_not_run_is_refused(run, body):
    with pytest.raises(lockstep.Refused, match="plain function"):
        run(body, workers=1)


@pytest.mark.parametrize(("method", "has_memfd"), [("spawn", True), ("forkserver", True), ("spawn", False)])
def test_a_new_python_process_imports_the_source_that_was_submitted(run, monkeypatch, method, has_memfd):
    if not has_memfd:
        os.mkdir("site")
        pathlib.Path("site/sitecustomize.py").write_text("import os; del os.memfd_create")
        monkeypatch.setenv("PYTHONPATH", os.path.abspath("site"))
    pathlib.Path("helper.py").write_text("def answer(): return 42")
    program = """
        import multiprocessing, helper
        def twice(): return 2 * helper.answer()
        def step(r):
            (HERE / "helper.py").write_text("def answer(): return 'edited'")
            for function, answer in (helper.answer, 42), (twice, 84):
                with multiprocessing.get_context(r.args).Pool(1) as pool:
                    assert pool.apply(function) == answer
        """
    run(program, args=method, workers=1)


def test_the_command_does_not_wait_for_a_process_that_a_step_detaches(run):
    program = """
        def step(r): (HERE / "detached").write_text(str(subprocess.Popen(["sleep", "100"], start_new_session=True).pid))
        """
    began = time.monotonic()
    run(program, workers=1)
    assert time.monotonic() - began < 100
    with contextlib.suppress(ProcessLookupError):
        os.kill(int(pathlib.Path("detached").read_text()), signal.SIGKILL)


def test_a_process_in_a_group_of_its_own_ends_with_its_step_s_python(run):
    program = """
        def step(r):
            note(subprocess.Popen(["timeout", "100", "sleep", "100"]).pid)
            note(subprocess.Popen(["sleep", "100"], start_new_session=True).pid)
            r.barrier()
            if first(r): time.sleep(100)
        """
    assert run(program, hang_timeout="4s").report["rounds_redone"] == 1


def test_a_state_may_fill_the_step_s_memory_and_outlasts_its_worker(run):
    program = """
        import numpy as np, pyarrow as pa
        def step(r):
            rows = r.memory * 9 // 10 // 8
            table, rounds = r.load() or (pa.table({"n": np.arange(rows)}), 0)
            assert rounds == r.number - 1 and table["n"].chunk(0).to_numpy().sum() == rows * (rows - 1) // 2
            r.save((table, r.number))
            if r.number == 2 and first(r, 0):
                os._exit(9)
            return r.number < 2
        """
    assert run(program, workers=1, memory="1GiB").report["replacements"] == 1


def test_what_is_no_program(run):
    with pytest.raises(lockstep.Refused, match="nowhere.py"):
        lockstep.run("nowhere.py", out="out", workers=1)
    with pytest.raises(lockstep.Refused, match="no function step"):
        run("def main(r): pass")
    with pytest.raises(lockstep.Failed, match="SyntaxError"):
        run("def step(r:", overwrite=True)


@pytest.mark.parametrize(
    ("statement", "flags", "reason"),
    [
        ("os.kill(os.getpid(), signal.SIGSEGV)", {}, "segmentation fault"),
        ("signal.alarm(1), r.barrier()", {}, "alarm"),
        ("os.kill(os.getpid(), signal.SIGSTOP)", {}, "stopped"),
        ("time.sleep(1000)", {"hang_timeout": "2s"}, "computed nothing"),
        ("os.kill(os.getppid(), signal.SIGKILL), os.killpg(0, signal.SIGSTOP)", {}, ""),
        ("held = b'x' * (300 << 20); time.sleep(1000)", {"memory": "256MiB"}, '"memory"'),
    ],
)
def test_a_process_that_dies_or_hangs_costs_its_worker_and_the_round(run, statement, flags, reason):
    result = run(
        f"""
        import random
        def step(r):
            drawn = r.all_gather(random.random())
            if first(r):
                note(subprocess.Popen(["sleep", "1000"]).pid)
                {statement}
            while len(os.listdir(HERE / "pids")) <= 4:
                pass  # Only a redo gets the other ranks out of here.
            assert drawn == r.broadcast(drawn)
        """,
        events="events",
        **flags,
    )
    assert (result.report["replacements"], result.report["rounds_redone"]) == (1, 1)
    assert reason in pathlib.Path("events").read_text()


def test_a_process_that_always_dies_fails_the_job(run):
    with pytest.raises(lockstep.Failed, match="exit status 7"):
        run("def step(r): r.rank == 1 and os._exit(7)")


def test_neither_computing_with_the_lock_held_nor_waiting_for_that_is_hanging(run):
    program = """
        import re
        def step(r):
            if r.rank == 0:
                subprocess.run(["timeout", "3", "sh", "-c", "while :; do :; done"])
            if r.rank == 1:
                signal.signal(signal.SIGALRM, lambda *_: 1 / 0), signal.alarm(3)
                try: re.match("(a*)*b", "a" * 100)
                except ZeroDivisionError: pass
            r.barrier()
        """
    assert run(program, hang_timeout="2s").report["replacements"] == 0


def test_a_job_resumes_with_another_hang_timeout(run):
    program = """
        def step(r):
            assert r.number == 1 or (HERE / "mended").exists()
            return r.number < 2
        """
    with pytest.raises(lockstep.Failed):
        run(program, hang_timeout="1m")
    pathlib.Path("mended").touch()
    run(program, hang_timeout="2m")


def test_the_report_has_the_step_s_memory(run):
    report = run("def step(r): b'x' * (200 << 20)", workers=1).report
    assert report["ranks"][0]["peak_rss_bytes"] > 200 << 20


def test_no_process_outlives_a_command_that_is_killed(run):
    pathlib.Path("program.py").write_text(
        PRELUDE + "def step(r): note(subprocess.Popen(['sleep', '1000']).pid), time.sleep(1000)"
    )
    command = pathlib.Path(sys.executable).with_name("lockstep")
    with subprocess.Popen([command, "run", "program.py", "--out", "out", "--workers", "2"]) as job:
        wait_until(lambda: len(os.listdir("pids")) == 4)
        job.send_signal(signal.SIGKILL)


@pytest.mark.parametrize(
    ("first", "second", "rounded"),
    [
        ("[2**60 + 1]", "pd.array([7, None])", True),
        ("[7]", "pd.array([2**60 + 1, None])", True),
        ("[2**60 + 1]", "[0.0, None]", True),
        ("pd.array([2**60 + 1])", "pd.array([7, None])", False),
        ("[2**60 + 1]", "pd.array([7])", False),
        ("[2**53]", "pd.array([7, None])", False),
    ],
)
def test_a_job_fails_if_pandas_would_round_its_frames_integers_for_another_file_s_null(run, first, second, rounded):
    program = f"""
        import pandas as pd
        def step(r): r.write(pd.DataFrame({{"v": {second} if r.rank else {first}}}))
        """
    if rounded:
        with pytest.raises(lockstep.Failed, match="pandas would round.*Int64"):
            run(program, workers=2)
    else:
        table = run(program, workers=2).dataset().to_table()
        assert [int(v) for v in table.to_pandas()["v"].dropna()] == table["v"].drop_null().to_pylist()


@pytest.mark.parametrize(
    ("first", "second", "rounded"),
    [
        ("frame([BIG], object)", "frame([7, None], 'Int64')", True),
        ("frame([BIG], object)", "frame([7, None], object)", True),
        ("frame([BIG], 'category')", "frame([7, None], 'Int64')", True),
        ("{'v': [7]}", "frame([BIG, None], 'Int64')", True),
        ("frame([7, None], object)", "frame([BIG], 'Int64')", True),
        ("frame([2**64 - 1], 'uint64')", "frame([7, None], 'UInt64')", True),
        ("frame([BIG], 'Int64').assign(w=1).set_index('v')", "frame([7, None], 'Int64').assign(w=1).set_index('v')", True),
        ("frame([BIG], 'int64[pyarrow]')", "frame([7, None], object)", False),
        ("frame([1700000000 * 10**9, -2**63], 'int64')", "frame([7, None], 'Int64')", False),
        ("frame([7], 'int64')", "frame([BIG, None], object)", False),  # That file is rounded by itself too.
        ("frame([BIG], 'int64')", "frame([], object)", False),
        ("{'v': [BIG]}", "{'v': pa.array([7, None], pa.int32())}", False),
    ],
)
def test_a_job_of_frames_fails_only_if_pandas_would_change_a_file_that_it_reads_exactly_alone(run, first, second, rounded):
    program = f"""
        import pandas as pd, pyarrow as pa
        BIG = 2**60 + 1
        def frame(values, dtype): return pd.DataFrame({{"v": pd.Series(values, dtype=dtype)}})
        def step(r): r.write({second} if r.rank else {first})
        """
    if rounded:
        with pytest.raises(lockstep.Failed, match="pandas would round.*Int64"):
            run(program, workers=2)
        return
    result = run(program, workers=2)
    if first.startswith("frame"):
        alone = [int(v) for file in result.files() for v in pq.read_table(file).to_pandas()["v"].dropna()]
        assert sorted(int(v) for v in result.dataset().to_table().to_pandas()["v"].dropna()) == sorted(alone)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="integers in lists are not compared across files")
def test_gap_a_job_fails_if_pandas_would_round_the_integers_in_its_lists(run):
    program = """
        import pandas as pd
        def step(r): r.write(pd.DataFrame({"v": [[7, None] if r.rank else [2**60 + 1]]}))
        """
    with contextlib.suppress(lockstep.Failed):
        lists = run(program, workers=2).dataset().to_table().combine_chunks().to_pandas()["v"]
        assert [int(v[0]) for v in lists if len(v) == 1] == [2**60 + 1]
