"""A table in memory gives what the file that its own library writes of it would."""

import datetime as dt
import decimal
import subprocess
import sys

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable

import lockstep
from lockstep._client import _staging

SMALL = {"workers": 1, "no_namespaces": True}
LARGE = 2**60 + 1
K = {"k": [1, 2]}
NOON = dt.datetime(2024, 5, 1, 12)


def categories(first):
    genes = pa.array(pd.Categorical([f"g{k}" for k in range(first, first + 100)]))
    return pa.table({"k": range(first, first + 100), "gene": genes, "genes": pa.ListArray.from_arrays(range(101), genes)})


def of_polars():
    return pl.DataFrame(
        K
        | {
            "alleles": [["A", "T"], ["G"]],
            "bytes": [[b"a"], None],
            "list": pl.Series([["a"], ["b", "a"]], dtype=pl.List(pl.Categorical)),
            "enums": pl.Series([["a"], ["b", "a"]], dtype=pl.List(pl.Enum(["b", "a"]))),
            "array": pl.Series([["a"], ["b"]], dtype=pl.Array(pl.Categorical, 1)),
            "struct": pl.Series([{"c": "a"}, {"c": "b"}], dtype=pl.Struct({"c": pl.Categorical})),
            "took": [dt.timedelta(1), None],
            "at": pl.Series([NOON, None]).dt.replace_time_zone("Asia/Tokyo"),
        }
    )


FRAMES = {
    "pandas' dtypes": lambda: pd.DataFrame(
        K
        | {
            "barcode": pd.array([None, LARGE], dtype="Int64"),
            "lims": [LARGE, LARGE + 1],
            "passed": [True, False],
            "name": pd.array(["a", None], dtype="string[python]"),
            "month": pd.period_range("2024-01", periods=2, freq="M"),
            "at": pd.to_datetime([NOON, None]).tz_localize("Asia/Tokyo"),
        }
    ),
    "an index with a column's name": lambda: pd.DataFrame(K | {"depth": [2, 1]}, index=pd.Index([30.5, 45], name="depth")),
    "polars": of_polars,
    "several categoricals": lambda: pa.concat_tables(map(categories, [0, 100, 200])),
    "only nulls in a list": lambda: pa.table(K | {"x": [[None, None]] * 2, "y": [[{"a": "A", "note": None}] * 2] * 2}),
    "nulls beside categories": lambda: pa.table(
        K
        | {"x": pa.array([[{"c": "A"}] * 2] * 2, pa.list_(pa.struct({"c": pa.dictionary(pa.int8(), pa.utf8()), "n": pa.null()})))}
    ),
    "duckdb": lambda: duckdb.sql(
        """SELECT 1::BIGINT AS k, md5('a')::UUID AS "an ""id"".", '{"a": 1}'::JSON AS j,
        '12:00:00+02'::TIMETZ AS t"""
    ),
}


def write(frame, path):
    if isinstance(frame, pa.Table):
        pq.write_table(frame, path)
    else:
        (frame.to_parquet if isinstance(frame, pd.DataFrame) else frame.write_parquet)(path)


@pytest.mark.parametrize("kind", FRAMES)
def test_a_frame_gives_what_its_own_file_does(kind):
    frame = FRAMES[kind]()
    write(frame, "own.parquet")
    pq.write_table(pa.table({"k": range(301)}), "left.parquet")
    how = "inner" if kind == "polars" else "left"  # pyarrow cannot read an array of a fixed size that is NULL.
    got, want = (
        [pq.ParquetFile(file) for file in lockstep.join("left.parquet", right, on="k", how=how, out=out, **SMALL).files()]
        for right, out in [(frame, "got"), ("own.parquet", "want")]
    )
    assert got[0].schema == want[0].schema
    assert got[0].metadata.metadata == want[0].metadata.metadata
    assert rows(got) == rows(want)


def rows(files):
    return sorted((row for file in files for row in file.read().to_pylist()), key=lambda row: row["k"])


