"""r.read: a rank's share of a declared table."""

import datetime
import decimal
import json
import pathlib
import shutil
import textwrap
import uuid

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from polars.testing import assert_frame_equal

import lockstep

ALLELES = pathlib.Path(__file__).parents[2] / "examples/alleles/alleles.py"


def run(text, table, **flags):
    head = "# lockstep-input: {args}\nimport pathlib, pytest, pyarrow as pa, pyarrow.parquet as pq\n"
    pathlib.Path("program.py").write_text(head + textwrap.dedent(text))
    return lockstep.run(
        "program.py", **{"args": str(table), "out": "out", "workers": 3, "progress": False, "run_id": "night"} | flags
    )


def write(path, table, **options):
    pathlib.Path(path).parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(table), path, **options)


def test_types_and_values_are_those_that_pyarrow_reads_also_at_a_rank_with_no_rows():
    now, call = datetime.datetime(2024, 2, 29, 1, 2, 3), pa.struct([("depth", pa.int16()), ("alleles", pa.list_(pa.string()))])
    values = [
        *[(1, kind) for kind in ["int8", "uint16", "uint32", "uint64", "float16", "float32", "duration[ms]"]],
        *[("é", kind) for kind in ["string", "large_string", "string_view", pa.dictionary(pa.int32(), pa.string())]],
        *[(b"ab", kind) for kind in ["binary", "large_binary", pa.binary(2)]],
        *[(now, kind) for kind in ["timestamp[s]", "timestamp[ns]", pa.timestamp("us", "Asia/Tokyo"), "date32", "date64"]],
        *[(now.time(), kind) for kind in ["time32[ms]", "time64[ns]"]],
        *[(decimal.Decimal("-1.5"), kind) for kind in [pa.decimal128(5, 2), pa.decimal128(30, 2), pa.decimal256(50, 2)]],
        *[([1, None], kind) for kind in [pa.list_(pa.int32()), pa.large_list(pa.int64())]],
        *[(True, "bool"), (None, "null"), (uuid.UUID(int=7).bytes, pa.uuid()), ("{}", pa.json_())],
        ([[], None, [{"depth": 1, "alleles": ["A", None]}, None]], pa.list_(pa.list_(call))),
        ([("k", {"depth": None, "alleles": []})], pa.map_(pa.string(), call)),
    ]
    table = pa.table({f"c{i}": pa.array([value, None], kind) for i, (value, kind) in enumerate(values)})
    write("t/arrow.parquet", table.append_column("fixed", pa.array([[1, 2], [3, 4]], pa.list_(pa.float32(), 2))))
    write("t/plain.parquet", table, store_schema=False)
    write("t/int96.parquet", {"at": [now, None]}, use_deprecated_int96_timestamps=True, store_schema=False)
    duckdb.sql("COPY (SELECT 1::HUGEINT h, INTERVAL 1 DAY i, MAP {1: [2]} m, uuid() u, 'a'::ENUM('a') e) TO 't/duck.parquet'")
    pd.DataFrame({"n": pd.array([2**62 + 1, None], "Int64"), "s": ["a", "b"]}).to_parquet("t/pandas.parquet")
    program = "".join(f"# lockstep-input: {path}\n" for path in pathlib.Path("t").iterdir())
    program += textwrap.dedent("""
        def step(r):
            for path in sorted(pathlib.Path("t").iterdir()):
                whole = pq.read_table(path)
                for columns in None, whole.column_names[::-2]:
                    wanted, share = pq.read_table(path, columns=columns), r.read(path, columns).read_all()
                    assert share.schema == wanted.schema, (path, [(a, b) for a, b in zip(share.schema, wanted.schema) if a != b])
                    got = pa.concat_tables(r.all_gather(share))
                    assert got.to_pylist() == wanted.to_pylist() and 0 in r.all_gather(len(share)), path
                    assert path.stem != "pandas" or got.to_pandas().equals(wanted.to_pandas())
    """)
    run(program, "t/arrow.parquet")


