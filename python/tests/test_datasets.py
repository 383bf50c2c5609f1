"""A pyarrow dataset is joined as pyarrow reads it, or refused."""

import datetime
import os
import pathlib
import struct

import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.fs
import pyarrow.parquet as pq
import pytest

import lockstep
from lockstep._store import _aws_settings

ROWS = pa.table({"k": range(4), "x": [0.5] * 4, "batch": ["12", "12", "13", None], "lane": pa.array([1, 2, 3, -4], pa.int16())})


@pytest.mark.parametrize("flavor", ["hive", None])
def test_partition_columns_have_the_dataset_s_types(joins_as, flavor):
    partitioning = ds.partitioning(ROWS.select(["lane", "batch"]).schema, flavor=flavor)
    ds.write_dataset(ROWS, "t", format="parquet", partitioning=partitioning)
    dataset = ds.dataset("t", partitioning=partitioning)
    joins_as(dataset, dataset.to_table())


def test_a_dataset_that_ignores_its_paths_has_no_partition_columns(joins_as, tmp_path):
    pq.write_to_dataset(ROWS, "t", partition_cols=["lane"])
    dataset = ds.dataset("t", filesystem=pyarrow.fs.SubTreeFileSystem(str(tmp_path), pyarrow.fs.LocalFileSystem()))
    joins_as(dataset, dataset.to_table())


def test_a_partition_of_strings_may_hold_the_word_null(joins_as):
    rows = pa.table({"k": [1, 2, 3], "batch": ["12", "NULL", None]})
    pq.write_to_dataset(rows, "t", partition_cols=["batch"])
    joins_as(ds.dataset("t", partitioning="hive"), rows)


def test_a_schema_may_reorder_widen_and_add(joins_as):
    pq.write_table(ROWS, "t.parquet")
    added = [pa.bool_(), pa.int8(), pa.float32(), pa.float64(), pa.binary(), pa.date32(), pa.timestamp("us", "UTC")]
    schema = pa.schema([("lane", pa.int64()), *((f"new: {t}", t) for t in added), *ROWS.select(["batch", "x", "k"]).schema])
    dataset = ds.dataset("t.parquet", schema=schema)
    joins_as(dataset, dataset.to_table())


def test_spark_s_timestamps_fit_any_unit(joins_as):
    pq.write_table(pa.table({"k": [1], "at": [datetime.datetime(2020, 1, 1)]}), "t.parquet", flavor="spark", store_schema=False)
    dataset = ds.dataset("t.parquet")
    joins_as(dataset, dataset.to_table())


