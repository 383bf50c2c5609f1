"""An Iceberg table as the target of a commit."""

import copy
import json
import re
import time
from collections.abc import Iterable, Iterator, Sequence
from itertools import takewhile
from typing import Any, cast

import pyarrow as pa
import pyarrow.dataset
from pyiceberg.catalog import Catalog
from pyiceberg.exceptions import CommitFailedException
from pyiceberg.expressions import AlwaysTrue
from pyiceberg.io.pyarrow import MetricModeTypes, PrimitiveToPhysicalType, StatsAggregator, compute_statistics_plan
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat, ManifestContent, ManifestEntryStatus
from pyiceberg.partitioning import PartitionField
from pyiceberg.schema import Schema, index_by_name, make_compatible_name, visit
from pyiceberg.table import StaticTable, Table
from pyiceberg.table.refs import MAIN_BRANCH
from pyiceberg.table.snapshots import Operation, Snapshot, ancestors_of
from pyiceberg.transforms import VoidTransform
from pyiceberg.typedef import Record
from pyiceberg.types import DecimalType, FixedType, ListType, MapType, NestedField, StructType

from lockstep._errors import Refused
from lockstep._formats import _iceberg_manifests, _libraries
from lockstep._formats._in_memory import Rows
from lockstep._formats._output_files import Column, Written
from lockstep._formats._target import REMAKES, REWRITES, Call, Conflict, Mode, Partition, Shape
from lockstep._store import _files, _urls

# pyiceberg writes no later one.
LATEST_FORMAT = 2
# A txn is a property of the table, since a snapshot's summary expires with it.
TXN = "lockstep.txn"
# So is the place of its snapshot among the others.
PLACE = "lockstep.place"
# A snapshot's note of a place. All txns between that and the snapshot are its ancestors.
NO_ROLLBACK = "lockstep.no-rollback"
# The property of a job that was committed with no txn has its snapshot's place and its call's number.
CALL = "lockstep.call"
# Every reader loads the properties, and a writer may append each minute.
CALLS_KEPT = 1000