@pytest.mark.parametrize("url", ["t", "t/*/*.parquet", "@list", "s3://test/t"])
def test_each_row_is_read_once_as_a_join_reads_it_whoever_dies(url, start_s3):
    write("t/day=1/a.parquet", {"k": pa.array(range(5000), "int16")}, row_group_size=700)
    write("t/day=2/a.parquet", {"note": ["x"] * 4000, "k": range(5000, 9000)})
    write("t/_hidden/a.parquet", {"k": [1]})
    pathlib.Path("t/README.md").write_text("no table")
    pathlib.Path("list").write_text("t/day=1\nt/day=2/a.parquet\n")
    if url.startswith("s3"):
        s3 = pyarrow.fs.S3FileSystem(endpoint_override=start_s3(), region="us-east-1", access_key="lockstep", secret_key="secret")
        pyarrow.fs.copy_files("t", "test/t", destination_filesystem=s3)
    program = """
        import os
        def step(r):
            r.write(r.read(r.args, where="k >= 800 AND (day = 1 OR note = 'x')", part=(r.number - 1, 3)))
            if r.rank == r.number - 1 and not (mark := pathlib.Path(f"died{r.rank}")).exists():
                mark.touch()
                os._exit(1)
            return r.number < 3
    """
    result = run(program, url)
    wanted = [{"k": k, "note": "x" if k >= 5000 else None, "day": 1 + (k >= 5000)} for k in range(800, 9000)]
    assert result.dataset().to_table().sort_by("k").to_pylist() == wanted
    assert result.report["replacements"] == 3


def test_a_batch_has_room_for_the_categories_of_several_files():
    for i in range(3):
        write(f"t/{i}.parquet", pd.DataFrame({"c": pd.Categorical([f"{i} {n}" for n in range(100)])}))
    got = run("def step(r): r.write(r.read(r.args))", "t", workers=1).dataset().to_table()
    assert got.schema.types == [pa.dictionary(pa.int32(), pa.string())]
    assert got["c"].to_pylist() == [f"{i} {n}" for i in range(3) for n in range(100)]


def test_engines_and_shuffle_take_a_share_but_an_engine_cannot_read_it_twice():
    write("t.parquet", {"k": [1, 2]})
    program = """
        import duckdb, polars
        def step(r):
            rows = r.read(r.args)
            assert r.all_reduce(duckdb.sql("SELECT count(k) FROM rows").fetchall()[0][0], "sum") == 2
            with pytest.raises(duckdb.Error, match="only once"):
                duckdb.sql("SELECT count(k) FROM rows").fetchall()
            assert list(rows) == []
            assert r.all_reduce(polars.DataFrame(r.read(r.args))["k"].sum(), "sum") == 3
            r.write(r.shuffle(r.read(r.args, "k"), by="k"))
    """
    assert run(program, "t.parquet").rows == 2


def test_a_share_larger_than_the_worker_is_read_and_may_be_left_unfinished():
    write("t/0.parquet", {"k": range(100_000), "text": ["x" * 1000] * 100_000})
    for i in range(1, 20):
        shutil.copy("t/0.parquet", f"t/{i}.parquet")
    program = """
        import duckdb
        def step(r):
            assert sum(batch.nbytes for batch in r.read(r.args)) > 2e9
            for _ in range(50):
                next(r.read(r.args))
            db, rows = duckdb.connect(config={"threads": 2}), r.read(r.args)
            assert db.sql("SELECT sum(length(md5(text))) FROM rows").fetchall() == [(32 * 2_000_000,)]
            rows = r.read(r.args)
            r.write(db.sql("SELECT * FROM rows LIMIT 1"))
    """
    result = run(program, "t", workers=1, memory="1GiB")
    assert (result.rows, result.report["replacements"]) == (1, 0)


