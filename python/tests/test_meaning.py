"""What a column means beyond its Parquet type: each meaning, through each operator, read back by the library that wrote it."""

import datetime
import itertools
import json
import re
import subprocess
from decimal import Decimal
from pathlib import Path

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable
from deltalake.transaction import AddAction

import lockstep
from lockstep._command import EXECUTABLE

SPARK = b"org.apache.spark.sql.parquet.row.metadata"
BIG = 2**60
QUIET = {"workers": 2, "no_namespaces": True, "progress": False}
outputs = (f"out{n}" for n in itertools.count())


def run(query, names="t"):
    return lockstep.sql(query, tables={name: f"{name}.parquet" for name in names}, out=next(outputs), **QUIET).files()


def answer(query, names="t"):
    return pa.concat_tables(map(pq.read_table, run(query, names))).column(0).to_pylist()


def seconds(*counts):
    return [None if n is None else datetime.timedelta(seconds=n) for n in counts]


def nested(table):
    """Adds each column but k within a struct and within a list."""
    for field, column in list(zip(table.schema, table.combine_chunks().columns, strict=True))[1:]:
        part, values = field.with_name("m"), column.chunk(0)
        table = table.append_column(f"{field.name}_struct", pa.StructArray.from_arrays([values], fields=[part]))
        table = table.append_column(f"{field.name}_list", pa.ListArray.from_arrays(range(4), values, pa.list_(part)))
    return table


class Pandas:
    unordered = ()

    def write(self):
        columns = {
            "k": [1, 2, 3],
            "wait": pd.to_timedelta([5, 7, 9], unit="s"),
            "taken": pd.date_range("2024-03-01 01:00", periods=3, tz="Asia/Tokyo", unit="us"),
            "site": pd.Categorical(["a", "b", "c"]),
            "billed": pd.period_range("2024-01", periods=3, freq="M"),
            "band": pd.interval_range(0.5, periods=3),
            "barcode": pd.array([BIG + 1, BIG + 2, None], "Int64"),
            "small": pd.array([1, 2, 3], "uint8[pyarrow]"),
            "dose": pd.array([0.5, 1.5, None], "Float32"),
            "ok": pd.array([True, False, None], "boolean"),
        }
        pd.DataFrame(columns).to_parquet("t.parquet")

    def read(self, files):
        frame = pd.read_parquet(files).sort_values("k")
        return {name: (str(c.dtype), [None if pd.isna(v) else v for v in c]) for name, c in frame.items()}


class Arrow:
    unordered = ("wide",)

    def write(self):
        columns = {
            "k": [1, 2, 3],
            "wait": pa.array([5, 7, 9], pa.duration("ms")),
            "taken": pa.array([5, 7, 9], pa.timestamp("ns", "America/Lima")),
            "site": pa.array(["a", "b", "c"]).dictionary_encode(),
            "tag": pa.array([b"a", b"b", b"c"], pa.opaque(pa.binary(), "tag", "lab")),
            "wide": pa.array([Decimal("1.5"), Decimal(2), Decimal(-3)], pa.decimal256(50, 2)),
            "note": pa.nulls(3),
        }
        pq.write_table(nested(pa.table(columns)), "t.parquet")

    def read(self, files):
        table = pa.concat_tables(map(pq.read_table, files))
        rows = sorted(table.to_pylist(), key=lambda row: row["k"])
        return {field.name: (field.type, [row[field.name] for row in rows]) for field in table.schema}


class Polars:
    unordered = ()

    def write(self):
        columns = {
            "wait": pl.Series([5, 7, 9], dtype=pl.Duration("ns")),
            "impact": pl.Series(["a", "b", "c"], dtype=pl.Enum(["a", "b", "c", "d"])),
            "site": pl.Series(["a", "b", "c"], dtype=pl.Categorical),
            "taken": pl.Series([5, 7, 9], dtype=pl.Datetime("us", "Asia/Tokyo")),
        }
        structs = {f"{name}_struct": pl.struct(m=name) for name in columns}
        lists = {f"{name}_list": pl.concat_list(name) for name in columns}
        pl.DataFrame({"k": [1, 2, 3], **columns}).with_columns(**structs, **lists).write_parquet("t.parquet")

    def read(self, files):
        return {c.name: (c.dtype, c.to_list()) for c in pl.read_parquet(files).sort("k")}