@pytest.mark.parametrize("beside", ["0", "uuid()"], ids=["streamed", "written by DuckDB"])
def test_duckdb_s_bignums_and_bits_are_text(keys, beside):
    t = duckdb.sql(f"SELECT 1 AS k, 10::BIGNUM AS n, '101'::BIT AS b, [{{'BIT': -n}}] AS l, {beside}")
    got = lockstep.join(t, keys, on="k", out="out", **SMALL).dataset().to_table(columns=["n", "b", "l"])
    assert got.to_pylist() == [{"n": "10", "b": "101", "l": [{"BIT": "-10"}]}]


def test_what_a_file_would_change_is_refused(keys):
    wide = pl.DataFrame(K | {"x": pl.Series([2**100, None], dtype=pl.Int128)})
    lapse = "SELECT 1 AS k, [INTERVAL 100 MICROSECOND] AS x"
    for table in wide, duckdb.sql(lapse), duckdb.sql(lapse + ", uuid()"):
        with pytest.raises(lockstep.Refused, match="cannot be written as Parquet"):
            lockstep.join(table, keys, on="k", out="out", **SMALL)
    for table in wide, wide.with_columns(pl.struct("x")):
        with pytest.raises(lockstep.Refused, match=r"'x'.*Decimal"):
            lockstep.join(table, keys, on="k", out="out", **SMALL)


@pytest.mark.parametrize("kind", ["VARCHAR", "HUGEINT", "JSON"])
def test_a_joined_relation_keeps_its_columns_in_place(keys, kind):
    joined = duckdb.sql("SELECT 1 AS k, 2 AS a").join(duckdb.sql(f"SELECT 1 AS k, 3 AS b, 4::{kind} AS c"), "k")
    (row,) = lockstep.join(joined, keys, on="k", out="out", **SMALL).dataset().to_table().to_pylist()
    assert {name: int(value) for name, value in row.items()} == {"k": 1, "a": 2, "b": 3, "c": 4}


def test_a_relation_needs_no_access_to_files(keys):
    with duckdb.connect(config={"enable_external_access": False}) as db:
        assert lockstep.join(db.sql("SELECT 1 AS k"), keys, on="k", out="out", **SMALL).rows == 1


@pytest.mark.parametrize("make", [pl.from_arrow, duckdb.from_arrow])
def test_a_copy_has_checksums(tmp_path, make):
    (file,) = _staging.Stage(tmp_path / "staged", None).take(make(pa.table({"text": ["abc", "needle", "xyz"]})))
    with open(file, "rb") as copy, pytest.raises(OSError, match="CRC"):
        pq.read_table(pa.BufferReader(copy.read().replace(b"needle", b"noodle")), page_checksum_verification=True)


def test_pandas_is_told_no_dtype_that_is_stale_or_that_it_cannot_parse(keys):
    texts = pa.table(pd.DataFrame({"k": [1], "v": ["7"]}))
    stale = texts.set_column(1, "v", texts["v"].cast(pa.int64()))
    nested = pa.table({"k": [1], "v": [[7]]}).to_pandas(types_mapper=pd.ArrowDtype)
    for out, table in ("stale", stale), ("nested", nested):
        lockstep.join(table, keys, on="k", out=out, **SMALL)
        assert pd.read_parquet(out)["v"].explode().tolist() == [7]


@pytest.mark.parametrize(
    ("old", "new"),
    [
        (pd.array([0], "timestamp[s][pyarrow]"), pa.timestamp("ms")),
        (pd.array([0], "duration[s][pyarrow]"), pa.duration("ms")),
        (pd.array([0], "time32[s][pyarrow]"), pa.time32("ms")),
        (pd.to_datetime(["2020"], utc=True), pa.timestamp("us", "Asia/Tokyo")),
        (pd.period_range("2020", periods=1, freq="M"), pa.duration("ms")),
    ],
)
def test_pandas_is_told_no_stale_unit_or_zone(keys, old, new):
    table = pa.table(pd.DataFrame({"k": [1], "v": old})).set_column(1, "v", pa.array([1500], new))
    lockstep.join(table, keys, on="k", out="out", **SMALL)
    assert str(pd.read_parquet("out")["v"][0]) == str(table.replace_schema_metadata().to_pandas()["v"][0])