def test_a_wrong_query_raises_and_says_what_to_do():
    write("t/0.parquet", {"k": [1]})
    program = """
        def step(r):
            for words, call in {
                "add the comment `# lockstep-input: t/0.parquet`": lambda: r.read("t/0.parquet"),
                'no column "x"; it has k': lambda: r.read("t", ["x"]),
                "no column of t": lambda: r.read("t", []),
                "at position 3": lambda: r.read("t", where="k ~ 1"),
                "no part 1 of 1": lambda: r.read("t", part=(1, 1)),
                "no part 0 of 0": lambda: r.read("t", part=(0, 0)),
                "must be names": lambda: r.read("t", [0]),
            }.items():
                with pytest.raises((ValueError, TypeError), match=words):
                    call()
            r.write(r.read(pathlib.Path("t").absolute()))
    """
    assert run(program, "./t/").rows == 1


def test_what_a_join_would_refuse_refuses_only_a_job_that_reads_it():
    pathlib.Path("t.csv").write_text("k\n1\n")
    assert run("import pyarrow.csv\ndef step(r): r.write(pyarrow.csv.read_csv(r.args))", "t.csv", out="csv").rows == 3
    pathlib.Path("t.csv").write_text("k,v\n1\n2,3\n4,5,6\n7,8\n")
    assert run("def step(r): r.write(pa.table({'k': [1]}))", "t.csv", out="unread").rows == 3
    with pytest.raises(lockstep.Refused, match=r"t\.csv cannot be read as a table"):
        run("def step(r): r.read(r.args)", "t.csv")
    kinds = pa.DictionaryArray.from_arrays([1], ["low", "high"], ordered=True)
    write("t/0.parquet", {"mixed": [1], "kind": kinds, "span": pa.array([1], "duration[s]")})
    write("t/1.parquet", {"mixed": ["a"], "kind": kinds, "span": pa.array([2], "duration[s]")})
    for query, words in {"['mixed']": "mixed", "['span'], 'mixed IS NULL'": "mixed", "['kind']": "ordered"}.items():
        with pytest.raises(lockstep.Refused, match=words):
            run(f"def step(r): r.read(r.args, {query})", "t")
    assert run("def step(r): r.write(r.read(r.args, ['span']))", "t").dataset().schema.types == [pa.duration("s")]


def test_thousands_of_other_files_are_not_opened_to_find_a_table_among_them():
    write("t/labels.parquet", {"k": [1]})
    for n in range(1001):
        pathlib.Path(f"t/{n}.csv").write_text("k\n1\n")
        write(f"hive/{n}.c000", {"k": [1]})
    with pytest.raises(lockstep.Refused, match="1001 files .* declare a glob"):
        run("def step(r): r.read(r.args)", "t")
    assert run("def step(r): r.write(r.read(r.args))", "t/*.parquet").rows == 1
    assert run("def step(r): r.write(r.read(r.args))", "hive", out="by-content").rows == 1001


def test_an_output_that_has_lost_a_file_refuses_also_a_program_that_opens_it_by_itself():
    write("t/0.parquet", {"k": [1, 2, 3]})
    pathlib.Path(run("def step(r): r.write(r.read(r.args))", "t", out="first").files()[0]).unlink()
    with pytest.raises(lockstep.Refused, match="is gone"):
        run("import pyarrow.parquet as pq\ndef step(r): r.write(pq.read_table(r.args))", "first")


def test_the_example_refuses_a_delta_table_and_other_files_than_it_began_on():
    def count(out):
        return lockstep.run(ALLELES, args="data", out=out, workers=2, progress=False).dataset().to_table()["count"].to_pylist()

    variants = pa.table({"sample_id": [1, 1], "chromosome": ["chr1"] * 2, "change": ["A>G"] * 2, "quality": [40, 20]})
    write("data/samples/0.parquet", {"sample_id": [1], "cohort": ["north"]})
    write("data/variants/0.parquet", variants)
    assert count("out") == [1]
    write("data/variants/1.parquet", variants)
    with pytest.raises(lockstep.Refused, match=r"1\.parquet"):
        count("out")
    shutil.rmtree("data/variants")
    for _ in range(2):
        write_deltalake("data/variants", variants, mode="append")
    DeltaTable("data/variants").optimize.compact()
    with pytest.raises(lockstep.Refused, match="Delta"):
        count("delta")