class DuckDB:
    unordered = ("v",)

    def write(self):
        rows = "(1, {'a': [1]}::VARIANT), (2, {'a': [2, 3], 'b': 'x'}::VARIANT), (3, {'a': 'y'}::VARIANT)"
        duckdb.sql(f"COPY (SELECT *, ('POINT(1 ' || k || ')')::GEOMETRY g FROM (VALUES {rows}) t(k, v)) TO 't.parquet'")

    def read(self, files):
        rows = duckdb.read_parquet(list(map(str, files))).order("k")
        values = zip(*rows.select("COLUMNS(*)::VARCHAR").fetchall(), strict=True)
        return {name: (str(t), list(v)) for name, t, v in zip(rows.columns, rows.types, values, strict=True)}


def spark_field(name, kind, collations=None):
    return {"name": name, "type": kind, "nullable": True, "metadata": {"__COLLATIONS": collations} if collations else {}}


def write_as_spark(name, table, fields, **more):
    with pq.ParquetWriter(f"{name}.parquet", table.schema, store_schema=False, use_deprecated_int96_timestamps=True) as writer:
        writer.write_table(table)
        stated = {f"org.apache.spark.{key}": value for key, value in {"version": "4.0.1", **more}.items()}
        writer.add_key_value_metadata({**stated, SPARK: json.dumps({"type": "struct", "fields": fields})})


class Spark:
    """Stands in for Spark, which goes by the schema in the footer, and needs the parts of a variant to be required."""

    unordered = ("v", "gene")

    def write(self):
        variant = pa.struct([pa.field(name, pa.binary(), nullable=False) for name in ("value", "metadata")])
        variants = pa.array([{"value": bytes([12, n]), "metadata": b"\1\0\0"} for n in range(3)], variant)
        columns = {"k": [1, 2, 3], "wait": [5, 7, 9], "age": pa.array([1, 2, 3], pa.int32()), "v": variants, "gene": list("abc")}
        fields = [spark_field("k", "long")]
        for name, kind in {"wait": "interval day to second", "age": "interval month", "v": "variant", "gene": "string"}.items():
            alone, member, element = (
                {key: "icu.UNICODE_CI"} if name == "gene" else None for key in (name, "m", "gene_list.element")
            )
            fields += [
                spark_field(name, kind, alone),
                spark_field(f"{name}_struct", {"type": "struct", "fields": [spark_field("m", kind, member)]}),
                spark_field(f"{name}_list", {"type": "array", "elementType": kind, "containsNull": True}, element),
            ]
        write_as_spark("t", nested(pa.table(columns)), fields)

    def read(self, files):
        stated = {field["name"]: field for field in json.loads(pq.read_metadata(files[0]).metadata[SPARK])["fields"]}
        return {name: ((stated[name], t), values) for name, (t, values) in Arrow().read(files).items()}


@pytest.fixture(params=[Pandas, Arrow, Polars, DuckDB, Spark])
def library(request):
    library = request.param()
    library.write()
    library.columns = library.read(["t.parquet"])
    del library.columns["k"]
    library.ordered = [name for name in library.columns if name.split("_")[0] not in library.unordered]
    return library