def test_a_script_with_no_standard_streams_can_join(keys):
    call = "import lockstep, os; os.closerange(0, 3); "
    call += f"lockstep.join(*[{str(keys)!r}] * 2, on='k', out='out', progress=False, **{SMALL})"
    subprocess.run([sys.executable, "-c", call], check=True)


def test_polars_reads_its_categories_after_they_came_through_pyarrow(keys):
    frame = of_polars().select("k", "list", "enums", "array", "struct")
    result = lockstep.join(pa.table(frame), keys, on="k", out="out", **SMALL)
    assert pl.read_parquet(result.files()).equals(frame)


def test_only_the_named_levels_of_an_index_are_columns(keys):
    frame = pd.DataFrame(K, index=pd.MultiIndex.from_arrays([[7, 9], ["a", "b"]], names=[None, "lane"]))
    ranged = pd.DataFrame(K, index=pd.RangeIndex(4, 6, name="lane"))
    for out, table, lanes in [("frame", frame, ["a", "b"]), ("table", pa.table(frame), ["a", "b"]), ("range", ranged, [4, 5])]:
        assert lockstep.join(table, keys, on="k", out=out, **SMALL).dataset().to_table().to_pydict() == K | {"lane": lanes}


def test_an_index_in_an_arrow_table_s_metadata_labels_no_rows(keys):
    frame = pd.DataFrame(K, index=pd.RangeIndex(4, 6, name="lane"))
    for table in pa.table(frame).take([1, 0]), pa.record_batch(frame).take([1, 0]):
        with pytest.raises(lockstep.Refused, match="only in its metadata"):
            lockstep.join(table, keys, on="k", out="out", **SMALL)
    filtered, stored = pa.table(frame).take([1]), pa.table(frame.assign(lane=[4, 5])).take([1, 0])
    for out, table in ("filtered", filtered), ("stored", stored):
        got = lockstep.join(table, keys, on="k", out=out, **SMALL).dataset().to_table()
        assert got.sort_by("k").to_pydict() == table.sort_by("k").to_pydict()


def test_variants_of_several_shapes_make_pieces_of_one_schema():
    t = duckdb.sql("""SELECT k, CASE WHEN k < 122880 THEN {'a': k}::VARIANT ELSE 'x'::VARIANT END AS "it's", k::VARIANT AS w
        FROM range(122882) r(k)""")
    query = "SELECT * FROM t WHERE k > 122877 ORDER BY k"
    files = lockstep.sql(query, tables={"t": t}, out="out", **SMALL).files()
    assert duckdb.read_parquet(files).fetchall() == duckdb.sql(query).fetchall()


def test_duckdb_s_sums_stay_exact(keys):
    sums = duckdb.sql(f"SELECT 1 AS k, sum({LARGE}) AS total, [{{'HUGEINT': total}}] AS nested")
    (row,) = lockstep.join(sums, keys, on="k", out="out", **SMALL).dataset().to_table().to_pylist()
    assert row == {"k": 1, "total": decimal.Decimal(LARGE), "nested": [{"HUGEINT": decimal.Decimal(LARGE)}]}
    with pytest.raises(lockstep.Refused, match=str(2**128 - 1)):
        lockstep.join(duckdb.sql(f"SELECT 1 AS k, {2**128 - 1}::UHUGEINT AS x"), keys, on="k", out="wide", **SMALL)


def test_tables_that_are_made_one_at_a_time_each_have_their_own_rows(tmp_path):
    stage = _staging.Stage(tmp_path / "staged", None)
    files = [stage.take(pa.table({"month": [month]})) for month in range(100)]
    assert [pq.read_table(file)["month"].to_pylist() for (file,) in files] == [[month] for month in range(100)]