class IcebergTarget:
    # Each catalog raises what its own client does.
    errors: tuple[type[Exception], ...] = (Exception,)

    def __init__(self, table: Table) -> None:
        self.name = "the Iceberg table " + ".".join(table.name())
        if isinstance(table, StaticTable):
            raise Refused(f"{self.name} has no catalog to commit to")
        # The table names its files as it spells its own location.
        self._spelled = table.location_provider().data_path.rstrip("/")
        self.root = _url(self._spelled)
        self.identity = str(table.metadata.table_uuid)
        self.callers, self._table = table, copy.copy(table)  # That may be an input too, at the snapshot that it has.
        self.loaded, self._loaded_schema = self.version(), table.schema()
        self._table.catalog = cast(Catalog, _TriedOnce(table.catalog))

    def refresh(self) -> None:
        self._table.refresh()

    def show(self) -> object:
        return self.callers.refresh().metadata.current_snapshot_id or 0

    def version(self) -> object:
        return self._table.metadata.current_snapshot_id or 0

    def version_read(self, table: object) -> object:
        if not isinstance(table, Table) or table.metadata.table_uuid != self._table.metadata.table_uuid:
            return None
        # A change of schema makes no snapshot, but rows are read by the old names and written by the new.
        return table.metadata.current_snapshot_id or 0 if self._has_columns_of(table.schema()) else "with other columns"

    def _has_columns_of(self, schema: Schema) -> bool:
        return index_by_name(schema).items() <= index_by_name(self._table.schema()).items()

    def log(self) -> str:
        return _url(self._table.metadata_location)

    def rows_of(self, txn: str) -> int | None:
        rows = self._table.properties.get(f"{TXN}.{txn}")
        return None if rows is None else int(rows)

    def drops_old_records(self) -> bool:
        return False

    def still_holds(self, txn: str) -> bool:
        if place := self._table.properties.get(f"{PLACE}.{txn}"):
            return not self._doubtful([json.loads(place)])
        return any(one.summary and one.summary[TXN] == txn for one in self._ancestors())  # Release 08eb69c1 recorded no place.

    def _doubtful(self, places: Iterable[list[int]]) -> list[list[int]]:
        """Returns the places of those txns that are not known to be ancestors of the current snapshot."""
        ancestors = self._ancestors()
        known = {tuple(_place(one)) for one in ancestors}
        notes = ((json.loads(note), _place(one)) for one in ancestors[::-1] if one.summary and (note := one.summary[NO_ROLLBACK]))
        after, before = next(notes, ([], []))  # The oldest tells of all that has expired.
        return [place for place in places if tuple(place) not in known and not after < place < before]

    def _summary(self, txn: str | Call) -> dict[str, str]:
        places = [json.loads(place) for key, place in self._table.properties.items() if key.startswith(PLACE + ".")]
        summary = {NO_ROLLBACK: json.dumps(max(self._doubtful(places), default=[]))}
        if self._table.format_version == 1:
            earlier = [*places, *map(_place, self._table.snapshots()), *(call[0] for call in self._calls().values())]
            summary[PLACE] = json.dumps([0, max([int(time.time() * 1000), *(place[1] + 1 for place in earlier)])])
        return summary if isinstance(txn, Call) else summary | {TXN: txn}

    def _ancestors(self) -> list[Snapshot]:
        return list(ancestors_of(self._table.current_snapshot(), self._table.metadata))

    def _calls(self) -> dict[str, list[Any]]:
        return {key: json.loads(call) for key, call in self._table.properties.items() if key.startswith(CALL + ".")}

    def last_call(self, job: str) -> int | None:
        call = self._calls().get(f"{CALL}.{job}")
        return None if call is None else int(call[1])

    def version_before(self, job: str) -> int | None:
        place = self._calls()[f"{CALL}.{job}"][0]
        return next((one.parent_snapshot_id for one in self._table.snapshots() if _place(one) == place), None)

    def may_have_moved_rows(self, job: str, prefix: str) -> bool:
        place, may_have = self._calls()[f"{CALL}.{job}"][0], False
        for snapshot in self._ancestors():
            if _place(snapshot) == place or _place(snapshot)[0] < place[0]:
                return may_have
            if (summary := snapshot.summary) is None:
                return True
            if summary[REWRITES] or summary.operation not in (Operation.APPEND, Operation.DELETE) and not summary[NO_ROLLBACK]:
                may_have = may_have or any(_url(path).startswith(prefix) for path in self._removed_by(snapshot))
            elif summary["total-records"] == (summary["added-records"] or "0"):  # It has kept nothing from before.
                return False
        return True

    def may_have_changed_values(self, job: str) -> bool:
        """Another writer's update looks like its delete or its compaction."""
        place = self._calls()[f"{CALL}.{job}"][0]
        later = takewhile(lambda one: _place(one) != place and _place(one)[0] >= place[0], self._ancestors())
        return any(one.summary is not None and one.summary[REWRITES] for one in later)

    def _removed_by(self, snapshot: Snapshot) -> Iterator[str]:
        for manifest in snapshot.manifests(self._table.io):
            if manifest.added_snapshot_id == snapshot.snapshot_id:
                entries = manifest.fetch_manifest_entry(self._table.io, discard_deleted=False)
                yield from (entry.data_file.file_path for entry in entries if entry.status == ManifestEntryStatus.DELETED)

    def follows(self, before: int) -> bool:
        return (snapshot := self._table.current_snapshot()) is not None and (snapshot.parent_snapshot_id or 0) == before

    def has_loaded_columns(self) -> bool:
        return self._has_columns_of(self._loaded_schema)

    def rows_at(self, version: int, beside: Sequence[Written] | None) -> dict[str, object] | None:
        if (snapshot := self._table.snapshot_by_id(version)) is None:
            return None if version else {}
        # Files of another partitioning may concern any partition.
        partitions, spec = {file.partition for file in self._describe(beside or [])}, self._table.spec().spec_id
        live = (one.file for one in _iceberg_manifests.live(self._table, snapshot.manifests(self._table.io)))
        return {_url(one.file_path): None for one in live if beside is None or one.spec_id != spec or one.partition in partitions}

    def undo(self, before: int) -> bool:
        if not self.follows(before):
            return False
        snapshots = self._table.manage_snapshots()
        (snapshots.rollback_to_snapshot(before) if before else snapshots.remove_branch(MAIN_BRANCH)).commit()
        return True

    def shape(self, mode: Mode) -> Shape:
        table = self._table
        if mode != "append":
            _libraries.require("pyiceberg", "0.12.0", "replacing rows of an Iceberg table")
        if table.format_version > LATEST_FORMAT:
            raise Refused(f"{self.name} has format version {table.format_version}, which pyiceberg cannot write")
        if "encryption.key-id" in table.properties:
            raise Refused(f"{self.name} is encrypted, and the workers' files would not be")
        if mode == "replace-partitions" and self._has_earlier_partitions():
            raise Refused(f"{self.name} has files that are partitioned in an earlier way: rewrite them with rewrite_data_files")
        partitions = []
        for field in self._partition_fields():
            transform, *by = re.findall(r"\w+", str(field.transform))  # as in bucket[16]
            partitions.append(Partition(table.schema().find_column_name(field.source_id) or field.name, transform, *map(int, by)))
        return Shape([_column(field) for field in table.schema().fields], partitions)

    def _partition_fields(self) -> list[PartitionField]:
        return [field for field in self._table.spec().fields if not isinstance(field.transform, VoidTransform)]

    def commit(self, files: Sequence[Written], mode: Mode, txn: str | Call, notes: dict[str, str]) -> None:
        added = list(self._describe(files))
        if added and not any(self._table.io.new_input(file.file_path).exists() for file in added):
            raise Refused(f"the catalog of {self.name} leads to another store than the workers have written to")
        removed = self._replaced(added, mode)
        with self._table.transaction() as transaction:
            update = transaction.update_snapshot(self._summary(txn) | notes)
            with update.overwrite() if removed else update.fast_append() as snapshot:
                snapshot.schema = self._schema_for_partitions  # type: ignore[method-assign]
                if removed:
                    snapshot.delete_by_predicate(AlwaysTrue())  # In an overwrite, this only says which manifests to search.
                for file in removed:
                    snapshot.delete_data_file(file)
                for file in added:
                    snapshot.append_data_file(file)
            rows, place = sum(file.rows for file in files), _place(transaction.table_metadata.snapshots[-1])
            if isinstance(txn, Call):
                calls = self._calls()
                if oldest := sorted(calls, key=calls.__getitem__)[: 1 - CALLS_KEPT]:
                    transaction.remove_properties(*oldest)
                transaction.set_properties({f"{CALL}.{txn.job}": json.dumps([place, txn.number])})
            else:
                transaction.set_properties({f"{TXN}.{txn}": str(rows), f"{PLACE}.{txn}": json.dumps(place)})

    def _schema_for_partitions(self) -> Schema:
        """Adds the dropped columns that the table was once partitioned by. pyiceberg writes no manifest without their types."""
        schema, schemas = self._table.schema(), sorted(self._table.schemas().items())
        dropped = {field.source_id for spec in self._table.specs().values() for field in spec.fields} - schema.field_ids
        types = {number: earlier.find_type(number) for _, earlier in schemas for number in dropped & earlier.field_ids}
        added = (NestedField(number, f"_dropped_{number}", kind) for number, kind in types.items())
        return Schema(*schema.fields, *added, schema_id=schema.schema_id, identifier_field_ids=schema.identifier_field_ids)

    def _replaced(self, added: Sequence[DataFile], mode: Mode) -> list[DataFile]:
        partitions = {file.partition for file in added}
        return [] if mode == "append" else [one for _, one in self._live() if mode == "overwrite" or one.partition in partitions]

    def _describe(self, files: Sequence[Written]) -> Iterator[DataFile]:
        table, spec, fields = self._table, self._table.spec(), self._partition_fields()
        plan = compute_statistics_plan(table.schema(), table.properties)
        sources = {field.field_id: _column(table.schema().find_field(field.source_id)) for field in fields}
        for file in files:
            values = {
                field.field_id: stored if str(field.transform).startswith("bucket") else sources[field.field_id].value(stored)
                for field, stored in zip(fields, file.partition, strict=True)
            }
            leaves = {leaf.path[-1].id: leaf for leaf in file.leaves if plan[leaf.path[-1].id].mode.type != MetricModeTypes.NONE}
            bounds = {}
            for number, leaf in leaves.items():
                kind, metrics = plan[number].iceberg_type, plan[number].mode
                if leaf.bounds and metrics.type != MetricModeTypes.COUNTS:
                    bounds[number] = StatsAggregator(kind, visit(kind, PrimitiveToPhysicalType()), metrics.length)
                    bounds[number].update_min(leaf.bounds[0])
                    bounds[number].update_max(leaf.bounds[1])
            described = DataFile.from_args(
                content=DataFileContent.DATA,
                file_path=self._spelled + file.url.removeprefix(self.root),
                file_format=FileFormat.PARQUET,
                partition=Record(*(values.get(field.field_id) for field in spec.fields)),
                record_count=file.rows,
                file_size_in_bytes=file.size,
                column_sizes={number: leaf.size for number, leaf in leaves.items()},
                value_counts={number: leaf.values for number, leaf in leaves.items()},
                null_value_counts={number: leaf.nulls for number, leaf in leaves.items()},
                nan_value_counts={},
                lower_bounds={number: both.min_as_bytes() for number, both in bounds.items()},
                upper_bounds={number: high for number, both in bounds.items() if (high := _upper_bound(both)) is not None},
            )
            described.spec_id = spec.spec_id
            yield described

    def _live(self) -> list[_iceberg_manifests.Live]:
        return _iceberg_manifests.live(self._table, _iceberg_manifests.current(self._table, ManifestContent.DATA))

    def _has_earlier_partitions(self) -> bool:
        table, manifests = self._table, _iceberg_manifests.current(self._table, ManifestContent.DATA)
        return bool(_iceberg_manifests.live(table, (one for one in manifests if one.partition_spec_id != table.spec().spec_id)))

    def files(self) -> list[str]:
        return [_url(file.file_path) for _, file in self._live()]

    def imported_files(self) -> Iterable[str]:
        remade = next((_place(one) for one in self._ancestors() if one.summary and one.summary[REMAKES]), [])
        known = {one.snapshot_id: one for one in self._table.snapshots() if _place(one) >= remade}
        # Our own commits import nothing. But one whose parent has expired tells of all that came before.
        oldest = [one for one in known.values() if one.parent_snapshot_id not in known]
        others = [one for one in known.values() if not (one.summary and one.summary[NO_ROLLBACK])]
        return map(_url, _iceberg_manifests.mentioned(self._table, oldest, others))

    def has_deleted_rows(self, urls: Iterable[str]) -> bool:
        table, wanted = self._table, set(urls)
        deletes = _iceberg_manifests.live(table, _iceberg_manifests.current(table, ManifestContent.DELETES))
        data = [one for one in self._live() if _url(one.file.file_path) in wanted] if deletes else []
        return _iceberg_manifests.meets_equality_deletes(table, data, deletes) or bool(
            _iceberg_manifests.deleted_positions(table, self.name, data, deletes)
        )

    def dataset(self, urls: Sequence[str]) -> pyarrow.dataset.Dataset:
        paths, filesystem = [_files.split(url)[1] for url in urls], _files.locate(self.root)[0]
        # With the table's schema, a column that has been renamed since would be read as NULL.
        files = pyarrow.dataset.dataset(paths, None if paths else self._table.schema().as_arrow(), "parquet", filesystem)
        fields = (schema.find_field(number) for schema in self._table.schemas().values() for number in schema.field_ids)
        names = {_stored_name(field.name): field.name for field in fields}
        schema = pa.schema(_renamed(field, names) for field in files.schema)
        if schema == files.schema:
            return files
        columns = zip(files.to_table().columns, schema.types, strict=True)
        rows = pa.table([pa.chunked_array([part.view(t) for part in column.chunks], t) for column, t in columns], schema)
        return Rows(rows, urls)  # A dataset of files cannot rename their columns.