# Each has a query, the form of each column in it, and whether that compares the column's values.
OPERATORS = {
    "union": ("SELECT k, {0} FROM t WHERE k = 1 UNION ALL SELECT k, {0} FROM t WHERE k > 1", "@", False),
    "case": ("SELECT k, {0} FROM t", "CASE WHEN k > 0 THEN @ END", False),
    "coalesce": ("SELECT k, {0} FROM t a FULL JOIN t b USING (k)", "coalesce(NULL, a.@, b.@)", False),
    "shared limit": ("WITH w AS (SELECT * FROM t LIMIT 3) SELECT k, {0} FROM w a JOIN w b USING (k)", "b.@", False),
    "distinct": ("SELECT DISTINCT k, {0} FROM t", "@", True),
    "group": ("SELECT k, {0}, count(DISTINCT k) AS a, count(DISTINCT -k) AS b FROM t GROUP BY ALL", "@", True),
    "max": ("SELECT k, {0} FROM t GROUP BY k", "max(@)", True),
    "least": ("SELECT k, {0} FROM t", "least(@, @)", True),
    "subquery": ("SELECT k, {0} FROM t a", "(SELECT @ FROM t WHERE k = a.k)", False),
    "subquery of a maximum": ("SELECT k, {0} FROM t a", "(SELECT max(@) FROM t WHERE k = a.k)", True),
    "intersect": ("SELECT k, {0} FROM t INTERSECT SELECT k, {0} FROM t", "@", True),
    "rollup": ("SELECT k, {0} FROM t GROUP BY ROLLUP (k) HAVING GROUPING(k) = 0", "max(@)", True),
    "nullif": ("SELECT k, {0} FROM t", "nullif(@, NULL)", True),
}


@pytest.mark.parametrize("operator", OPERATORS)
def test_whatever_passes_a_value_on_keeps_its_meaning(library, operator):
    query, form, compares = OPERATORS[operator]
    names = library.ordered if compares else library.columns
    got = library.read(run(query.format(", ".join(f"{form.replace('@', name)} AS {name}" for name in names))))
    assert {name: got[name] for name in names} == {name: library.columns[name] for name in names}


@pytest.mark.parametrize("library", [Arrow, Polars, Spark], indirect=True)
@pytest.mark.parametrize("part", ["_struct.m", "_list[1]"])
def test_a_part_keeps_its_meaning(library, part):
    names = [name for name in library.columns if "_" not in name]
    got = library.read(run(f"SELECT k, {', '.join(f'{name}{part} AS {name}' for name in names)} FROM t"))
    assert {name: got[name] for name in names} == {name: library.columns[name] for name in names}


def test_a_union_with_nulls_keeps_each_meaning(library):
    got = library.read(run(f"SELECT * FROM t UNION ALL SELECT 4{', NULL' * len(library.columns)} FROM t WHERE k = 1"))
    del got["k"]
    assert got == {name: (t, [*values, None]) for name, (t, values) in library.columns.items()}


KEYS = [
    "SELECT count(*) FROM t a JOIN t b USING (@) WHERE a.k = 1",
    "SELECT count(*) FROM t WHERE @ IN (SELECT @ FROM t WHERE k = 1)",
    "SELECT count(*) FROM t a WHERE EXISTS (SELECT 1 FROM t b WHERE b.@ = a.@ AND b.k = 1)",
    "SELECT count(*) FROM t WHERE k < 3 AND @ NOT IN (SELECT @ FROM t WHERE k = 2)",
    "SELECT count(*) FROM t WHERE k = 9 OR @ IN (SELECT @ FROM t WHERE k = 1)",
    "SELECT count(*) FROM t WHERE @ = (SELECT @ FROM t WHERE k = 1)",
    "SELECT count(DISTINCT @) FROM t WHERE k = 1",
    "SELECT count(*) FROM t WHERE k = 1 GROUP BY @",
    "SELECT * FROM (SELECT k FROM t WHERE k = 1 ORDER BY @ LIMIT 1)",
]


@pytest.mark.parametrize("key", KEYS)
def test_each_meaning_is_a_key_or_is_refused(library, key):
    names = [name for name in library.ordered if not name.startswith("note")]
    assert answer(" UNION ALL ".join(key.replace("@", name) for name in names)) == [1] * len(names)
    for name in set(library.columns) - set(library.ordered):
        with pytest.raises(lockstep.Refused, match=r"compared|VARIANT"):
            run(key.replace("@", name))


