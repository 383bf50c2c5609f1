"""A Delta and an Iceberg table in the working directory, behind one interface, and rows of every type for them."""

import glob
import os
from datetime import UTC, date, datetime
from decimal import Decimal

import pyarrow as pa
from deltalake import DeltaTable, QueryBuilder, write_deltalake
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.transforms import parse_transform


class Delta:
    def create(self, schema, by=(), **settings):
        return DeltaTable.create("delta", schema, partition_by=list(by), configuration=settings)

    def load(self):
        return DeltaTable("delta")

    def read(self, where="true"):
        return pa.table(QueryBuilder().register("t", self.load()).execute(f"SELECT * FROM t WHERE {where}").read_all())

    def append(self, rows):
        write_deltalake("delta", rows, mode="append")

    def commits(self):
        return self.load().version()

    def files(self, where=None):
        return self.load().file_uris(file_pruning_predicate=where)

    def version(self):
        return self.load().version()

    def restore(self, version):
        self.load().restore(version)

    def forget_history(self):
        self.load().create_checkpoint()
        for version in range(self.version()):
            for file in glob.glob(f"delta/_delta_log/{version:020}.*"):
                os.remove(file)


class Iceberg:
    def catalog(self):
        return SqlCatalog("lab", uri="sqlite:///catalog.db", warehouse=f"file://{os.getcwd()}/iceberg")

    def create(self, schema, by=(), **settings):
        """A partition is a column, or "transform:column"."""
        self.catalog().create_namespace("lab")
        table = self.catalog().create_table("lab.t", schema, properties=settings)
        with table.update_spec() as spec:
            for transform, _, column in (partition.rpartition(":") for partition in by):
                spec.add_field(column, parse_transform(transform or "identity"))
        return table

    def load(self):
        return self.catalog().load_table("lab.t")

    def read(self, where="true"):
        return self.load().scan(where).to_arrow()

    def append(self, rows):
        self.load().append(rows)

    def commits(self):
        return len(self.load().snapshots())

    def files(self, where="true"):
        return [task.file.file_path.removeprefix("file://") for task in self.load().scan(where).plan_files()]

    def version(self):
        return self.load().current_snapshot().snapshot_id

    def restore(self, version):
        self.load().manage_snapshots().set_current_snapshot(version).commit()

    def forget_history(self):
        self.load().maintenance.expire_snapshots().older_than(datetime.max).commit()


def by_k(table):
    return sorted(table.to_pylist(), key=lambda row: row["k"])


def every_type():
    """Returns rows as a job has them, and the same in the types of a table."""
    moments = [datetime(1969, 12, 31, 23, 59, 59, 999000), None, datetime(2027, 1, 8, 1, 2, 3, 4000)]
    money = [Decimal("-1.28"), None, Decimal("999.99")]
    columns = {
        "k": ([0, 1, 2], pa.int64(), pa.int32()),
        "wider": ([0, None, 2**32 - 1], pa.uint32(), pa.int64()),
        "real": ([-1.5, None, float("inf")], pa.float32(), pa.float64()),
        "flag": ([True, None, False], pa.bool_(), pa.bool_()),
        "text": (["a/b=c %2F+é#?", None, "NULL"], pa.string(), pa.string()),
        "bytes": ([b"\xff", None, b""], pa.binary(), pa.binary()),
        "day": ([date(1969, 12, 31), None, date(2027, 1, 8)], pa.date32(), pa.date32()),
        "naive": (moments, pa.timestamp("ns"), pa.timestamp("us")),
        "zoned": ([m and m.replace(tzinfo=UTC) for m in moments], pa.timestamp("ms", "UTC"), pa.timestamp("us", "UTC")),
        "price": (money, pa.decimal128(5, 2), pa.decimal128(12, 3)),
        "debt": (money, pa.decimal128(38, 2), pa.decimal128(24, 4)),
        "items": ([[1, None], None, []], pa.list_(pa.int16()), pa.list_(pa.int64())),
        "tags": ([[("a", 1), ("b", None)], None, []], pa.map_(pa.string(), pa.int32()), pa.map_(pa.string(), pa.int64())),
        "calls": (
            [[{"b": [1, 2], "a": "x"}, {"b": None, "a": None}], [], [{"b": [], "a": "y"}]],
            pa.list_(pa.struct({"b": pa.list_(pa.int32()), "a": pa.string()})),
            pa.list_(pa.struct({"a": pa.string(), "later": pa.string(), "b": pa.list_(pa.int64())})),
        ),
        "point": ([{"x": 1}, None, {"x": None}], pa.struct({"x": pa.int8()}), pa.struct({"y": pa.int32(), "x": pa.int32()})),
        "nothing": ([None] * 3, pa.null(), pa.list_(pa.string())),
    }
    ours = pa.table({name: pa.array(values, kind) for name, (values, kind, _) in reversed(columns.items())})
    theirs = pa.table({name: pa.array(values, kind) for name, (values, _, kind) in columns.items()})
    return ours, theirs.append_column("later", pa.nulls(3, pa.string()))