def test_a_declared_table_may_have_no_column_that_can_be_read():
    write("t/a.parquet", {"id": [1]})
    write("t/b.parquet", {"id": ["BRCA1"]})
    run("def step(r): pass", "t")
    with pytest.raises(lockstep.Refused, match='"id"'):
        run("def step(r): r.read(r.args)", "t", out="other")


@pytest.mark.parametrize("store_schema", [False, True])
def test_int96_is_read_in_a_unit_that_holds_it_and_the_same_at_every_rank(store_schema):
    far = [
        datetime.datetime(1965, 5, 1, 12),
        None,
        datetime.datetime(1, 1, 1, 1),
        datetime.datetime(9999, 12, 31, 23, 59, 59, 999999),
    ]
    table = pa.table(
        {"fine": pa.array([1, -1, None, 2**62], "timestamp[ns]"), "far": far, "nested": [[{"at": at}] for at in far]}
    )
    write("wanted.parquet", table)
    write("t/a.parquet", table, use_deprecated_int96_timestamps=True, store_schema=store_schema, row_group_size=1)
    program = """
        def step(r):
            for columns in None, ["nested", "fine"]:
                got = pa.concat_tables(r.all_gather(r.read(r.args, columns).read_all()))
                assert got == pq.read_table("wanted.parquet", columns=columns), got
    """
    run(program, "t")


@pytest.mark.parametrize("workers", [1, 3])
def test_one_far_int96_date_among_many_decides_the_unit_also_for_a_replacement(workers):
    times = [datetime.datetime(2020, 1, 1)] * 999_999 + [datetime.datetime(9999, 12, 31)]
    write("t/a.parquet", {"at": times}, use_deprecated_int96_timestamps=True, store_schema=False)
    program = """
        import os, pyarrow.compute as pc
        def step(r):
            if (r.number, r.rank) == (2, 0) and not os.path.exists("died"):
                os.mkdir("died")
                os._exit(1)
            at = r.read(r.args).read_all()["at"]
            assert at.type.unit == "us"
            r.write({"at": [pc.max(at)]})
            return r.number < 2
    """
    assert max(run(program, "t", workers=workers).dataset().to_table()["at"].to_pylist()) == times[-1]