@pytest.mark.parametrize(
    ("library", "value"),
    [
        (Pandas, "billed::VARCHAR"),
        (Pandas, "billed > '2023'"),
        (Pandas, "sum(billed)"),
        (Pandas, "billed = wait"),
        (Pandas, "coalesce(wait, k)"),
        (Pandas, "wait * wait"),
        (Pandas, "'after ' || wait"),
        (Arrow, "wait_list[1] = k"),
        (DuckDB, "g = 'POINT (1 1)'"),
        (DuckDB, "g::VARCHAR"),
        (DuckDB, "v.metadata"),
        (Spark, "v_struct.m.value"),
        (Spark, "DATE '2024-01-01' + age"),
        (Spark, "age < wait"),
    ],
    indirect=["library"],
)
def test_what_would_take_a_stored_value_for_its_meaning_is_refused(library, value):
    with pytest.raises(lockstep.Refused, match="line 1, column"):
        run(f"SELECT {value} FROM t")


@pytest.mark.parametrize(
    ("query", "wanted"),
    [
        ("SELECT a.k FROM a JOIN b USING (d)", [1]),
        ("SELECT k FROM a WHERE d IN (SELECT d FROM b)", [1]),
        ("SELECT k FROM a JOIN b USING (k) WHERE a.d > b.d", [2]),
        ("SELECT d FROM a FULL JOIN b USING (d) ORDER BY d", seconds(5, 7, 7000)),
        ("SELECT d FROM a UNION ALL SELECT d FROM b ORDER BY d", seconds(5, 5, 7, 7000)),
        ("SELECT a.d - b.d FROM a JOIN b USING (k) ORDER BY k", seconds(0, 6993)),
        ("SELECT least(a.d, b.d) * 2 FROM a JOIN b USING (k) ORDER BY k", [10_000, 14_000]),
        ("SELECT a.d / b.d * 1000 FROM a JOIN b USING (k) ORDER BY k", [1, 1000]),
        ("SELECT k FROM a JOIN b USING (k) GROUP BY k HAVING avg(a.d) = avg(b.d)", [1]),
        ("SELECT sum(d) FROM b", seconds(12)),
        ("SELECT CASE WHEN d > 5 THEN d ELSE 0 END FROM a ORDER BY k", seconds(0, 7000)),
        ("SELECT a.d::BIGINT FROM a JOIN b ON a.d::BIGINT = b.d::BIGINT", [7000]),
    ],
)
def test_durations_meet_in_the_finer_unit(query, wanted):
    write_durations()
    assert answer(query, "ab") == wanted


def write_durations():
    for name, unit, values in ("a", "s", seconds(5, 7000)), ("b", "ms", seconds(5, 7)):
        d = pa.array(values, pa.duration(unit))
        pq.write_table(pa.table({"k": [1, 2], "d": d, "s": pa.StructArray.from_arrays([d], ["m"])}), f"{name}.parquet")


def test_a_join_goes_by_the_units_within_its_keys():
    write_durations()
    result = lockstep.join("a.parquet", "b.parquet", on="s.m", out="out", **QUIET)
    assert result.dataset().to_table()["k"].to_pylist() == [1]
    with pytest.raises(lockstep.Refused, match=r'"s\.m" is a duration in s'):
        lockstep.join("a.parquet", "b.parquet", on="s", out="whole", **QUIET)


LEVELS = ["low", "", "mid", "rare", "hi;gh"]


