"""Values that readers call equal or tell apart, where their types or their bytes say otherwise."""

import contextlib
import pathlib
import shutil
import textwrap

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest

import lockstep


def run(text, workers):
    pathlib.Path("program.py").write_text(textwrap.dedent(text))
    return lockstep.run("program.py", out="out", workers=workers, progress=False)


def test_tables_that_are_shuffled_by_keys_of_two_types_join_as_the_whole_tables_do():
    program = r"""
        import duckdb

        DAY, MOMENT = "(DATE '1969-11-01' + i::INT)", "(TIMESTAMP '1969-12-30 01:02:03' + to_microseconds(i * 7000000125))"
        ID = "md5(i::VARCHAR)::UUID"
        PAIRS = [
            *((text, "i") for text in [
                "i::VARCHAR", "'00' || i", "'+' || i", "' ' || i || chr(10)", "i || '.0'", "i || '.'", "i || '0e-1'",
                "'0x' || hex(i)", "'0b' || bin(i)",
                "i::VARCHAR::ENUM('0', '1', '2', '3', '4', '5', '6', '7', '8', '9') WHERE i < 10",
            ]),
            ("'-' || i", "-i"), ("i || 'E3'", "i * 1000"), ("i || '_000'", "i * 1000"), ("i::VARCHAR", "i::DOUBLE"),
            ("(18446744073709551615 - i)::VARCHAR", "(18446744073709551615 - i)::UBIGINT"),
            ("(9007199254740993 + i) || '.00'", "9007199254740993 + i"),
            ("repeat('9', 30) || i", "(repeat('9', 30) || i)::DECIMAL(38, 2)"),
            ("repeat('9', 30) || i", "(repeat('9', 30) || i)::DECIMAL(38, 0)"),
            ("i || '.1'", "(i || '.1')::DOUBLE"), ("i || '.10'", "(i || '.1')::DECIMAL(9, 3)"),
            ("(i || '.1')::DECIMAL(9, 3)", "(i || '.1')::DOUBLE"),
            ("['nan', '-inf', 'Infinity', '-0'][i % 4 + 1]", "['nan', '-inf', 'inf', '0'][i % 4 + 1]::DOUBLE"),
            ("['true', 'F', 'yes', '0'][i % 4 + 1]", "i % 2 = 0"),
            (f"{DAY}::VARCHAR", DAY), (f"strftime({DAY}, '%Y/%-m/%-d')", DAY), (f"{DAY}::VARCHAR", f"{DAY}::TIMESTAMP"),
            (f"{MOMENT}::VARCHAR", MOMENT), (f"{MOMENT}::TIME::VARCHAR", f"{MOMENT}::TIME"),
            *((f"strftime({MOMENT}, '%Y-%m-%dT%H:%M:%S.%f{zone}')", f"({MOMENT} || '{zone}')::TIMESTAMPTZ")
                for zone in ("Z", "+02", "-03:30", "+0545")),
            (f"upper({ID}::VARCHAR)", ID), ("i::VARCHAR", "i::VARCHAR::BLOB"),
            ("[i::VARCHAR]", "[i]"), ("{'a': i::VARCHAR}", "{'a': i}"),
        ]

        def step(r):
            db = duckdb.connect(config={"arrow_lossless_conversion": True, "threads": 1})
            sets = "my", "whole"
            db.sql("SET TimeZone = 'UTC'")
            for pair in PAIRS:
                for name, key in zip("ab", pair):
                    key, _, where = key.partition(" WHERE ")
                    whole = db.sql(f"SELECT {key} AS {name} FROM range(100) t(i) WHERE {where or True}").to_arrow_table()
                    db.register("whole_" + name, whole)
                    share = whole.take(list(range(r.rank, len(whole), r.ranks)))
                    db.register("my_" + name, r.shuffle(share, by=name, group=str(pair)))
                mine, wanted = (db.sql(f"SELECT count(*) FROM {x}_a JOIN {x}_b ON a = b").fetchall()[0][0] for x in sets)
                assert r.all_reduce(mine, "sum") == wanted > 0, pair
        """
    run(program, workers=5)


