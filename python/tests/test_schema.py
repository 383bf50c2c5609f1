"""A list that begins with a schema has that schema's columns, whatever its files call them and however they store them."""

import datetime
import decimal
import json
import pathlib
import textwrap

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

import lockstep

K = {"name": "k", "type": "int64"}


def listed(columns, *lines):
    pathlib.Path("list").write_text("\n".join([f"#schema\t{json.dumps(columns)}", *lines]))
    return "@list"


def write(name, columns, **options):
    pq.write_table(pa.table(columns), name, row_group_size=25, **options)
    return name


def repeated(values, t):
    return pa.array([*values, None] * 20, t)


INTEGERS = repeated([-(2**31), 7], pa.int32())
PRICES = repeated([decimal.Decimal("-1.25"), decimal.Decimal("99.99")], pa.decimal128(4, 2))
INSTANT = pa.timestamp("us", "UTC")
CASTS = [
    (INTEGERS, "int64", pa.int64()),
    (INTEGERS, "double", pa.float64()),
    (INTEGERS, "decimal(12,2)", pa.decimal128(12, 2)),
    (repeated([-(2**63), 7], pa.int64()), "decimal(21,1)", pa.decimal128(21, 1)),
    (repeated([0.1, -2], pa.float32()), "double", pa.float64()),
    (PRICES, "decimal(4,2)", PRICES.type),
    (PRICES, "decimal(30,5)", pa.decimal128(30, 5)),
    (repeated([-3, 20_000], pa.date32()), "timestamp_ntz", pa.timestamp("us")),
    (repeated([-3, 5], pa.timestamp("ms")), "timestamp", INSTANT),
    (repeated([-1999, 5001], pa.timestamp("ns", "Asia/Tokyo")), "timestamp", INSTANT),
    (repeated([3, 5], pa.time32("ms")), "time", pa.time64("us")),
    (repeated([b"a", b""], pa.binary()), "string", pa.string()),
    (repeated([b"ab", b"cd"], pa.binary(2)), "binary", pa.binary()),
    *((repeated([2 ** (n - 1) - 1, 7], f"uint{n}"), f"int{n}", f"int{n}") for n in (8, 16, 32, 64)),
]