@pytest.mark.parametrize("writer", ["pandas", "polars"])
def test_ordered_categories_compare_in_their_order(writer):
    k, values = [1, 2, 3, 4, 5], ["mid", None, "hi;gh", "low", ""]
    if writer == "pandas":
        pd.DataFrame({"k": k, "c": pd.Categorical(values, LEVELS, ordered=True)}).to_parquet("t.parquet", row_group_size=2)
    else:
        pl.DataFrame({"k": k, "c": pl.Series(values, dtype=pl.Enum(LEVELS))}).write_parquet("t.parquet")
    for query, wanted in {
        "SELECT k FROM t ORDER BY c": [4, 5, 1, 3, 2],
        "SELECT k FROM t ORDER BY coalesce(c, 'rare')": [4, 5, 1, 2, 3],
        "SELECT k FROM t ORDER BY c::VARCHAR": [5, 3, 4, 1, 2],
        "SELECT k FROM t WHERE c > 'rare'": [3],
        "SELECT k FROM t WHERE c IN ('low', 'other')": [4],
        "SELECT max(c) FROM (SELECT min(c) AS c FROM t GROUP BY k)": ["hi;gh"],
        "SELECT greatest(c, 'mid') FROM t WHERE k = 3": ["hi;gh"],
        "SELECT coalesce(c, 'other') FROM t WHERE k = 2": ["other"],
    }.items():
        assert answer(query) == wanted, query
    for condition in "c < 'other'", "c < k::VARCHAR":
        with pytest.raises(lockstep.Refused, match="ordered categories"):
            run(f"SELECT k FROM t WHERE {condition}")
    chosen = {"on": "k", "left_columns": ["k"], "how": "semi", **QUIET}
    assert lockstep.join("t.parquet", "t.parquet", left_where="c = 'low'", out="equal", **chosen).rows == 1
    with pytest.raises(lockstep.Refused, match="ordered categories"):
        lockstep.join("t.parquet", "t.parquet", left_where="c > 'low'", out="greater", **chosen)


@pytest.mark.parametrize(
    ("query", "wanted"),
    [
        ("SELECT count(*) FROM t a JOIN t b USING (gene)", [5]),
        ("SELECT count(*) FROM t WHERE gene = 'Brca1' AND gene LIKE 'B%a1'", [2]),
        ("SELECT count(DISTINCT gene) FROM t", [2]),
        ("SELECT gene FROM t GROUP BY ROLLUP (gene) ORDER BY gene", ["apc", "BRCA1", None]),
        ("SELECT gene FROM t EXCEPT SELECT gene FROM t WHERE gene::VARCHAR = 'brca1'", ["apc"]),
        ("SELECT (SELECT count(*) FROM t WHERE gene = a.gene) FROM t a ORDER BY 1", [1, 2, 2]),
        ("SELECT count(*) FROM t GROUP BY gene ORDER BY gene", [1, 2]),
        ("SELECT DISTINCT gene FROM t ORDER BY gene", ["apc", "BRCA1"]),
        ("SELECT count(*) FROM t WHERE substring(gene, 1, 1) IN ('b')", [2]),
        ("SELECT count(*) FROM t WHERE gene::VARCHAR = 'brca1'", [1]),
    ],
)
def test_a_collation_that_ignores_case_is_honoured(query, wanted):
    write_as_spark(
        "t", pa.table({"gene": ["brca1", "BRCA1", "apc"]}), [spark_field("gene", "string", {"gene": "spark.UTF8_LCASE"})]
    )
    assert answer(query) == wanted


def test_a_list_of_ordered_categories_is_refused_for_their_order():
    pd.DataFrame({"impact": pd.Categorical(["HIGH", "LOW"], ["LOW", "HIGH"], ordered=True)}).to_parquet("t.parquet")
    with pytest.raises(lockstep.Refused, match="are ordered categories"):
        answer("SELECT list(impact) FROM t")
    assert answer("SELECT list(impact::VARCHAR) FROM t") == [["HIGH", "LOW"]]