def write_int96(table, path, backward=None, forward=None):
    """Stores one time before 1970 as pyarrow 22 does, counted back from the next day, and another as Spark does."""
    pq.write_table(table, path, use_deprecated_int96_timestamps=True, row_group_size=1, compression="none")
    data, day = pathlib.Path(path).read_bytes(), 86_400 * 10**9
    for nanos, form in [(backward, 1), (forward, 0)]:
        if nanos is not None:
            forms = [struct.pack("<qi", nanos % day - back * day, nanos // day + back + 2_440_588) for back in (0, 1)]
            data = data.replace(forms[1 - form], forms[form])
            assert forms[form] in data
    pathlib.Path(path).write_bytes(data)


def in_nanoseconds(at):
    return (at - datetime.datetime(1970, 1, 1)) // datetime.timedelta(microseconds=1) * 1000


def joined_as_int96(keys, backward=None, forward=None, **columns):
    write_int96(pa.table({"k": [1, 2, 3], **columns}), "t.parquet", backward, forward)
    return lockstep.join("t.parquet", keys, on="k", out="out", workers=2, overwrite=True, no_namespaces=True)


@pytest.mark.parametrize("year", [1, 9999])
@pytest.mark.parametrize("shape", ["flat", "list", "struct", "map"])
def test_a_result_s_dataset_does_not_wrap_a_far_timestamp(keys, year, shape):
    at, t = datetime.datetime(year, 12, 31, 1, 2, 3, 456789), pa.timestamp("us")
    value, t = {
        "flat": (at, t),
        "list": ([None, at], pa.list_(t)),
        "struct": ({"n": 1, "at": at}, pa.struct({"n": pa.int8(), "at": t})),
        "map": ([("a", at)], pa.map_(pa.string(), t)),
    }[shape]
    got = joined_as_int96(keys, forward=in_nanoseconds(at), **{"valid.to": pa.array([None, None, value], t)}).dataset().to_table()
    assert got.sort_by("k")["valid.to"].to_pylist() == [None, None, value]


def test_a_result_s_dataset_does_not_cut_nanoseconds(keys):
    fine = pa.array([None, -1, 2**63 - 1], pa.timestamp("ns"))
    assert joined_as_int96(keys, fine=fine).dataset().to_table().sort_by("k")["fine"].combine_chunks() == fine
    beyond = [datetime.datetime(2262, 4, 11, 23, 47, 16, 854776)] * 3  # in the same millisecond
    assert joined_as_int96(keys, beyond=beyond).dataset().to_table()["beyond"].to_pylist() == beyond


def test_a_result_s_dataset_has_far_dates_beside_a_column_of_nanoseconds(keys):
    columns = {"fine": pa.array([1, 2, 3], pa.timestamp("ns")), "far": [[datetime.datetime(9999, 12, day)] for day in (1, 2, 31)]}
    dataset, wanted = joined_as_int96(keys, **columns).dataset(), pa.table({"k": [1, 2, 3], **columns})
    again = lockstep.join(dataset, keys, on="k", out="again", workers=1, no_namespaces=True).dataset()
    assert dataset.to_table().sort_by("k").equals(wanted) and again.to_table().sort_by("k").equals(wanted)


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(lockstep.Error, match="'at' goes beyond .* also needs nanoseconds"),
    reason="a known issue",
)
def test_a_result_s_dataset_has_a_column_of_far_dates_and_nanoseconds():
    """It raises, since Arrow's timestamps have 64 bits."""
    os.mkdir("t")
    for name, at in ("far", pa.array([datetime.datetime(9999, 12, 31)])), ("fine", pa.array([1], pa.timestamp("ns"))):
        pq.write_table(pa.table({"at": at}), f"t/{name}.parquet", use_deprecated_int96_timestamps=True, store_schema=False)
    dataset = lockstep.sql("SELECT * FROM t", tables={"t": "t"}, out="out", workers=1, no_namespaces=True).dataset()
    assert sorted(at.year for at in dataset.to_table()["at"].to_pylist()) == [1970, 9999]


BORN = datetime.datetime(1965, 3, 4, 5, 6, 7)


@pytest.mark.parametrize("tail", [0, 1, 384])  # With 384, 2**64 nanoseconds later is a whole microsecond.
def test_a_result_s_dataset_tells_a_time_that_is_counted_backward_from_a_far_one(keys, tail):
    nanos = in_nanoseconds(BORN) + tail
    born = pa.array([None, nanos, 7], pa.timestamp("ns"))
    assert joined_as_int96(keys, nanos, born=born).dataset().to_table().sort_by("k")["born"].combine_chunks() == born
    far = [datetime.datetime(2549, 1, 1, 1)] * 3
    assert joined_as_int96(keys, far=far).dataset().to_table()["far"].to_pylist() == far
    both = joined_as_int96(keys, nanos, born=born.take([1, 1, 1]), far=far).dataset().to_table()
    assert both["far"].to_pylist() == far and both["born"].combine_chunks() == born.take([1, 1, 1])


@pytest.mark.parametrize("at", [BORN, BORN.replace(year=1)])
def test_a_stored_partition_column_may_be_counted_backward(keys, refuses, at):
    def filed(stored):
        os.makedirs(f"t/p={at}", exist_ok=True)
        rows = pa.table({"k": [1], "p": [stored]})
        write_int96(rows, f"t/p={at}/a.parquet", in_nanoseconds(stored))
        return ds.dataset("t", schema=rows.schema, partitioning=ds.partitioning(rows.select(["p"]).schema, flavor="hive"))

    assert lockstep.join(filed(at), keys, on="k", out="out", workers=2).rows == 1
    refuses(filed(at.replace(second=8)), "not what its column .p. holds")


def test_what_the_join_would_ignore_is_refused(refuses):
    pq.write_table(ROWS, "t.parquet", row_group_size=2)
    whole = ds.dataset("t.parquet")
    refuses(whole.filter(ds.field("k") > 1), "filter")
    refuses(whole.replace_schema(ROWS.drop("x").schema), "'x' that is not in the schema")
    refuses(ds.dataset("t.parquet", schema=ROWS.schema.set(1, pa.field("x", pa.float32()))), "'x' is float .* but double")
    refuses(ds.dataset("t.parquet", schema=ROWS.schema.set(3, pa.field("lane", pa.int8()))), "'lane' is int8 .* but int16")
    refuses(ds.dataset("t.parquet", schema=ROWS.schema.append(pa.field("tags", pa.list_(pa.string())))), "no file has it")
    half = [fragment.subset(row_group_ids=[0]) for fragment in whole.get_fragments()]
    refuses(ds.FileSystemDataset(half, whole.schema, whole.format, whole.filesystem), "some row groups")
    refuses(ds.dataset(ROWS), "not one of Parquet files")
    pq.write_to_dataset(ROWS, "by_x", partition_cols=["x"])
    refuses(ds.dataset("by_x", partitioning=ds.partitioning(ROWS.select(["x"]).schema, flavor="hive")), "partitioned by 'x'")


def stored_and_filed(t, in_path, stored, statistics=True):
    os.makedirs(f"t/p={in_path}", exist_ok=True)
    rows = pa.table({"k": [1, 2], "p": pa.array(stored, t)})
    pq.write_table(rows, f"t/p={in_path}/a.parquet", write_statistics=statistics, row_group_size=1)
    return ds.dataset("t", partitioning=ds.partitioning(rows.select(["p"]).schema, flavor="hive"))


@pytest.mark.parametrize("statistics", [True, False])
@pytest.mark.parametrize(
    ("t", "in_path", "same", "other"),
    [
        (pa.timestamp("us"), "2024-01-01", datetime.datetime(2024, 1, 1), datetime.datetime(2024, 1, 1, 5)),
        (pa.date32(), "2024-01-01", datetime.date(2024, 1, 1), datetime.date(2024, 1, 2)),
        (pa.bool_(), "true", True, False),
        (pa.float64(), "3", 3.0, float("nan")),
        (pa.int16(), "3", 3, 4),
        (pa.string(), "eu", "eu", None),
        (pa.string(), "__HIVE_DEFAULT_PARTITION__", None, "eu"),
    ],
)
def test_a_stored_partition_column_must_hold_the_partition_s_value(joins_as, refuses, t, in_path, same, other, statistics):
    dataset = stored_and_filed(t, in_path, [same, same], statistics)
    joins_as(dataset, dataset.to_table())
    refuses(stored_and_filed(t, in_path, [same, other], statistics), "not what its column .p. holds")


@pytest.mark.parametrize(
    ("t", "in_path", "same", "other"),
    [
        (pa.time64("ns"), "00:00:01.000000123", 1_000_000_123, 1_000_000_000),
        (pa.timestamp("ns"), "1970-01-01T00:00:01.000000123", 1_000_000_123, 1_000_000_000),
        (pa.duration("ns"), "1000000123", 1_000_000_123, 1_000_000_000),
        (pa.float16(), "1.5", 1.5, 2.5),
    ],
)
def test_a_stored_partition_column_may_have_values_that_python_lacks(keys, refuses, t, in_path, same, other):
    assert lockstep.join(stored_and_filed(t, in_path, pa.array([same, same]).cast(t)), keys, on="k", out="a", workers=2).rows == 2
    refuses(stored_and_filed(t, in_path, pa.array([same, other]).cast(t)), "not what its column .p. holds")


def test_a_stored_partition_column_is_read_if_its_writer_miscounts_nulls(refuses):
    """pyarrow 10 counted none in a dictionary column."""
    os.makedirs("t/p=eu")
    pq.write_table(pa.table({"k": [1, 2], "p": ["eu", None]}), file := pathlib.Path("t/p=eu/a.parquet"))
    one_null, version = b"\x36\x02\x28\x02eu", f"version {pa.__version__}".encode()
    assert one_null in (data := file.read_bytes()) and version in data
    file.write_bytes(data.replace(one_null, b"\x36\x00\x28\x02eu").replace(version, b"version 10.0.1"))
    refuses(ds.dataset("t", partitioning="hive"), "not what its column .p. holds")


def test_a_stored_partition_column_may_differ_if_the_job_does_not_read_it(keys):
    dataset = stored_and_filed(pa.bool_(), "true", [True, False])
    assert lockstep.join(dataset, keys, on="k", out="a", left_columns=["k"], workers=2).rows == 2
    assert lockstep.join(keys, dataset, on="k", out="b", how="semi", workers=2).rows == 2
    with pytest.raises(lockstep.Refused, match="not what its column 'p' holds"):
        lockstep.join(dataset, keys, on="k", out="c", left_columns=["k"], left_where='"P"', workers=2)


def test_on_s3_but_not_on_another_server(joins_as, refuses, start_s3):
    s3 = pyarrow.fs.S3FileSystem(endpoint_override=start_s3())
    pq.write_table(ROWS, "test/t/lane=7/a.parquet", filesystem=s3)
    dataset = ds.dataset("test/t", filesystem=s3)
    joins_as(dataset, ROWS, out="s3://test/out")

    other = pyarrow.fs.S3FileSystem(endpoint_override=start_s3())
    pq.write_table(ROWS[:1], "test/t/lane=7/a.parquet", filesystem=other)
    refuses(dataset, "not the dataset's file")


IGNORE = "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS"
NAMED = "[default]\nendpoint_url = http://a:1\n"
SETTINGS = [
    (NAMED + "ignore_configured_endpoint_urls = True", {}, None),
    (NAMED + "ignore_configured_endpoint_urls = true", {"AWS_ENDPOINT_URL_S3": "http://b:2"}, None),
    (NAMED + "ignore_configured_endpoint_urls = true", {IGNORE: "false"}, "http://a:1"),
    (NAMED, {IGNORE: "TRUE", "AWS_ENDPOINT_URL": "http://b:2"}, None),
    ("[profile default]\nendpoint_url = http://b:2\n" + NAMED, {}, "http://b:2"),
    (NAMED + "[profile default]\nregion = here", {}, None),
    ("[bare]\nendpoint_url = http://a:1", {"AWS_PROFILE": "bare"}, None),
    ("top = 1\n[ default ] ; ours\nstray\nendpoint_url = 'http://a:1' # near", {}, "http://a:1"),
    ("[default]\nregion = here\n  endpoint_url = http://a:1", {}, "http://a:1"),
    ("[default]\ns3 =\n  endpoint_url = http://a:1", {}, None),
]


@pytest.mark.parametrize("config, variables, server", SETTINGS)
def test_the_s3_server_is_the_one_that_go_s_sdk_finds(monkeypatch, tmp_path, config, variables, server):
    (tmp_path / "config").write_text(config)
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    for name, value in {"AWS_CONFIG_FILE": str(tmp_path / "config"), **variables}.items():
        monkeypatch.setenv(name, value)
    assert _aws_settings.endpoint() == server


@pytest.mark.parametrize("config, server", [("", "http://b:2"), (NAMED, "http://a:1"), ("[default]\nregion = here", None)])
def test_the_credentials_file_can_name_the_s3_server_too(monkeypatch, tmp_path, config, server):
    (tmp_path / "config").write_text(config)
    (tmp_path / "credentials").write_text("[default]\nendpoint_url = http://b:2")
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(tmp_path / "credentials"))
    assert _aws_settings.endpoint() == server