@pytest.mark.parametrize(
    ("first", "second", "is_refused"),
    [
        ("(i / 10)::FLOAT", "(i / 10)::DECIMAL(9, 1)", True),
        ("i || '.1'", "(i || '.1')::FLOAT", True),
        ("i", "i || '.4'", True),
        ("[i || '.45']", "[i::DECIMAL(9, 1)]", True),
        ("i + 9007199254740993", "(i + 9007199254740993)::DOUBLE", True),
        ("(i + 16777217)::FLOAT", "i + 16777217", True),
        ("i || '.4e0'", "i", True),
        ("i || '4E-1'", "i", True),
        ("(4 * i + 16777217)::VARCHAR", "(4 * i + 16777217)::FLOAT", True),
        ("(i + 9007199254740993)::VARCHAR", "(i + 9007199254740993)::DOUBLE", True),
        ("i || '.50000001'", "(i + 0.5)::FLOAT", True),
        ("(i || '.50000001')::DECIMAL(18, 8)", "(i + 0.5)::FLOAT", True),
        ("i || '.40e+1'", "i", False),
        ("i || '00e-2'", "i", False),
        ("i || '.5'", "(i + 0.5)::FLOAT", False),
        ("(i / 10)::FLOAT", "(i / 10)::DOUBLE", False),
        ("if(i = 9, 'word', i || '.4')", "i", True),
        ("if(i = 9, 'word', i::VARCHAR)", "i", False),
        ("['1.2.3', '1.5x', '.', '-', '1e', '1__0.5', NULL][i % 7 + 1]", "i", False),
    ],
)
def test_a_step_cannot_shuffle_by_one_key_in_types_that_are_compared_by_rounding(first, second, is_refused):
    program = f"""
        import duckdb
        def step(r):
            for key in {first!r}, {second!r}:
                r.shuffle(duckdb.sql(f"SELECT {{key}} AS k FROM range({{r.rank}}, 10, {{r.ranks}}) t(i)"), by="k")
        """
    if is_refused:
        with pytest.raises(lockstep.Failed, match="cast both keys to one type"):
            run(program, workers=2)
    else:
        run(program, workers=2)


def test_a_step_can_shuffle_by_text_and_then_by_its_whole_part_unless_it_loads_an_engine_that_joins_those():
    program = """
        import importlib
        def step(r):
            a = r.shuffle({"code": ["250.01", "250.02", "401.9"][r.rank :: r.ranks]}, "code")
            b = r.shuffle(a.set_column(0, "code", a[0].cast("float64").cast("int64", safe=False)), "code")
            r.write(%s)
        """
    with pytest.raises(lockstep.Failed, match="cast both keys to one type"):
        run(program % "importlib.import_module('duckdb').sql('FROM a JOIN b USING (code)')", workers=2)
    shutil.rmtree("out")
    assert sorted(run(program % "b", workers=2).dataset().to_table()["code"].to_pylist()) == [250, 250, 401]


@pytest.mark.parametrize("word", ["", "0x10", "7_000.4", "unknown", "1:2"])
def test_keys_that_round_alike_beside_a_blank_an_odd_spelling_or_a_word_are_refused(word):
    program = f"""
        import duckdb, pyarrow as pa
        def step(r):
            tables = pa.table(dict(k=[str(i + 0.4) for i in range(20, 60)] + [{word!r}])), pa.table(dict(k=range(20, 60)))
            a, b = (r.shuffle(t[:0] if r.rank else t, "k") for t in tables)
            r.write(duckdb.sql("FROM (FROM a WHERE k != '') JOIN b USING (k)"))
        """
    with pytest.raises(lockstep.Failed, match="cast both keys to one type"):
        run(program, workers=3)


@pytest.mark.parametrize("other", ["ns", "us"])
def test_times_that_an_engine_cuts_to_microseconds_lie_together(other):
    program = f"""
        import duckdb, pyarrow as pa
        def step(r):
            def shuffled(kind, unit, more):
                own = range(r.rank - 20, 20, r.ranks)
                ticks = list(own) if unit == "us" else [1000 * i + (more if i >= 0 else -more) for i in own]
                return r.shuffle(dict(k=pa.array(ticks, kind(unit))), "k")
            a, b = shuffled(pa.duration, "ns", 100), shuffled(pa.duration, "{other}", 200)
            zoned = lambda unit: pa.timestamp(unit, "UTC")
            c, d = shuffled(zoned, "ns", 100), shuffled(zoned, "{other}", 200)
            c, d = (t["k"].cast(zoned("us"), safe=False).cast(pa.int64()) for t in (c, d))
            r.write(dict(n=[len(duckdb.sql("FROM a JOIN b USING (k)")), len(set(c.to_pylist()) & set(d.to_pylist()))]))
        """
    assert sum(run(program, workers=3).dataset().to_table()["n"].to_pylist()) == 80