def test_the_same_rows_in_other_batches_make_the_same_files(tmp_path):
    count = _staging.ROWS_IN_A_FILE + 5000
    frame = pl.select(k=pl.int_range(2 * count)).with_columns(s=(pl.col("k") % 99).cast(pl.String).cast(pl.Categorical))
    stage = _staging.Stage(tmp_path / "staged", None)
    assert stage.take(frame) == stage.take(pl.concat(frame.iter_slices(7777), rechunk=False))
    for rows in (5000, 77_777):
        frame.write_parquet(f"{rows}.parquet", row_group_size=rows)
    first, second = (stage.take(duckdb.sql(f"FROM '{rows}.parquet' WHERE k % 2 = 0")) for rows in (5000, 77_777))
    assert first == second
    assert pl.read_parquet(first)["k"].to_list() == list(range(0, 2 * count, 2))


IDS = "SELECT k, md5(nullif(k, 0)::VARCHAR)::UUID AS id FROM range(4) r(k)"


@pytest.mark.parametrize("how", ["inner", "left", "right", "semi", "anti"])
def test_a_uuid_is_a_key_against_text_as_in_duckdb(how):
    ids, texts = duckdb.sql(IDS), duckdb.sql("SELECT j, upper(md5(j::VARCHAR)::UUID::VARCHAR) AS id FROM range(2, 6) r(j)")
    for out, (a, b) in {"one": (ids, texts), "other": (texts, ids)}.items():
        got = duckdb.read_parquet(lockstep.join(a, b, on="id", how=how, out=out, **SMALL).files())
        want = duckdb.sql(f"FROM a {how} JOIN b USING (id)")
        assert got.order("ALL").fetchall() == want.order("ALL").fetchall()
        lockstep.verify(a, b, on="id", how=how, out=out)


@pytest.mark.parametrize("plan", ["lookup", "shuffle"])
@pytest.mark.parametrize("uuids", [4, 400], ids=["fewer", "more"])
def test_a_full_join_of_uuids_and_text_gives_uuids_and_is_verified(uuids, plan):
    ids = duckdb.sql(f"SELECT k, md5(nullif(k, 0)::VARCHAR)::UUID AS id FROM range({uuids}) r(k)")
    texts = duckdb.sql("""
        SELECT unnest([x, upper(x::UUID::VARCHAR), '{' || x || '}', '-' || x]) AS id, j
        FROM (SELECT j, md5(nullif(j, 0)::VARCHAR) AS x FROM range(-1, 3) r(j))""")
    for out, (a, b) in {"one": (ids, texts), "other": (texts, ids)}.items():
        got = duckdb.read_parquet(lockstep.join(a, b, on="id", how="full", plan=plan, out=out, **SMALL).files())
        cast = "SELECT * REPLACE (id::UUID AS id)"
        want = duckdb.sql(f"FROM ({cast} FROM a) FULL JOIN ({cast} FROM b) USING (id)")
        assert got.order("ALL").fetchall() == want.order("ALL").fetchall()
        lockstep.verify(a, b, on="id", how="full", out=out)
    for j in -1, 1:  # without a partner, and with one
        with pytest.raises(lockstep.Wrong):
            lockstep.verify(ids, texts.select(f"if(j = {j}, md5('x'), id) AS id, j"), on="id", how="full", out="one")


def test_a_uuid_fits_a_table_s_string():
    table = DeltaTable.create("table", pa.schema({"k": pa.int64(), "id": pa.string(), "ids": pa.list_(pa.string())}))
    ids = duckdb.sql(f"SELECT *, [id, NULL, id][:k] AS ids FROM ({IDS})")
    lockstep.sql("SELECT * FROM t", tables={"t": ids}, out=table, **SMALL)
    got = [tuple(row.values()) for row in table.to_pyarrow_table().sort_by("k").to_pylist()]
    assert got == ids.select("k, id::VARCHAR, ids::VARCHAR[]").fetchall()


def test_pandas_reads_the_output_of_a_column_of_fixed_binaries():
    frame = pd.DataFrame(K | {"hash": pd.array([b"ab", b"cd"], dtype=pd.ArrowDtype(pa.binary(2)))})
    lockstep.sql("SELECT * FROM t ORDER BY k", tables={"t": frame}, out="out", **SMALL)
    assert list(pd.read_parquet("out")["hash"]) == [b"ab", b"cd"]
