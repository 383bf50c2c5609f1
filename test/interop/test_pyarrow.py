import datetime
import decimal
import uuid

import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest

NUMBERS, TEXTS = [1, None, 86_399], ["b", None, "a"]
COLUMNS = {
    "duration": pa.array(NUMBERS, pa.duration("ms")),
    "zoned": pa.array(NUMBERS, pa.timestamp("ns", "Asia/Kolkata")),
    "seconds": pa.array(NUMBERS, pa.timestamp("s", "+02:00")),
    "time": pa.array(NUMBERS, pa.time32("s")),
    "date64": pa.array([datetime.date(1000, 1, 1), None, datetime.date(2020, 2, 29)], pa.date64()),
    "half": pa.array([1.5, None, -2.0]).cast(pa.float16()),
    "dictionary": pa.array(TEXTS, pa.dictionary(pa.int32(), pa.string())),
    "large": pa.array(TEXTS, pa.large_string()),
    "view": pa.array(TEXTS, pa.string_view()),
    "decimal": pa.array([decimal.Decimal("1.5"), None, decimal.Decimal(-7)], pa.decimal256(50, 3)),
    "small_decimal": pa.array([decimal.Decimal("1.5"), None, decimal.Decimal(-7)], pa.decimal32(5, 3)),
    "uuid": pa.array([uuid.UUID(int=7).bytes, None, bytes(16)], pa.uuid()),
    "json": pa.array(["{}", None, "[1]"], pa.json_()),
    "tensor": pa.ExtensionArray.from_storage(pa.fixed_shape_tensor(pa.int8(), [1, 2]), pa.array([[1, 2]] * 3, pa.list_(pa.int8(), 2))),
    "pairs": pa.array([[1, 2], [3, None], [5, 6]], pa.list_(pa.duration("s"), 2)),
    "nested": pa.array([{"at": [1]}, None, {"at": None}], pa.struct([("at", pa.large_list(pa.timestamp("us", "Europe/Oslo")))])),
    "map": pa.array([[("a", 1)], None, []], pa.map_(pa.string(), pa.duration("us"))),
    "nothing": pa.nulls(3),
}


def write(path, first=0, **columns):
    rows = len(next(iter(columns.values())))
    pq.write_table(pa.table({"k": range(first, first + rows), **columns}), path)


def assert_same(files, want):
    got = pq.read_table(files, partitioning=None)
    assert got.schema.types == want.schema.types and got.schema.names == want.schema.names
    assert by_key(got) == by_key(want)


def by_key(table):
    return sorted(table.to_pylist(), key=lambda row: row["k"])


def test_every_type_comes_back_from_either_side(lockstep, table, keys):
    write(table / "a.parquet", **COLUMNS)
    write(table / "b.parquet", 3, **COLUMNS)
    assert_same(lockstep.join(table, keys), pq.read_table(table))
    assert_same(lockstep.join(keys, table), pq.read_table(table))


def test_a_column_with_a_suffix_keeps_its_own_type(lockstep, table):
    write(table / "a.parquet", x=COLUMNS["duration"])
    write(table / "b.parquet", x=COLUMNS["zoned"])
    want = pa.table({"k": range(3), "x": COLUMNS["duration"], "x_1": COLUMNS["zoned"]})
    assert_same(lockstep.join(table / "a.parquet", table / "b.parquet"), want)


def test_partitions_with_awkward_values_and_summary_files(lockstep, table, keys):
    sites = ["a b+c", "x/y=z", "100%", "é✓", "007", None, "NULL", "_hidden", ".dot"]
    want = pa.table({"k": range(9), "wait": pa.array(range(9), pa.duration("s")), "site": sites,
                     "day": [datetime.date(1969, 12, 23 + i) for i in range(9)], "lane": range(-4, 5)})
    footers = []
    pq.write_to_dataset(want, table, partition_cols=["site", "day", "lane"], metadata_collector=footers)
    pq.write_metadata(want.select(["k", "wait"]).schema, table / "_metadata", metadata_collector=footers)
    lockstep.refuses(table, keys, "site=NULL", "#columns")
    assert_same(lockstep.join(lockstep.listed(["#columns\tk\twait\tsite:string\tday\tlane", str(table)]), keys), want)


