"""Programs in Python: what a step sees, and what becomes of a step that raises, dies or hangs."""

import contextlib
import decimal
import os
import pathlib
import signal
import subprocess
import sys
import textwrap
import time

import duckdb
import polars
import pyarrow.fs
import pyarrow.parquet as pq
import pytest

import lockstep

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
        return lockstep.run("program.py", **{"out": "out", "workers": 3, "progress": False, "run_id": "night"} | flags)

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


def test_a_step_sees_its_job_and_what_it_saved_in_an_earlier_round(run):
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
            return r.number < 3
        """,
        args="a, 'b'",
        events="events",
    )
    assert (result.report["rounds_saved"], len(os.listdir("pids"))) == (3, 9)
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
        # lockstep-input:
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
            "import pyarrow as a; r.write({'d': a.array([r.rank << 32], a.decimal128(19, 1) if r.rank else a.decimal32(9, 1))})",
            "column d as decimal",
        ),
        ("import decimal; r.write({'d': [decimal.Decimal('0.1') if r.rank else 0.5]})", "column d as decimal"),
        ("import decimal; r.write({'d': [0.125 if r.rank else decimal.Decimal('1.25')]})", "column d as double"),
        ("import pyarrow as a; r.write({'d': [0.1] if r.rank else a.array([1], a.decimal128(38, 25))})", "column d as double"),
        ("import pyarrow as a; r.write({'d': [10**16] if r.rank else a.array([1], a.decimal128(18, 2))})", "column d as int64"),
        ("import pyarrow as a; r.write({'v': [[0.5]] if r.rank else a.array([[1]], a.list_(a.int64(), 1))})", "v.element as"),
        ("import pyarrow as a; r.write({'v': a.array([[]], a.list_(a.int8())) if r.rank else ['a']})", "column v as list"),
        ("r.write({'v': [7 if r.rank else '7']})", "column v as int64"),
        ("r.write({'v': [{'a': 1, 'b': 2} if r.rank else {'a': 1}]})", "column v.b as int64.*no such column"),
        (
            "import pyarrow as a; t = a.struct([a.field('n', 'i8', False)]); "
            "r.write({'v': [{'n': None}] if r.rank else a.array([(1,)], t)})",
            "column v as struct",
        ),
        ("import numpy; r.write({'v': [2049] if r.rank else numpy.float16([1])})", "column v as int64"),
        ("import numpy; r.write({'v': [0.1] if r.rank else numpy.float16([1])})", "column v as double"),
        ("import pyarrow as a; r.write({'v': [b'ab', b'c'] if r.rank else a.array([b'ab'], a.binary(2))})", "column v as binary"),
        ("r.write({'v': [[] if r.rank else 'text']})", "column v as list"),
        ("import numpy; r.write({'m': [[{'n': 128 if r.rank else numpy.int8(1)}]]})", "column m.element.n as int64"),
        ("import numpy; r.write({'t': numpy.array([1], 'M8[ns]' if r.rank else 'M8[us]')})", "column t as timestamp"),
        ("import pandas; r.write({'c': pandas.Categorical(list('bc' if r.rank else 'ad'), ordered=True)})", "ordered categ"),
        ("import numpy; r.all_reduce(numpy.ones(3 if r.rank else 1), numpy.add)", "different shapes"),
        ("r.scan([1], (lambda a, b: [n + 1 for n in a]) if r.rank else (lambda a, b: [n - 1 for n in a]))", "same collectives"),
        ("op = max if r.rank else min; r.all_reduce([1], lambda a, b: list(map(op, a, b)))", "same collectives"),
        ("[r.all_reduce([1, 2], lambda a, b: a if a[c] > b[c] else b) for c in (r.rank % 2, ~r.rank % 2)]", "different orders"),
        (
            "import functools as f, operator as o; "
            "[r.scan([1, 2, 3], f.partial(max, key=o.itemgetter((r.rank + i) % 3))) for i in range(3)]",
            "different orders",
        ),
    ],
)
def test_a_mistake_fails_the_job_at_once(run, statement, message):
    with pytest.raises(lockstep.Failed, match=message) as caught:
        run(f"def step(r):\n    {statement}")
    assert caught.value.report["replacements"] == 0 and not os.path.exists("out/_SUCCESS")


def test_an_op_may_be_bound_to_values_that_are_its_rank_s_own(run):
    program = """
        def step(r):
            log, rank = f"log-{r.rank}", r.rank
            for n in range(4):
                assert r.all_reduce(1, lambda a, b: (log, rank, n) and a + b) == r.all_reduce(1, lambda a, b, _=rank + n: a + b)
        """
    run(program)


@pytest.mark.parametrize("op", ["solver", "solver.merge"])
@pytest.mark.parametrize("result", ["a + b", "self.pick(a, b)"])
def test_an_op_is_bound_to_only_those_attributes_of_its_object_that_it_uses(run, op, result):
    program = f"""
        class Solver:
            odd = property(lambda self: self.block % 2)
            def pick(self, a, b): return a if self.odd else b
            def merge(self, a, b): return {result}
            __call__ = merge
        def step(r):
            solver = Solver()
            for i in range(r.ranks):
                solver.block = (r.rank + i) % r.ranks
                r.write({{"total": [r.all_reduce(solver.block, {op})]}})
        """
    if result == "a + b":
        assert run(program).dataset().to_table()["total"].to_pylist() == [3] * 9
    else:
        with pytest.raises(lockstep.Failed, match="different orders"):
            run(program)


BEST_IN_TWO_ORDERS = """
        def logged(f): return lambda *args: f(*args)
        def pick(by, a, b): return max(a, b, key=lambda row: row[by.column])
        class Base:
            def __init__(self, column): self.column = column
            def best(self, a, b): return a if a[self.column] >= b[self.column] else b
        class Best(Base):
            %s
        def step(r):
            for column in "xy" if r.rank else "yx":
                r.all_reduce({"x": r.rank, "y": -r.rank}, Best(column).best)
        """


@pytest.mark.parametrize("method", ["best = logged(Base.best)", "def best(self, a, b): return super().best(a, b)"])
def test_ops_in_other_orders_fail_the_job_behind_a_decorator_or_super(run, method):
    with pytest.raises(lockstep.Failed, match="different orders"):
        run(BEST_IN_TWO_ORDERS % method)


@pytest.mark.parametrize(
    "member",
    [
        "__slots__ = ['column']",
        "import functools; best = functools.singledispatchmethod(Base.best)",
        "best = property(lambda self: lambda a, b: a if a[self.column] >= b[self.column] else b)",
        "column = property(lambda self: self.kept['by'], lambda self, by: setattr(self, 'kept', dict(by=by)))",
    ],
)
def test_ops_in_other_orders_fail_the_job_however_the_object_keeps_its_setting(run, member):
    with pytest.raises(lockstep.Failed, match="different orders"):
        run(BEST_IN_TWO_ORDERS % member)


@pytest.mark.parametrize("test", ['a[by] + own["slack"] >= b[by]', "r.rank >= 0 and a[by] >= b[by]"])
def test_a_rank_s_own_values_do_not_hide_ops_in_other_orders(run, test):
    program = f"""
        def step(r):
            own = dict(slack=0, log=r.rank)
            for by in "xy" if r.rank else "yx":
                r.all_reduce(dict(x=r.rank, y=-r.rank), lambda a, b: a if {test} else b)
    """
    with pytest.raises(lockstep.Failed, match="different orders"):
        run(program)


@pytest.mark.parametrize("column", ['state["column"]', "me.column", "slots.column", "both.values"])
def test_what_an_op_does_not_read_of_its_closure_may_go_round(run, column):
    program = f"""
        from types import SimpleNamespace
        class Slots:
            __slots__ = ()
            def __getattr__(self, name): return dict(column="block")[name]
        class Both(dict):
            def __init__(self): self.__dict__ = self; self["values"] = "block"
        def step(r):
            state, me, slots, both = dict(column="block"), SimpleNamespace(column="block"), Slots(), Both()
            for i in range(r.ranks):
                state["block"] = me.block = (r.rank + i) % r.ranks
                best = r.all_reduce(SimpleNamespace(block=me.block), lambda a, b: a if getattr(a, {column}) >= b.block else b)
                r.write(dict(best=[best.block - r.ranks]))
    """
    assert set(run(program).dataset().to_table()["best"].to_pylist()) == {-1}


@pytest.mark.parametrize("helper", ["pick", "Base.best"])
def test_ops_in_other_orders_fail_the_job_behind_a_function_that_is_given_self(run, helper):
    with pytest.raises(lockstep.Failed, match="different orders"):
        run(BEST_IN_TWO_ORDERS % f"def best(self, a, b): return {helper}(self, a, b)")


KEYS_IN_TWO_ORDERS = """
        import numpy, pyarrow as pa
        def total(r, n): return int(r.all_reduce(n, "sum"))
        def step(r):
            keys, sums = %s, {}
            counts = dict(zip(keys, [1, 1000]) if r.rank < 2 else zip(keys[::-1], [1000, 1]))
            %s
        """


@pytest.mark.parametrize(
    ("keys", "loop"),
    [
        ('["rows", None]', '{k: r.all_reduce(n, "sum") for k, n in counts.items()}'),
        ("numpy.arange(2)", 'for k in counts: sums[k] = r.reduce(counts[k], "max", root=1)'),
        ("[(1, 2), (2, 1)]", "for k, n in counts.items(): sums[k] = total(r, n) / r.ranks"),
        ('"ab"', 'for k, n in counts.items(): each = r.gather(n); r.write({"key": [k]})'),
        ('"ab"', "for k in counts: counts[k] = r.broadcast(counts[k])"),
        ('"ab"', "for k in counts: counts[k] = r.scatter([counts[k]] * r.ranks)"),
        ('"ab"', "[(k, r.all_gather(counts[k])) for k in counts]"),
        ('"ab"', '{k: r.shuffle(pa.table({"n": [n]}), by="n") for k, n in counts.items()}'),
    ],
)
def test_a_loop_over_keys_in_different_orders_fails_the_job(run, keys, loop):
    with pytest.raises(lockstep.Failed, match="same values of `k` in different orders"):
        run(KEYS_IN_TWO_ORDERS % (keys, loop))


def test_a_loop_may_go_in_a_rank_s_own_order_if_no_key_names_its_result(run):
    program = """
        import weakref
        def step(r):
            ring, total, got = {(r.rank + i) % 2: i for i in range(2)}, 0, {}
            for name, n in {f"file{peer}": 5 for peer in ring}.items():
                total += r.all_reduce(n * len(name), "sum")
            assert total == 100 and [n / r.all_reduce(n, "sum") for n in ring] == list(ring)
            for peer, i in ring.items():
                assert r.all_reduce(i, "max") == i
                got[peer] = r.all_to_all([r.rank] * 2)[peer]
            for own in f"a{r.rank}", f"b{r.rank}":
                got[own] = r.all_reduce(1, "sum")
            table = {"large"}
            is_held = weakref.ref(table)
            for name in "ab":
                got[name] = r.all_reduce(1, "sum")
            del table
            assert not is_held()
            settings(r, depth=3)
        def settings(r, depth):
            given = locals()
            for name in "ab":
                {}[name] = r.all_reduce(1, "sum")
            assert list(given) == ["r", "depth"]
        """
    run(program, workers=2)


@pytest.mark.parametrize(
    "loop",
    [
        'for k, n in r.all_reduce(counts, "sum").items(): got[k] = n',
        'got = {k: n for k, n in r.all_reduce(counts, "sum").items()}',
        'for k, n in counts.items(): rows = [k] * n; table = pa.table({"k": rows}); r.write(r.shuffle(table, by="k"))',
        'for k in counts: print(k); n = r.all_reduce(counts[k], "sum"); logging.info("%s", k); assert n == 2, k',
        "for k in counts: got[k] = r.all_gather(counts)[0][k]",
        'for k in "ab": exec("y = 2"); got[k] = r.all_reduce(1, "sum"); assert sys.version_info >= (3, 13) or eval("y")',
        'for k in [memoryview(bytearray(1))]: mock.MagicMock()[k] = r.all_reduce(1, "sum")',
    ],
)
def test_keys_in_different_orders_fail_no_job_whose_results_they_do_not_name(run, loop):
    program = f"""
        import collections, logging, sys, pyarrow as pa
        from unittest import mock
        def step(r):
            for chunk in ["ab", "ba"] if r.rank else ["ba", "ab"]:
                counts, got = collections.Counter(), {{}}
                for k in chunk: counts[k] += 1
                {loop}
        """
    run(program, workers=2)


@pytest.mark.xfail(strict=True, raises=lockstep.Failed, reason="a known issue")
def test_a_right_loop_may_keep_its_keys_in_a_rank_s_own_order(run):
    run(KEYS_IN_TWO_ORDERS % ('"ab"', 'for k in counts: sums[0] = sums.get(0, 0) + r.all_reduce(counts[k], "sum"); keys += [k]'))


def test_a_collective_parses_no_more_of_its_program_than_the_function_that_calls_it(run):
    program = """
        import sys
        OTHER = "before"
        def step(r):
            parsed, sums = [], {}
            sys.addaudithook(lambda event, args: event == "compile" and parsed.append(str(args[0])))
            for k in "ab": sums[k] = r.all_reduce(1, "sum")
            assert parsed and not any("other".upper() in source for source in parsed)
        OTHER = "after"
        """
    run(program, workers=1)


def test_keys_in_different_orders_are_noticed_around_text_that_is_not_indented(run):
    loop = 'for k in counts: sums[k] = r.all_reduce(counts[k], """\n        sum""".strip())'
    with pytest.raises(lockstep.Failed, match="same values of `k` in different orders"):
        run(KEYS_IN_TWO_ORDERS % ('"ab"', loop))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_equal_collectives_in_different_orders_are_not_mixed(run):
    """They are, as in MPI: a right program may make the very same calls."""
    program = """
        def step(r):
            if r.rank:
                rows, size = r.all_reduce(1, "sum"), r.all_reduce(1000, "sum")
            else:
                size, rows = r.all_reduce(1000, "sum"), r.all_reduce(1, "sum")
            r.write({"rows": [rows], "bytes": [size]})
        """
    with contextlib.suppress(lockstep.Failed):
        assert run(program, workers=2).dataset().to_table().to_pylist() == [{"rows": 2, "bytes": 2000}] * 2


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
        ("[382], pa.decimal32(9, 1)", "[382], pa.decimal128(19, 16)"),
        ("[1], pa.decimal128(38, 25)", "[0.5]"),
        ("[1], pa.decimal128(38, 18)", "[10000.0, 12345.125]"),
        ("[1], pa.decimal128(18, 2)", "[7]"),
        ("[1], pa.uint64()", "[2.0**63]"),
        ("[[1]], pa.list_(pa.int64(), 1)", "[[1, 2]]"),
        ("[30]", "[40.0, None]"),
        ("['a']", "[None], pa.list_(pa.int8())"),
        ("[['a']]", "[[]], pa.list_(pa.int8())"),
        ("[{'a': 1, 'b': 'x'}]", "[{'b': 'y', 'a': 2.0}]"),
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
    assert len({pq.read_schema(file).remove_metadata() for file in pathlib.Path("out").glob("*.parquet")}) == 1


@pytest.mark.parametrize(
    ("later", "rows"),
    [
        ("{'a': [2]}", [(2, None)]),
        ("{'b': [None], 'a': [2.0]}", [(2, None)]),
        ("pd.DataFrame({'a': [2, None], 'b': 'y'})", [(2, "y"), (None, "y")]),
        ("pd.DataFrame({'a': 2, 'b': 'y'}, index=['label'])", [(2, "y")]),
        ("{'a': [], 'other': []}", []),
    ],
)
def test_every_reader_and_the_next_job_read_files_that_were_written_with_other_columns(run, later, rows):
    program = f"""
        import pandas as pd, pyarrow as pa
        def step(r):
            required = pa.schema([pa.field("a", "int64", False), pa.field("b", "string", False)])
            r.write({later} if r.rank else pa.table([[r.number], ["x"]], schema=required))
            return r.number < 2
        """
    want = [(1, "x"), (2, "x"), *rows, *rows]
    assert [tuple(row.values()) for row in run(program, workers=2, max_rows=len(want)).dataset().to_table().to_pylist()] == want
    assert duckdb.sql("FROM 'out/*.parquet'").fetchall() == polars.read_parquet("out/*.parquet").rows() == want
    assert lockstep.sql("SELECT * FROM t", tables={"t": "out"}, out="next", workers=1, progress=False).rows == len(want)


def test_files_are_given_one_schema_with_their_labels_though_a_worker_dies_meanwhile(run):
    pathlib.Path("f").write_text('{"faults": [{"on": {"event": "began", "round": 2, "rank": 1}, "do": "kill", "self": true}]}')
    program = """
        import pandas as pd
        def step(r): r.write(pd.DataFrame({"v": 1.0}, range(3, 5)) if r.rank else pd.DataFrame({"v": 0}, [9, 2, 7]))
        """
    assert run(program, workers=2, faults="f").report["replacements"] == 1
    assert pq.read_table("out").to_pandas()["v"].to_dict() == {9: 0, 2: 0, 7: 0, 3: 1, 4: 1}


@pytest.mark.parametrize("odd", [5, None])
def test_many_files_keep_their_order_whether_or_not_they_are_rewritten(run, odd):
    program = f"""
        def step(r):
            for n in range(12):
                r.write({{"key": [24 * r.rank + 12 * (r.number - 1) + n], "note": [None if n == {odd} else "text"]}})
            return r.number < 2
        """
    assert run(program, workers=2).dataset().to_table()["key"].to_pylist() == list(range(48))


def test_a_file_is_rewritten_though_its_categories_would_not_fit_in_memory_as_text(run):
    program = """
        import numpy as np, pyarrow as pa
        def step(r):
            names = pa.DictionaryArray.from_arrays(np.zeros(150_000 if r.rank else 1, "i4"), ["x" * 10_000])
            r.write({"name": names if r.rank else names.cast(pa.string())})
        """
    result = run(program, workers=2, memory="1GiB")
    assert (result.rows, result.report["replacements"]) == (150_001, 0)


@pytest.mark.parametrize("value", ["'x' * 1500", "['x' * 250] * 2"])
def test_a_file_is_rewritten_though_its_repeated_values_are_far_larger_in_memory(run, value):
    program = f"""
        import pyarrow as pa
        def step(r):
            rows = pa.table({{"text": [{value}] * 1000, "x": [1 if r.rank else 1.5] * 1000}})
            r.write(pa.concat_tables([rows] * (1000 if r.rank else 1)))
        """
    result = run(program, workers=2, memory="1GiB")
    assert (result.rows, result.report["replacements"]) == (1_001_000, 0)


def test_a_file_that_is_rewritten_in_pieces_keeps_its_labels_lists_and_order_of_categories(run):
    program = """
        import numpy as np, pandas as pd
        def step(r):
            n = np.arange(600_000 if r.rank else 1)
            grades = pd.Categorical.from_codes(2 - n // 250_000, list("cbad"), ordered=True)
            columns = {"v": n * 1.0 if r.rank else n, "grade": grades, "list": n.reshape(-1, 1).tolist()}
            r.write(pd.DataFrame(columns, range(0, 2 * len(n), 2) if r.rank else np.array([0])))
        """
    assert pq.read_metadata(run(program, workers=2).files()[1]).num_row_groups > 1
    frame = pq.read_table("out").to_pandas()
    assert list(frame.v) == list(frame.index // 2) == [n for (n,) in frame.list] == [0, *range(600_000)]
    assert list(frame.grade.cat.categories) == list("cbad") and (frame.grade.cat.codes == 2 - frame.v // 250_000).all()


def test_files_are_rewritten_in_rounds_that_take_a_part_of_a_worker_s_life(run):
    program = """
        from lockstep._worker import _rewrite
        quick = _rewrite._rewritten
        _rewrite._rewritten = lambda *args: time.sleep(5) or quick(*args)  # as a slow link would
        def step(r):
            for n in range(1 + 2 * r.rank):
                r.write({"n": [float(n) if n else n]})
        """
    result = run(program, workers=2, lifetime="40s")
    assert result.dataset().to_table()["n"].to_pylist() == [0, 0, 1, 2] and result.report["rounds_saved"] > 2


def test_files_that_are_being_rewritten_give_up_their_room(run):
    program = """
        from lockstep._worker import _rewrite
        def once_there_is_room(*args, rewritten=_rewrite._rewritten):
            for _ in range(600):
                if int(subprocess.run(["du", "-sbk", HERE / "out"], capture_output=True).stdout.split()[0]) < 6 << 10:
                    return rewritten(*args)
                time.sleep(0.05)
            raise TimeoutError("the location still has each file twice")
        _rewrite._rewritten = once_there_is_room
        def step(r):
            r.write({"data": [b"small"], "note": ["text"]})
            r.write({"data": [os.urandom(4 << 20)], "note": [None]})
        """
    assert run(program, workers=1).rows == 2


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


def test_an_object_with_no_etag_is_not_known_by_its_size_and_time_alone(run, start_s3, tmp_path_factory):
    start_s3()
    behind_its_back = tmp_path_factory.getbasetemp() / "s3current/test/in/v"
    behind_its_back.parent.mkdir()
    behind_its_back.write_text("right")
    os.utime(behind_its_back, (1, 1))
    step = """
        def step(r):
            if r.number == 2 and first(r, 0): pathlib.Path(r.args).write_text("wrong"), os.utime(r.args, (1, 1))
            r.write({"v": [get("v")]})
            return r.number < 2
        """
    with pytest.raises(lockstep.Failed, match="changed while the job ran"):
        run(IN_A_BUCKET + step, workers=1, args=str(behind_its_back))
    behind_its_back.write_text("right")
    os.utime(behind_its_back, (1, 1))
    result = run(IN_A_BUCKET + step, workers=1, args=str(behind_its_back))
    assert result.dataset().to_table()["v"].to_pylist() == [b"right"] * 2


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


@pytest.mark.usefixtures("put_input")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_a_step_that_lists_a_bucket_itself_counts_no_object_that_comes_and_goes(run):
    """It does, and no later listing shows that the object was there."""
    step = """
        def step(r):
            meddles = first(r, 0)
            if meddles: put("stray", b"wrong")
            r.write({"n": [len(bucket.get_file_info(pyarrow.fs.FileSelector("test/in")))]})
            if meddles: bucket.delete_file("test/in/stray")
        """
    with contextlib.suppress(lockstep.Failed):
        assert run(IN_A_BUCKET + step, workers=1).dataset().to_table()["n"].to_pylist() == [1]


@pytest.mark.parametrize("swapped", ["current", "tables", "tables/part"])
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


def test_a_round_is_run_again_if_the_directory_of_a_linked_file_was_swapped_and_put_back(run):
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


def test_a_step_may_set_the_mode_of_its_input_s_directory(run):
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
        ("os.kill(int(open(f'/proc/{os.getppid()}/stat').read().split()[3]), 9), os.killpg(0, signal.SIGSTOP)", {}, ""),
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


def test_a_process_may_be_paused_any_number_of_times(run):
    result = run(
        """
        def step(r):
            if r.rank == 1 and len(list(HERE.glob("paused-*"))) < 3:
                (HERE / f"paused-{os.getpid()}").touch()
                os.kill(os.getpid(), signal.SIGSTOP)
        """
    )
    assert result.report["replacements"] == 3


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