@pytest.mark.parametrize("year", [1969, 2027])
def test_a_time_with_nanoseconds_lies_with_its_text(year):
    program = f"""
        import pyarrow as pa
        def step(r):
            text = pa.array([f"{year}-03-04 05:06:07.0000{{i:02}}123" for i in range(r.rank, 40, r.ranks)])
            a, b = r.shuffle(dict(k=text), "k"), r.shuffle(dict(k=text.cast(pa.timestamp("ns"))), "k")
            r.write(pa.table(dict(k=a["k"].cast(pa.timestamp("ns")))).join(b, "k", join_type="inner"))
        """
    assert run(program, workers=3).rows == 40


@pytest.mark.parametrize(
    ("text", "value", "fails"),
    [
        ("i || '.4'", "i", True),
        ("(DATE '2027-01-01' + i::INT) || ' 12:00:00'", "DATE '2027-01-01' + i::INT", True),
        ("(DATE '2027-01-01' + i::INT)::TEXT", "(DATE '2027-01-01' + i::INT)::TIMESTAMPTZ", True),
        ("(DATE '2027-01-01' + i::INT) || ' 00:00:00'", "DATE '2027-01-01' + i::INT", False),
        (
            "(DATE '2027-01-01' + i::INT) || ' 00:00:00+00'",
            "((DATE '2027-01-01' + i::INT) || ' 00:00:00+00')::TIMESTAMPTZ",
            False,
        ),
        ("(DATE '2027-01-01' + i::INT) || ' 00:00:00 UTC'", "to_timestamp(i)", True),
        ("(DATE '2027-01-01' + i::INT) || 'T00:00:00-05:00'", "DATE '2027-01-01' + i::INT", True),
        ("(DATE '2027-01-01' + i::INT) || ' 00:00:00+09'", "make_timestamp(i)", True),
        ("(DATE '2027-01-01' + i::INT) || ' 00:00:00.25'", "make_timestamp(i)::TIMESTAMP_S", True),
        (
            "(DATE '2027-01-01' + i::INT) || ' 00:00:00.25'",
            "epoch_ms(86400000 * (20819 + i) + 250)::TIMESTAMP_MS",
            False,
        ),
        ("(DATE '2027-01-01' + i::INT) || '  01:00:00'", "make_timestamp(i)", True),
        ("strftime(DATE '2027-01-01' + i::INT, '%y-%m-%d 01:00:00')", "DATE '2027-01-01' + i::INT", True),
        ("strftime(DATE '2027-01-01' + i::INT, '%Y %m %d')", "DATE '2027-01-01' + i::INT", True),
        ("(TIME '01:00:00' + to_seconds(i)) || '+09'", "TIME '01:00:00' + to_seconds(i)", True),
        ("(TIME '01:00:00' + to_seconds(i))::TEXT", "TIME '01:00:00' + to_seconds(i)", False),
        ("if(i % 10 = 5, i || '.4', 'word ' || i)", "i", False),  # A program may shuffle by a word and then by a count.
    ],
)
def test_text_that_spells_values_is_compared_with_a_key_of_another_name(text, value, fails):
    program = f"""
        import duckdb
        def step(r):
            own = f"FROM range({{r.rank}}, 100, {{r.ranks}}) t(i)"
            a = r.shuffle(duckdb.sql("SELECT {text} AS x " + own), by="x")
            b = r.shuffle(duckdb.sql("SELECT {value} AS y " + own), by="y")
            r.write(duckdb.sql("FROM a JOIN b ON x = y") if {"word" not in text} else a)
        """
    with pytest.raises(lockstep.Failed, match="cast both keys to one type") if fails else contextlib.nullcontext():
        assert run(program, workers=3).rows == 100