def test_sparks_old_calendar_is_kept_or_converted():
    days = [datetime.date(1, 1, 1), datetime.date(1000, 3, 1), datetime.date(1582, 10, 4), datetime.date(2024, 1, 1)]
    julian = pa.array([-719164, -354221, -141428, 19723], pa.date32())
    times = pa.array([datetime.datetime(year, 6, 1, tzinfo=datetime.UTC) for year in (1800, 2000, 2000, 2000)])
    columns = {"k": range(4), "d": julian, "s": pa.StructArray.from_arrays([julian], ["m"]), "ts": times}
    write_as_spark("t", pa.table(columns), [], legacyDateTime="", legacyINT96="")
    pq.write_table(pa.table({"d": days}), "u.parquet")
    assert b"org.apache.spark.legacyDateTime" in pq.read_metadata(run("SELECT DISTINCT s.m FROM t")[0]).metadata
    assert answer("SELECT u.d FROM t JOIN u USING (d) ORDER BY 1", "tu") == days
    assert answer("SELECT DISTINCT d FROM (SELECT d FROM t UNION ALL SELECT d FROM u) ORDER BY 1", "tu") == days
    assert answer("SELECT d, d + 1 FROM t ORDER BY k") == days
    assert answer("SELECT extract(day FROM s.m) FROM t ORDER BY k") == [day.day for day in days]
    assert answer("SELECT k FROM t WHERE d = '0001-01-01' AND ts < '1990-01-01'") == [0]
    assert answer("SELECT extract(year FROM max(ts)) FROM t") == [2000]
    assert answer("SELECT min(ts) FROM t") == [datetime.datetime(1800, 6, 1)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT CASE WHEN k = 1 THEN n END AS x FROM t",
        "SELECT b.n + 0 AS x FROM t a LEFT JOIN t b ON a.k = b.k + 1",
        "SELECT max(n) FILTER (WHERE k = 1) AS x FROM t GROUP BY k",
        "SELECT DISTINCT b.s.m AS x FROM t a LEFT JOIN t b ON a.k = b.k + 1",
        "SELECT l[k] AS x FROM t",
        "SELECT (SELECT n FROM t WHERE k = a.k + 1) AS x FROM t a",
        "SELECT n AS x FROM t GROUP BY ROLLUP (n)",
    ],
)
def test_pandas_reads_large_integers_beside_a_new_null(query):
    pd.DataFrame({"k": [1, 2], "n": BIG + 1, "s": [{"m": BIG + 1}] * 2, "l": [[BIG + 1]] * 2}).to_parquet("t.parquet")
    got = pd.read_parquet(run(query)).x
    assert (len(got), list(map(int, got.dropna()))) == (2, [BIG + 1])


@pytest.mark.parametrize("stored", ["v", "col-7"])
def test_a_variant_stays_one_when_its_tables_schema_has_changed(stored):
    variant = pa.struct([pa.field(name, pa.binary(), nullable=False) for name in ("value", "metadata")])
    s = pa.array([{stored: {"value": b"\0", "metadata": b"\1\0\0"}}], pa.struct({stored: variant}))
    write_as_spark("t", pa.table({"s": s}), [spark_field("s", {"type": "struct", "fields": [spark_field(stored, "variant")]})])
    members = [{"name": "added", "type": "int32"}, {"name": "v", "stored": [stored]}]
    Path("list").write_text(f"#schema\t{json.dumps([{'name': 's', 'type': 'struct', 'fields': members}])}\nt.parquet\n")
    query = [EXECUTABLE, "sql", "--table=t=@list", "--out=out", "--workers=1", "--no-namespaces", "SELECT * FROM t"]
    subprocess.run(query, check=True)
    [stated] = json.loads(pq.read_metadata(next(Path("out").glob("*.parquet"))).metadata[SPARK])["fields"]
    assert stated["type"]["fields"] == [spark_field("added", "integer"), spark_field("v", "variant")]


@pytest.mark.parametrize("holder", [lambda t: t, pa.list_])
def test_verify_knows_which_part_has_which_unit(keys, holder):
    for name, units in {"t": ("s", "ms"), "right": ("s", "ms"), "wrong": ("ms", "s")}.items():
        t = holder(pa.struct(zip(("wait", "run"), map(pa.duration, units), strict=True)))
        Path(name).mkdir()
        pq.write_table(pa.table({"k": [1], "d": pa.array([[(5, 7)] if pa.types.is_list(t) else (5, 7)], t)}), f"{name}/a.parquet")
    verify = [EXECUTABLE, "verify", "--rows-only", "--left=t", f"--right={keys}", "--on=k", "--out"]
    subprocess.run([*verify, "right"], check=True)
    wrong = subprocess.run([*verify, "wrong"], check=False, capture_output=True, text=True)
    assert wrong.returncode
    assert "duration in ms" in wrong.stdout + wrong.stderr