def test_a_schema_that_evolved(lockstep, table, keys):
    write(table / "a.parquet", n=pa.array([-1], pa.int8()), late=pa.nulls(1), s=[{"x": 1}], tags=pa.array([[]]))
    write(table / "b.parquet", 1, s=[{"y": "y", "x": 2}], n=pa.array([2**32 - 1], pa.uint32()), tags=[["t"]],
          late=pa.array([5], pa.duration("ms")), added=pa.array([7], pa.timestamp("ms", "Asia/Tokyo")))
    write(table / "c.parquet", 2, n=[3])
    schema = pa.unify_schemas([pq.read_schema(path) for path in sorted(table.iterdir())], promote_options="permissive")
    assert_same(lockstep.join(table, keys), ds.dataset(table, schema=schema).to_table())


@pytest.mark.parametrize("one, other", [
    (pa.duration("s"), pa.duration("ms")),
    (pa.duration("s"), pa.int64()),
    (pa.int32(), pa.duration("s")),
    (pa.timestamp("ms"), pa.timestamp("ms", "UTC")),
    (pa.int64(), pa.uint64()),
], ids=str)
def test_numbers_that_mean_different_things_are_refused(lockstep, table, keys, one, other):
    write(table / "a.parquet", x=pa.array([1], one))
    write(table / "b.parquet", 1, x=pa.array([1], other))
    lockstep.refuses(table, keys, '"x"', "a.parquet", "b.parquet")


def test_timestamps_take_the_finer_unit(lockstep, table, keys):
    write(table / "a.parquet", x=pa.array([1], pa.timestamp("ms")))
    write(table / "b.parquet", 1, x=pa.array([1], pa.timestamp("us")))
    schema = pq.read_schema(table / "b.parquet")
    assert_same(lockstep.join(table, keys), ds.dataset(table, schema=schema).to_table())


def test_files_that_differ_only_in_memory_layout_are_read(lockstep, table, keys):
    for i, kind in enumerate([pa.string(), pa.large_string(), pa.dictionary(pa.int8(), pa.string())]):
        write(table / f"{i}.parquet", 3 * i, x=pa.array(TEXTS, kind))
    assert_same(lockstep.join(table, keys), pq.read_table(table))


def test_durations_in_different_units_are_not_compared_as_numbers(lockstep, table):
    for unit in ("s", "ms"):
        pq.write_table(pa.table({"k": pa.array([1, 1000], pa.duration(unit))}), table / unit)
    lockstep.refuses(table / "s", table / "ms", '"k"')


def test_a_narrow_dictionary_holds_the_values_of_all_files(lockstep, table, keys):
    for i in range(3):
        names = pa.array([f"{i}-{n}" for n in range(100)], pa.dictionary(pa.int8(), pa.string()))
        pq.write_table(pa.table({"k": [0] * 100, "name": names}), table / f"{i}.parquet")
    got, want = (pq.read_table(files)["name"].to_pylist() for files in (lockstep.join(table, keys), table))
    assert sorted(got) == sorted(want)


def test_required_columns_can_be_padded(lockstep, table, keys):
    types = {
        "k": (pa.int64(), 1), "n": (pa.int32(), 2), "pair": (pa.list_(pa.field("element", pa.float32(), False), 2), [1, 2]),
        "point": (pa.struct([pa.field("x", pa.string(), False)]), {"x": "a"}), "tags": (pa.map_(pa.string(), pa.int8()), [("a", 1)]),
    }
    schema = pa.schema([pa.field(name, kind, nullable=False) for name, (kind, _) in types.items()])
    row = {name: value for name, (_, value) in types.items()}
    pq.write_table(pa.Table.from_pylist([row], schema), table / "a.parquet")
    got = pq.read_table(lockstep.join(keys, table, how="left")).sort_by("k")
    assert got.schema.types == schema.types
    assert got.to_pylist() == [row if k == 1 else {**dict.fromkeys(row), "k": k} for k in range(100)]