def test_a_step_that_has_loaded_duckdb_can_shuffle_by_text_and_then_in_another_group_by_its_whole_part():
    program = """
        import duckdb
        def step(r):
            codes = r.shuffle({"code": ["250.01", "401.9"]}, "code")
            r.write(r.shuffle(duckdb.sql("SELECT code[:3]::INT AS code FROM codes"), "code", group="chapters"))
        """
    assert run(program, workers=2).rows == 4


JOIN_OF_TWO_NAMES = """
    import duckdb
    def step(r):
        db = duckdb.connect(config={{"threads": 1}})
        db.sql("SET TimeZone = 'Asia/Tokyo'")
        db.sql("CREATE MACRO moment(i) AS TIMESTAMP '2027-01-01' + to_days(i::INT)")
        def shuffled(key, name):
            return r.shuffle(db.sql(f"SELECT {{key}} AS {{name}} FROM range({{r.rank}}, 100, {{r.ranks}}) t(i)"), by=name)
        a, b = shuffled({!r}, "x"), shuffled({!r}, "y")
        r.write(db.sql("SELECT 1 AS one FROM a JOIN b ON x = y"))
    """


@pytest.mark.parametrize(
    "keys",
    [
        ("(i / 10)::FLOAT", "(i / 10)::DECIMAL(9, 1)"),
        ("[(i / 10)::DECIMAL(9, 1)]", "[(i / 10)::FLOAT]"),
        ("-i - 16777217", "(-i - 16777217)::FLOAT"),
        ("(i + 9007199254740993)::DOUBLE", "(i + 9007199254740993)::UBIGINT"),
        ("(i / 7)::DECIMAL(38, 20)", "(i / 7)::DECIMAL(38, 20)::DOUBLE"),
        ("moment(i)", "moment(i)::TIMESTAMPTZ"),
        ("moment(i)::TIMESTAMPTZ", "moment(i)::DATE"),
        ("{'at': moment(i)}", "{'at': moment(i)::TIMESTAMPTZ}"),
    ],
    ids=str,
)
def test_floats_against_exact_numbers_and_local_against_zoned_times_are_refused_whatever_their_names(keys):
    with pytest.raises(lockstep.Failed, match="(?=.*'x)(?=.*'y).*cast both keys to one type.*group="):
        run(JOIN_OF_TWO_NAMES.format(*keys), workers=3)


@pytest.mark.parametrize(
    "keys",
    [
        ("i + 9007199254740000", "(i + 9007199254740000)::DOUBLE"),
        ("(i + 16777000)::FLOAT", "(i + 16777000)::HUGEINT"),
        ("(i / 7)::DECIMAL(38, 13)", "(i / 7)::DECIMAL(38, 13)::DOUBLE"),
        ("(i / 10)::FLOAT", "(i / 10)::FLOAT::DOUBLE"),
        ("moment(i)", "moment(i)::DATE"),
    ],
    ids=str,
)
def test_keys_that_are_compared_without_rounding_are_joined(keys):
    assert run(JOIN_OF_TWO_NAMES.format(*keys), workers=3).rows == 100


def test_only_keys_in_one_position_and_group_are_compared_and_a_group_moves_no_row():
    program = """
        import pyarrow as pa
        def step(r):
            t = pa.table({"id": [2**60 + i for i in range(50)], "score": [i / 7 for i in range(50)]})
            assert r.shuffle(t, "id") == r.shuffle(t, "id", group="again")
            r.shuffle(t, "score", group="scores")
            r.shuffle(t, ["score", "id"])
            r.shuffle(t, ["score", "id"])
        """
    run(program, workers=2)


@pytest.mark.parametrize(
    ("first", "is_refused"), [("r.save(shuffle())", True), ("r.save(0), shuffle()", True), ("shuffle()", False)]
)
def test_keys_are_compared_with_those_of_an_earlier_round_that_saved_a_state(first, is_refused):
    program = f"""
        import pyarrow as pa
        def step(r):
            def shuffle(zone=None):
                return r.shuffle(dict(at=pa.array([r.rank], pa.timestamp("us", zone))), "at")
            if r.number == 1:
                {first}
            elif r.number == 2:
                r.save(r.shuffle(dict(word=["a"]), "word"))
            else:
                shuffle("UTC")
            return r.number < 3
        """
    with pytest.raises(lockstep.Failed, match="its own time zone") if is_refused else contextlib.nullcontext():
        run(program, workers=2)