@pytest.mark.parametrize(("value", "other", "pick"), [({"m": BIG + 1}, [], "m"), ([BIG + 1], [[5, None]], 0)])
def test_a_job_fails_at_a_null_that_makes_pandas_round_nested_integers(value, other, pick):
    Path("r").mkdir()
    pd.DataFrame({"k": [1, 2]}).to_parquet("l.parquet")
    pd.DataFrame({"k": [1], "v": [value]}).to_parquet("r/a.parquet")
    if other:
        pd.DataFrame({"k": [2], "v": other}).to_parquet("r/b.parquet")
    join = {"on": "k", "how": "left", **QUIET}
    with pytest.raises(lockstep.Failed, match="pandas"):
        lockstep.join("l.parquet", "r", out="rounded", **join)
    harmless = {"right_where" if other else "left_where": "k = 1"}  # A list that is NULL has no elements.
    exact = pd.read_parquet(lockstep.join("l.parquet", "r", out="exact", **harmless, **join).files())
    assert int(exact.set_index("k").v[1][pick]) == BIG + 1


@pytest.mark.parametrize("no_elements", [[], None])
@pytest.mark.parametrize("histogram", [True, False])
def test_a_list_with_no_elements_does_not_hide_that_pandas_would_round(no_elements, histogram):
    Path("r").mkdir()
    pd.DataFrame({"k": [1, 2, 3]}).to_parquet("l.parquet")
    pd.DataFrame({"k": [1, 2], "v": [[BIG + 1], no_elements]}).to_parquet("r/a.parquet")
    pd.DataFrame({"k": [3], "v": [[BIG, None]]}).to_parquet("r/b.parquet")
    for file in [] if histogram else Path("r").iterdir():  # It gets a field number that no reader knows.
        older, found = re.subn(rb"\x19(\x46[\x00\x02]{3}\x02)", b"\x29\\1", file.read_bytes())
        assert found
        file.write_bytes(older)
    with pytest.raises(lockstep.Failed, match="pandas"):
        lockstep.join("l.parquet", "r", on="k", out="rounded", **QUIET)
    exact = pd.read_parquet(lockstep.join("l.parquet", "r/a.parquet", on="k", how="left", out="exact", **QUIET).files())
    assert int(exact.set_index("k").v[1][0]) == BIG + 1
    assert lockstep.join("l.parquet", "r/b.parquet", on="k", out="as_before", **QUIET).rows == 1


def test_polars_integers_of_128_bits_stay_integers():
    frame = pl.DataFrame({"n": pl.Series([-1, 2**100, None], dtype=pl.Int128)}).with_columns(l=pl.concat_list("n"))
    frame.write_parquet("t.parquet")
    assert pl.read_parquet(run("SELECT DISTINCT * FROM t")).sort("n").rows() == frame.sort("n").rows()
    for value in "max(n)", "coalesce(n, 'x'::BLOB)":
        with pytest.raises(lockstep.Refused, match="128 bits"):
            run(f"SELECT {value} FROM t")


def test_duckdb_reads_wide_decimals_and_nulls_after_a_union():
    Arrow().write()
    files = run("SELECT * FROM t WHERE k = 1 UNION ALL SELECT * FROM t WHERE k > 1")
    got, wanted = (duckdb.read_parquet(list(map(str, f))).order("k").select("wide, typeof(note)") for f in (files, ["t.parquet"]))
    assert got.fetchall() == wanted.fetchall()