@pytest.mark.parametrize("in_a_row", [2, 1000])
def test_a_far_int96_date_is_found_though_another_file_has_most_of_the_bytes(in_a_row):
    near, far = (pa.scalar([datetime.datetime(year, 1, 1)] * in_a_row) for year in (2020, 9999))
    options = {"use_deprecated_int96_timestamps": True, "store_schema": False}
    write("t/a.parquet", {"at": pa.chunked_array([pa.repeat(near, 2_500_000 // in_a_row), pa.repeat(far, 1)])}, **options)
    wide = {"at": pa.nulls(100, near.type), "b": pa.chunked_array([pa.array([b"b" * 6_000_000])] * 100)}
    write("t/b.parquet", wide, row_group_size=1, use_dictionary=False, **options)
    run("def step(r): assert r.read(r.args, 'at').read_all().schema[0].type.value_type.unit == 'us'", "t", workers=1)


def write_far_dates_beyond_the_search():
    near, far = (pa.scalar(datetime.datetime(year, 1, 1)) for year in (2020, 9999))
    times = pa.chunked_array([pa.repeat(near, 999_999), pa.repeat(far, 1)])
    options = {"use_deprecated_int96_timestamps": True, "store_schema": False, "row_group_size": 10_000}
    write("t/a.parquet", {f"t{i}": times for i in range(24)}, **options)


def test_the_search_for_far_int96_dates_does_not_grow_with_the_columns():
    """The unit shows that the last row was not looked at."""
    write_far_dates_beyond_the_search()
    run("def step(r): assert r.read(r.args).schema[0].type.unit == 'ns'", "t", workers=1)


def test_far_int96_dates_that_the_search_has_missed_cost_round_1_and_not_the_job():
    write_far_dates_beyond_the_search()
    program = """
        import pyarrow.compute as pc
        def step(r):
            table = r.read(r.args, [f"t{i}" for i in range(8)]).read_all()
            r.write({name: pa.array([pc.max(table[name])]) for name in table.column_names})
            return r.number < 2
    """
    found = run(program, "t", workers=2).dataset().to_table()
    assert [sorted(at.year for at in column.to_pylist()) for column in found.columns] == [[2020, 2020, 9999, 9999]] * 8


@pytest.mark.xfail(
    strict=True, raises=pytest.RaisesExc(lockstep.Failed, match='column "t0" .* 9999-01-01'), reason="a known issue"
)
def test_a_far_int96_date_that_only_a_later_round_meets_is_read():
    """The job fails, since its saved rounds have seen nanoseconds."""
    write_far_dates_beyond_the_search()
    run("def step(r): return r.number == 1 or r.read(r.args, 't0').read_all()[:0]", "t", workers=1)


def test_int96_that_its_unit_would_change_fails_the_job_and_the_advice_works():
    write("t/a.parquet", {"at": pa.array([1], "timestamp[ns]")}, use_deprecated_int96_timestamps=True, store_schema=False)
    write("t/b.parquet", {"at": [datetime.datetime(9999, 12, 31)]}, use_deprecated_int96_timestamps=True, store_schema=False)
    with pytest.raises(lockstep.Failed, match=r'column "at" .* 9999-12-31'):
        run("def step(r): r.read(r.args).read_all()", "t")
    near = run("""def step(r): r.write(r.read(r.args, where="at < '2000-01-01'"))""", "t", out="near")
    assert near.dataset().to_table()["at"].cast("int64").to_pylist() == [1]
    duckdb.sql("COPY (FROM 't/*.parquet') TO 'cast.parquet'")
    copy = run("def step(r): r.write(r.read(r.args))", "cast.parquet", out="copy")
    assert max(copy.dataset().to_table()["at"].to_pylist()) == datetime.datetime(9999, 12, 31)


def test_a_filter_refuses_what_the_stored_values_cannot_answer():
    def categories(order):
        return pa.array(pd.Categorical(["low", "high"], order, ordered=True))

    write("t/pandas", {"k": [1, 2], "level": categories(["low", "high"]), "word": categories(["high", "low"])})
    gene = {"name": "gene", "type": "string", "nullable": True, "metadata": {"__COLLATIONS": {"gene": "spark.UTF8_LCASE"}}}
    spark = {
        "org.apache.spark.version": "4.0.0",
        "org.apache.spark.legacyDateTime": "",
        "org.apache.spark.sql.parquet.row.metadata": json.dumps({"type": "struct", "fields": [gene]}),
    }
    times = [datetime.datetime(year, 1, 10, tzinfo=datetime.UTC) for year in (1500, 2020)]
    columns = {"k": [1, 2], "gene": ["brca1", None], "born": [t.date() for t in times], "seen": times}
    write("t/spark", pa.table(columns, metadata=spark))
    program = """
        # lockstep-input: t/spark
        def step(r):
            for name, where in [
                ("pandas", "level > 'low'"), ("spark", "gene = 'BRCA1'"), ("spark", "k = 3 OR gene IN ('BRCA1', 'x')"),
                ("spark", "born = DATE '1500-01-01'"), ("spark", "seen < '1850-01-01 00:00:00+00'"),
            ]:
                with pytest.raises(ValueError, match="ordered categories"):
                    r.read(f"t/{name}", ["k"], where=where)
            for name, where in [
                ("pandas", "level = 'high'"), ("pandas", "word < 'low'"), ("spark", "gene IS NULL"),
                ("spark", "born > '1800-01-01'"), ("spark", "seen > '2000-01-01 00:00:00+00'"),
            ]:
                assert r.read(f"t/{name}", ["k"], where=where).read_all()["k"].to_pylist() == [2], where
    """
    run(program, "t/pandas", workers=1)


@pytest.mark.parametrize("size", [3, 2000])
def test_an_enums_dictionary_has_its_order_in_a_step_and_in_its_output(size):
    """Polars before 1.32 takes the dictionary for the enum. A shuffle cuts a large one down."""
    kind = pl.Enum([f"level{n}" for n in range(size)])
    frame = pl.DataFrame({"k": [1, 2, 3, 4], "e": pl.Series(["level2", None, "level0", "level1"], dtype=kind)})
    frame = frame.with_columns(l=pl.concat_list("e", "e"), s=pl.when(pl.col("k") > 1).then(pl.struct("e")))
    frame.write_parquet("t.parquet")
    check = f"""
        def check(t):
            parts = t["e"].chunks + [c.values for c in t["l"].chunks] + [c.field("e") for c in t["s"].chunks]
            assert all(part.dictionary.to_pylist() == [f"level{{n}}" for n in range({size})] for part in parts)
            return t
        """
    step = """
        def step(r):
            t = check(r.shuffle(check(r.read(r.args).read_all()), by="k"))
            r.write(t.set_column(1, t.field(1), t["e"].cast(pa.string()).dictionary_encode().cast(t["e"].type)))
        """
    files = run(check + step, "t.parquet", workers=2).files()
    assert_frame_equal(pl.read_parquet(files).sort("k"), frame)
    for column in (table["e"] for table in map(pq.read_table, files) if table["e"].null_count < len(table)):
        assert column.chunk(0).dictionary.to_pylist() == kind.categories.to_list()


def test_a_frame_of_polars_keeps_its_nested_enums_through_a_shuffle_and_a_write():
    frame = pl.DataFrame({"k": [1, 2], "e": pl.Series(["hi", "lo"], dtype=pl.Enum(["lo", "mid", "hi"]))})
    frame = frame.with_columns(l=pl.concat_list("e"), s=pl.struct("e"), ls=pl.concat_list(pl.struct("e")))
    frame.write_parquet("t.parquet")
    step = """
        import polars as pl
        def step(r):
            r.write(pl.from_arrow(r.shuffle(pl.from_arrow(r.read(r.args).read_all()), by="k")))
        """
    assert_frame_equal(pl.read_parquet(run(step, "t.parquet", workers=2).files()).sort("k"), frame)


def test_a_shuffle_gives_the_ordered_categories_in_lists_one_order():
    step = """
        def step(r):
            order = ["lo", "hi"] if r.rank == 0 else ["lo", "mid", "hi"]
            values = pa.DictionaryArray.from_arrays(pa.array(range(len(order)), pa.int32()), order, ordered=True)
            lists = pa.ListArray.from_arrays(range(len(order) + 1), values)
            kinds = pa.list_(values.type), pa.large_list(values.type), pa.list_(values.type, 1)
            t = pa.table({"k": [1] * len(order)} | {str(kind): lists.cast(kind) for kind in kinds})
            got = r.shuffle(t, by="k")
            assert got.schema == t.schema
            if len(got):
                r.write({"order": [" ".join(c.chunk(0).values.dictionary.to_pylist()) for c in got.columns[1:]]})
        """
    write("t.parquet", {"k": [1]})
    assert set(run(step, "t.parquet", workers=2).dataset().to_table()["order"].to_pylist()) == {"lo mid hi"}