def test_strings_that_nearly_spell_values_are_spread_over_the_ranks():
    program = """
        def step(r):
            for form in ("{}", "8901260123456789012345{}", "1:{}:A:G", "10.0.0.{}",
                         "0x" + "f" * 38 + "{}", "0.{}", "{}e999", "2024-1-1-{}", "t{}"):
                assert 100 < len(r.shuffle({"k": [form.format(n) for n in range(r.rank, 600, r.ranks)]}, by="k")) < 300, form
        """
    run(program, workers=3)


@pytest.mark.parametrize("kind", [pa.float16(), pa.float32(), pa.float64()], ids=str)
@pytest.mark.parametrize(
    ("path", "stored", "is_same"),
    [
        ("0", [-0.0], False),
        ("0", [0.0, -0.0], False),
        ("-0.0", [0.0], False),
        ("nan", [np.nan, 1], False),
        ("0", [0.0], True),
        ("-0.0", [-0.0], True),
        ("nan", [np.nan, -np.nan], True),
    ],
    ids=str,
)
def test_a_stored_float_must_be_its_partition_s_value_with_its_sign(keys, refuses, kind, path, stored, is_same):
    file = pathlib.Path(f"table/p={path}/0.parquet")
    file.parent.mkdir(parents=True)
    pq.write_table(pa.table({"k": range(len(stored)), "p": np.array(stored, kind.to_pandas_dtype())}), file)
    table = ds.dataset("table", partitioning=ds.partitioning(pa.schema([("p", kind)]), flavor="hive"))
    if is_same:
        got = lockstep.join(table, keys, on="k", out="out", workers=1).dataset().to_table()
        assert str(got["p"].to_pylist()) == str(table.to_table()["p"].to_pylist())
        return
    refuses(table, "partition value")
    lockstep.join(file, keys, on="k", out="out", workers=1)
    with pytest.raises(lockstep.Refused, match="partition value"):
        lockstep.verify(table, keys, on="k", out="out")


@pytest.mark.parametrize(
    ("first", "second", "is_rounded"),
    [
        ("[LARGE]", "[7, None]", True),
        ("[7, None]", "[LARGE]", True),
        ("[LARGE]", "[None]", True),
        ("[[LARGE]]", "[[7, None]]", True),
        ("{'a': [LARGE]}", "{'a': [7, None]}", True),
        ("{'a': LARGE, 'b': 1}", "{'b': 1}", True),
        ("[LARGE]", "[7]", False),
        ("[LARGE]", "[]", False),
        ("[LARGE]", "None", False),
        ("[[LARGE]]", "[[7], None]", False),
        ("[2**60]", "[7, None]", False),
    ],
)
def test_a_job_fails_if_pandas_would_round_the_integers_in_its_lists_or_structs(first, second, is_rounded):
    program = f"""
        import pandas as pd
        LARGE = 2**60 + 1
        def step(r): r.write(pd.DataFrame({{"v": [{second} if r.rank else {first}]}}))
        """
    if is_rounded:
        with pytest.raises(lockstep.Failed, match="pandas would round"):
            run(program, workers=2)
    else:
        table = run(program, workers=2).dataset().to_table().combine_chunks()
        assert int(np.stack(table.to_pandas()["v"][0]).item()) == np.array(table["v"][0].as_py()).item()


def test_an_outer_join_of_intervals_that_pandas_would_round_or_invent_is_refused(keys):
    want = pd.DataFrame({"k": [0], "span": pd.IntervalIndex.from_breaks([2**53, 2**53 + 1])})
    want.to_parquet("spans.parquet")
    with pytest.raises(lockstep.Refused, match='"span".*two columns'):
        lockstep.join(keys, "spans.parquet", on="k", how="left", out="out", workers=1)
    lockstep.join("spans.parquet", keys, on="k", how="left", out="out", workers=1)
    pd.testing.assert_frame_equal(pd.read_parquet("out"), want)