def test_verify_accepts_the_int96_that_earlier_releases_passed_on_from_a_table():
    Path("t").mkdir()
    times = pa.table({"k": [1, 2], "ts": pa.array([5, 2**57], pa.timestamp("us", "UTC"))})
    for name, rows in {"t/a": times, "other": times.set_column(0, "k", [[2, 1]])}.items():
        pq.write_table(rows, f"{name}.parquet", store_schema=False, use_deprecated_int96_timestamps=True)
    table = DeltaTable.create("t", times.schema)
    added = AddAction("a.parquet", Path("t/a.parquet").stat().st_size, {}, 0, True, '{"numRecords": 2}')
    table.create_write_transaction([added], "append", table.schema())
    lockstep.join("t/a.parquet", "t/a.parquet", on="k", out="right", **QUIET)
    lockstep.join("other.parquet", "t/a.parquet", on="k", out="wrong", **QUIET)
    lockstep.verify("t", "t", on="k", out="right")
    with pytest.raises(lockstep.Wrong):
        lockstep.verify("t", "t", on="k", out="wrong")


def test_verify_finds_that_a_part_has_lost_its_unit(keys):
    for name, kind in {"plain": pa.int64(), "timed": pa.duration("s")}.items():
        pq.write_table(pa.table({"k": [1], "d": pa.array([(5,)], pa.struct({"wait": kind}))}), f"{name}.parquet")
    lockstep.join("plain.parquet", keys, on="k", out="out", **QUIET)
    verify = [EXECUTABLE, "verify", "--left=timed.parquet", f"--right={keys}", "--on=k", "--out=out"]
    assert subprocess.run(verify, check=False).returncode


def test_a_later_job_compares_a_duration_with_what_an_earlier_one_made_of_it():
    waits = seconds(1, 5, 3, 9)
    columns = {"k": [1, 1, 2, 1], "ms": pa.array(waits, pa.duration("ms")), "us": pa.array(waits, pa.duration("us"))}
    pq.write_table(pa.table(columns), "t.parquet")
    summary = "SELECT k, avg(ms) AS mean, stddev_pop(ms) AS sd, min(ms) * 2 AS twice, count(*) AS n FROM t GROUP BY k"
    Path(run(summary)[0]).parent.rename("first")
    lockstep.sql("SELECT * FROM m", tables={"m": "first"}, out="means", **QUIET)

    def passing(condition):
        query = f"SELECT ms FROM t JOIN m USING (k) WHERE {condition} ORDER BY ms"
        done = lockstep.sql(query, tables={"t": "t.parquet", "m": "means"}, out=next(outputs), **QUIET)
        return pq.read_table(done.files()).column(0).to_pylist()

    assert passing("ms >= mean") == seconds(3, 5, 9)
    assert passing("ms > twice") == seconds(5, 9)
    assert passing("ms > mean + 0.5 * sd") == seconds(9)
    assert passing("abs(ms - mean) > sd") == seconds(1, 9)
    assert passing("mean > n AND length(mean::VARCHAR) > 0 AND mean * mean > 1e7") == seconds(1, 5, 9)
    for condition in "us > mean", "ms > n", "ms > mean * mean", "ms > mean + n":
        with pytest.raises(lockstep.Refused, match="a duration"):
            passing(condition)


def test_durations_mean_what_the_manual_shows():
    text = (Path(__file__).parents[2] / "docs/sql.md").read_text().split("### Durations")[1].split("\n#")[0]
    accepted, refused = (re.findall(r"^\| `(.*?)` \|", part, re.MULTILINE) for part in text.split("| Refused |"))
    columns = {"ms": pa.array([90_000], pa.duration("ms")), "s": pa.array([60], pa.duration("s")), "n": [2]}
    pq.write_table(pa.table(columns), "t.parquet")
    results = re.findall(r"^\| `.*?` \| (.*?) \|", text, re.MULTILINE)
    assert len(accepted) > 5 and len(refused) > 3
    for expression, result in zip(accepted, results, strict=False):
        [value] = answer(f"SELECT {expression} FROM t")
        assert (f"{value.total_seconds():g} seconds" if isinstance(value, datetime.timedelta) else str(value).lower()) == result
    for expression in refused:
        with pytest.raises(lockstep.Refused):
            answer(f"SELECT {expression} FROM t")