class _TriedOnce:
    """A catalog whose conflicts pyiceberg does not know. It would try again without a look at the txn, and commit that twice."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog

    def __getattr__(self, name: str) -> Any:
        return getattr(self._catalog, name)

    def commit_table(self, *arguments: Any) -> Any:
        try:
            return self._catalog.commit_table(*arguments)
        except CommitFailedException as error:
            raise Conflict from error


def _place(snapshot: Snapshot) -> list[int]:
    """Is greater for a later snapshot. Format 1 has no sequence numbers and clocks differ, so ours state it there."""
    if snapshot.summary and (stated := snapshot.summary[PLACE]):
        return list(json.loads(stated))
    return [snapshot.sequence_number or 0, snapshot.timestamp_ms]


def _url(location: str) -> str:
    """Java spells a local file with one slash."""
    return _urls.url(re.sub(r"^file:(//)?", "", location))


def _upper_bound(statistics: StatsAggregator) -> bytes | None:
    try:
        return statistics.max_as_bytes()
    except UnicodeEncodeError:  # pyiceberg rounds U+D7FF up to half of a surrogate pair.
        return None


def _stored_name(name: str) -> str:
    """pyiceberg's filters take a dot in a file's column for a struct's member, so it is escaped as Iceberg's writers do."""
    return make_compatible_name(name) if "." in name else name


def _renamed(field: pa.Field, names: dict[str, str]) -> pa.Field:
    kind = field.type
    if pa.types.is_struct(kind):
        kind = pa.struct(_renamed(member, names) for member in kind)
    elif pa.types.is_map(kind):
        kind = pa.map_(_renamed(kind.key_field, names), _renamed(kind.item_field, names))
    elif pa.types.is_list(kind):
        kind = pa.list_(_renamed(kind.value_field, names))
    return field.with_name(names.get(field.name, field.name)).with_type(kind)


def _column(field: NestedField) -> Column:
    kind, same = field.field_type, (field.name, _stored_name(field.name), field.field_id)
    if isinstance(kind, StructType):
        return Column(*same, "struct", field.required, [_column(member) for member in kind.fields])
    if isinstance(kind, ListType):
        return Column(*same, "list", field.required, [_column(kind.element_field)])
    if isinstance(kind, MapType):
        return Column(*same, "map", field.required, [_column(kind.key_field), _column(kind.value_field)])
    if isinstance(kind, DecimalType):
        return Column(*same, "decimal", field.required, precision=kind.precision, scale=kind.scale)
    if isinstance(kind, FixedType):
        return Column(*same, "fixed", field.required, length=len(kind))
    return Column(*same, str(kind), field.required)