def test_values_get_the_declared_types(joins_as):
    stored, wanted, columns = {"k": range(60)}, {"k": range(60)}, [K]
    for i, (values, name, t) in enumerate(CASTS):
        for columns_of, flat in (stored, values), (wanted, values.cast(t, safe=False)):
            columns_of |= {f"c{i}": flat, f"l{i}": pa.ListArray.from_arrays([n // 2 * 2 for n in range(61)], flat)}
        columns += [{"name": f"c{i}", "type": name}, {"name": f"l{i}", "type": "list", "fields": [{"type": name}]}]
    table, wanted = listed(columns, write("a.parquet", stored)), pa.table(wanted)
    joins_as(table, wanted)

    flat = [f"c{i}" for i in range(len(CASTS))]
    query = f"SELECT DISTINCT {', '.join(flat)} FROM t WHERE c1 > 0 AND c2 = 7 AND c7 > '2000-01-01' AND c11 = ''"
    got = lockstep.sql(query, tables={"t": table}, out="distinct", workers=2).dataset().to_table()
    assert got.to_pylist() == wanted.select(flat)[1:2].to_pylist()

    keys = [name for name in flat if wanted[name].type != pa.float64()]
    flags = {"on": keys, "how": "full", "out": "by-all", "left_where": "c1 > 0 AND c2 = 7 AND c7 > '2000-01-01'"}
    assert lockstep.join(table, write("b.parquet", wanted.select(keys)[:2]), workers=2, **flags).rows == 21
    lockstep.verify(table, "b.parquet", **flags)


@pytest.mark.parametrize("bits", [8, 16, 32, 64])
def test_an_unsigned_value_never_becomes_negative(keys, bits):
    file = write("a.parquet", {"k": range(60), "n": repeated([2 ** (bits - 1), 7], f"uint{bits}")})
    with pytest.raises(lockstep.Error, match='"n" has a value that does not fit'):
        lockstep.join(listed([K, {"name": "n", "type": f"int{bits}"}], file), keys, on="k", left_where="n > 7", out="out")


def test_int96_of_any_year_keeps_its_calendar(keys):
    times = [datetime.datetime(1, 1, 1), datetime.datetime(1969, 12, 31, 23, 59, 59, 5), datetime.datetime(9999, 12, 31)]
    legacy = {"org.apache.spark.version": "3.5.0", "org.apache.spark.legacyINT96": "", "org.apache.spark.timeZone": "UTC"}
    rows = pa.table({"k": range(3), "t": pa.array(times, INSTANT)}, metadata=legacy)
    table = listed([K, {"name": "t", "type": "timestamp"}], write("a.parquet", rows, use_deprecated_int96_timestamps=True))
    result = lockstep.join(table, keys, on="k", out="out", workers=2, no_namespaces=True)
    lockstep.verify(table, keys, on="k", out="out")
    assert pq.read_table(result.files()).sort_by("k").equals(rows)  # They are stored as they were, so dataset() would raise.
    assert b"org.apache.spark.legacyDateTime" in pq.read_metadata(next(pathlib.Path("out").glob("*.parquet"))).metadata


def test_the_schema_decides_where_writers_describe_a_column_differently(joins_as):
    zones = enumerate(["Asia/Tokyo", "UTC", "Europe/Paris"])
    files = [write(f"{k}.parquet", {"k": [k], "t": pa.array([k], pa.timestamp("us", zone))}) for k, zone in zones]
    joins_as(listed([K, {"name": "t", "type": "timestamp"}], *files), pa.table({"k": range(3), "t": pa.array(range(3), INSTANT)}))


def nested():
    """Returns a table in whose lists and maps members were renamed, dropped and added, and its rows."""
    old = [{"a": 1, "b": "x"}, None, {"a": None, "b": "y"}]
    new = [{"a": None, "b": 1}, None, {"a": None, "b": None}]

    def rows(calls, t):
        by_name = pa.array([list(zip("xyz", calls, strict=True)), [], None], pa.map_(pa.string(), t))
        return pa.table({"k": range(3), "calls": pa.array([calls, [], None], pa.list_(t)), "by_name": by_name})

    members = [{"name": "a", "type": "date", "stored": ["a2"]}, {"name": "b", "type": "int64", "stored": ["a"]}]
    call = {"type": "struct", "fields": members}
    calls = {"name": "calls", "type": "list", "fields": [call], "stored": ["col-1"]}
    by_name = {"name": "by_name", "type": "map", "fields": [{"type": "string", "required": True}, call]}
    stored = rows(old, pa.struct({"a": pa.int8(), "b": pa.string()})).rename_columns(["K", "col-1", "by_name"])
    return listed([K, calls, by_name], write("a.parquet", stored)), rows(new, pa.struct({"a": pa.date32(), "b": pa.int64()}))


def test_members_inside_lists_and_maps(joins_as):
    joins_as(*nested())


def test_a_part_without_a_type_has_that_of_the_files(joins_as):
    variants = [[{"metadata": b"\1\0\0", "value": b"\0"}, None], None]
    column = {"name": "new", "stored": ["old"], "type": "list", "fields": [{}]}
    table = listed([K, column], write("a.parquet", {"k": [0, 1], "old": variants}), write("b.parquet", {"k": [2]}))
    joins_as(table, pa.table({"k": range(3), "new": [*variants, None]}))


def test_a_program_reads_the_declared_columns():
    table, rows = nested()
    program = """
        # lockstep-input: {args}
        def step(r):
            r.write(r.read(r.args))
    """
    pathlib.Path("copy_rows.py").write_text(textwrap.dedent(program))
    got = lockstep.run("copy_rows.py", args=table, out="out", workers=2, progress=False).dataset().to_table()
    assert got.sort_by("k").to_pylist() == rows.to_pylist()
    got = lockstep.run("copy_rows.py", args=listed([K]), out="none", workers=2, progress=False).dataset().to_table()
    assert len(got) == 0


def test_a_file_comes_before_its_line_and_that_before_the_default(joins_as):
    price = {"name": "price", "type": "decimal(20,2)", "default": "-5", "required": True}
    lines = [
        write("a.parquet", {"k": [0], "price": PRICES[:1]}) + "\tprice=1\tcode=%00%FF",
        write("b.parquet", {"k": [1]}) + "\tprice=1\tcode=NULL",
        write("c.parquet", {"k": [2]}) + "\tprice=__HIVE_DEFAULT_PARTITION__\tcode=",
        write("d.parquet", {"k": [3]}),
    ]
    prices = pa.array(["-1.25", "0.01", None, "-0.05"]).cast(pa.decimal128(20, 2))
    rows = pa.table({"k": range(4), "price": prices, "code": [b"\0\xff", b"NULL", b"", None]})
    joins_as(listed([K, price, {"name": "code", "type": "binary"}], *lines), rows)


def test_verify_sees_an_output_that_went_by_other_names(keys):
    file = write("a.parquet", {"k": range(60), "a": INTEGERS, "b": pc.add(INTEGERS, pa.scalar(1, pa.int32()))})
    lockstep.join(listed([K, {"name": "a", "type": "double"}], file), keys, on="k", out="out", workers=2)
    swapped = listed([K, {"name": "a", "type": "double", "stored": ["b"]}], file)
    with pytest.raises(lockstep.Wrong):
        lockstep.verify(swapped, keys, on="k", out="out")
    with pytest.raises(lockstep.Refused):
        lockstep.join(swapped, keys, on="k", out="out", workers=2)


@pytest.mark.parametrize(
    ("column", "pattern"),
    [
        ({"name": "v", "type": "int16"}, '"v" is INT32, which cannot be read as'),
        ({"name": "v", "type": "decimal(10,1)"}, "cannot be read as"),
        ({"name": "v", "type": "list", "fields": [{"type": "int32"}]}, "cannot be read as"),
        ({"name": "s", "type": "list", "fields": [{"type": "int64"}]}, "cannot be read as"),
        ({"name": "s", "type": "struct", "fields": [{"name": "b", "type": "int32", "default": "1"}]}, 'lacks "s.b"'),
    ],
)
def test_a_column_that_does_not_fit_refuses_only_a_job_that_reads_it(refuses, keys, column, pattern):
    table = listed([K, column], write("a.parquet", {"k": range(60), "v": INTEGERS, "s": [{"a": 1}] * 60}))
    refuses(table, "a.parquet .*" + pattern)
    assert lockstep.join(table, keys, on="k", left_columns=["k"], out="out", workers=2).rows == 60
    lockstep.verify(table, keys, on="k", left_columns=["k"], out="out")
    with pytest.raises(lockstep.Refused, match="cannot be read as"):
        lockstep.verify(table, keys, on="k", out="out")


@pytest.mark.parametrize(
    ("columns", "pattern"),
    [
        ([], "0 fields"),
        ([K, K], "twice"),
        ([K | {"type": "decimal(39,0)"}], "unknown type"),
        ([K | {"tipe": "int32"}], "unknown field"),
        ([K | {"id": 1}], "no field ids"),
        ([K, {"name": "n", "type": "int8", "default": "128"}], 'cannot be given the value "128"'),
    ],
)
def test_refused_schemas(refuses, columns, pattern):
    refuses(listed(columns, write("a.parquet", {"k": [1]})), pattern)


def test_a_line_names_one_file(refuses):
    write("a.parquet", {"k": [1]})
    refuses(listed([K], "[a].parquet"), "does not exist or is no file")