@pytest.mark.parametrize("profile, server", [("", "http://a:1"), ("nested", "http://c:3"), ("amazon", None), ("absent", None)])
def test_a_profile_can_name_the_s3_server(monkeypatch, tmp_path, profile, server):
    (tmp_path / "config").write_text(
        "[default]\nendpoint_url = http://a:1\n[profile amazon]\nregion = here\n"
        "[profile nested]\nendpoint_url = http://b:2\nservices = ours\n[services ours]\ns3 =\n  endpoint_url = http://c:3\n"
    )
    for name in ("AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "AWS_DEFAULT_PROFILE", IGNORE):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.setenv("AWS_PROFILE", profile)
    assert _aws_settings.endpoint() == server


@pytest.mark.parametrize("given", ["in/*.parquet", pathlib.Path("in/*.parquet"), ["in/*.parquet"], "../[{]a*/i?"])
def test_the_name_of_the_working_directory_is_no_part_of_a_glob(keys, monkeypatch, given):
    for k, name in enumerate(["run[1]/{a}", "run1/a", "run[1]/a"]):
        os.makedirs(f"{name}/in")
        pq.write_table(pa.table({"k": [k]}), f"{name}/in/a.parquet")
    monkeypatch.chdir("run[1]/{a}")
    result = lockstep.join(given, keys, on="k", out="out", workers=1, no_namespaces=True)
    lockstep.verify(given, keys, on="k", out="out")
    assert result.dataset().to_table()["k"].to_pylist() == [0]


@pytest.mark.parametrize("query", ["SELECT place FROM t AS u(id, place)", "SELECT id FROM t AS u(id, place) WHERE place = 'new'"])
def test_a_column_that_contradicts_its_path_is_refused_under_any_name(query):
    os.makedirs("t/site=new")
    pq.write_table(pa.table({"k": [1], "site": ["old"]}), "t/site=new/a.parquet", write_statistics=False)
    tables = {"t": ds.dataset("t", partitioning="hive")}
    with pytest.raises(lockstep.Refused, match="is not what its column 'site' holds"):
        lockstep.sql(query, tables=tables, out="refused", workers=1)
    other = lockstep.sql("SELECT k AS site FROM t", tables=tables, out="out", workers=1)
    assert other.dataset().to_table().to_pylist() == [{"site": 1}]
