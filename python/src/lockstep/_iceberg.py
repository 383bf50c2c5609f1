"""The live files of an Iceberg table's current snapshot."""

import copy
import zlib
from collections.abc import Sequence
from datetime import date, datetime, time
from decimal import Decimal
from functools import partial
from uuid import UUID

import pyarrow as pa
from pyiceberg.exceptions import RESTError
from pyiceberg.io.pyarrow import _read_deletes
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat, ManifestContent
from pyiceberg.partitioning import PartitionSpec
from pyiceberg.table import FileScanTask, Table
from pyiceberg.table.name_mapping import MappedField
from pyiceberg.table.puffin import PuffinFile
from pyiceberg.transforms import IdentityTransform
from pyiceberg.typedef import Record
from pyiceberg.types import DecimalType, DoubleType, FixedType, IcebergType, ListType, MapType, NestedField, StructType
from pyiceberg.utils.concurrent import ExecutorFactory
from pyiceberg.utils.datetime import date_to_days, datetime_to_micros, time_to_micros

from lockstep import _deleted, _releases, _schema
from lockstep._errors import Refused, unreadable

# Any other, such as geometry, is left to the files.
TYPES = {name: name for name in ("boolean", "float", "double", "string", "binary", "uuid", "date", "time")} | {
    "int": "int32",
    "long": "int64",
    "timestamp": "timestamp_ntz",
    "timestamptz": "timestamp",
    "timestamp_ns": "timestamp_ntz_ns",
    "timestamptz_ns": "timestamp_ns",
}
COMPACT = "compact it with rewrite_data_files"


def lines(table: Table) -> list[str]:
    table = copy.copy(table)  # Another thread may refresh the caller's.
    name = "the Iceberg table " + ".".join(table.name())
    try:
        tasks = _tasks(table)
    except (ValueError, NotImplementedError) as error:
        advice = f": {COMPACT}" if "equality deletes" in str(error) else ""
        raise Refused(f"the files of {name} cannot be listed: {error}{advice}") from error
    except (OSError, RESTError) as error:
        raise unreadable(f"the files of {name} cannot be listed", error) from error
    for task in tasks:
        if task.file.file_format != FileFormat.PARQUET:
            raise Refused(f"{task.file.file_path} of {name} is not a Parquet file")
    schema, specs = table.schema(), table.specs()
    partitions = [_partition(specs[task.file.spec_id], task.file) for task in tasks]
    # pyiceberg rounds a manifest's doubles to floats. What is no number refuses a file only if that lacks the column.
    for source in (column.field_id for column in schema.fields if isinstance(column.field_type, DoubleType)):
        for values in partitions:
            if values.get(source) is not None:
                values[source] = f"~{values[source]}"
    mapping = table.name_mapping()
    columns = [_field(column, mapping.root if mapping else [], set().union(*partitions)) for column in schema.fields]
    names = {column.field_id: column.name for column in schema.fields}
    files = (
        (_schema.url(task.file.file_path), {names[source]: value for source, value in values.items() if source in names})
        for task, values in zip(tasks, partitions, strict=True)
    )
    return _schema.lines(columns, files, _position_deletes(table, name, tasks))


def _tasks(table: Table) -> list[FileScanTask]:
    """pyiceberg finds a file's deletes by its partition, and so none if that is NaN. Then they are found by its spelling."""
    if (snapshot := table.current_snapshot()) is None:
        return []
    tasks = list(table.scan(snapshot_id=snapshot.snapshot_id).plan_files())  # A catalog that plans would take its newest.
    if not any("nan" in _spelled(task.file) for task in tasks):
        return tasks
    if all(manifest.content == ManifestContent.DATA for manifest in snapshot.manifests(table.io)):
        return tasks
    _releases.require("pyiceberg", "0.12.0", "applying deletes in a partition that is NaN")
    from pyiceberg.table.delete_file_index import DeleteFileIndex

    index, data = DeleteFileIndex(), []
    for manifest in snapshot.manifests(table.io):
        for entry in manifest.fetch_manifest_entry(table.io):
            if entry.data_file.content == DataFileContent.DATA:
                data.append((entry.sequence_number or 0, entry.data_file))
            else:
                index.add_delete_file(entry, Record(*_spelled(entry.data_file)))
    return [FileScanTask(file, index.for_data_file(number, file, Record(*_spelled(file)))) for number, file in data]


def _spelled(file: DataFile) -> list[str]:
    return [repr(file.partition[i]) for i in range(len(file.partition))]


def _field(field: NestedField, mapping: Sequence[MappedField], partitions: set[int], is_member: bool = False) -> _schema.Field:
    """Mapping has the names of the field and its siblings in files without field ids."""
    t, own = field.field_type, next((mapped for mapped in mapping if mapped.field_id == field.field_id), None)
    declared: _schema.Field = {"name": field.name, "id": field.field_id, "required": field.required}
    declared["type"], parts = _type(t)
    if parts:
        declared["fields"] = [_field(part, [] if own is None else own.fields, partitions, is_member=True) for part in parts]
    if own is not None:
        declared["stored"] = own.names
    # The command cannot give a member its partition's value. With a default it refuses a file that lacks the member.
    if field.initial_default is not None or is_member and field.field_id in partitions:
        declared["default"] = _schema.spell(_default(field))
    return declared


def _default(field: NestedField) -> object:
    if isinstance(field.field_type, DecimalType) and field.initial_default is not None:  # It may lack its last zeros.
        return Decimal(f"{field.initial_default:.{field.field_type.scale}f}")
    return _stored(field.initial_default)


def _type(t: IcebergType) -> tuple[str, Sequence[NestedField]]:
    if isinstance(t, StructType):
        return "struct", t.fields
    if isinstance(t, ListType):
        return "list", [t.element_field]
    if isinstance(t, MapType):
        return "map", [t.key_field, t.value_field]
    if isinstance(t, DecimalType):
        return f"decimal({t.precision},{t.scale})", []
    return f"fixed({len(t)})" if isinstance(t, FixedType) else TYPES.get(str(t), ""), []


def _partition(spec: PartitionSpec, file: DataFile) -> dict[int, object]:
    """Returns the fields that are partitioned by their very values, by id. A file that was added as it was may lack them."""
    fields = enumerate(spec.fields)
    return {field.source_id: _stored(file.partition[i]) for i, field in fields if isinstance(field.transform, IdentityTransform)}


def _stored(value: object) -> object:
    if isinstance(value, datetime):
        return datetime_to_micros(value)
    if isinstance(value, date):
        return date_to_days(value)
    if isinstance(value, time):
        return time_to_micros(value)
    return value.bytes if isinstance(value, UUID) else value


def _check_vectors(puffin: bytes) -> None:
    """pyiceberg passes over their checksums."""
    for blob in PuffinFile(puffin).footer.blobs:
        data = puffin[blob.offset : blob.offset + blob.length]
        if blob.compression_codec is None and zlib.crc32(data[4:-4]) != int.from_bytes(data[-4:], "big"):
            raise ValueError("a deletion vector does not match its checksum")


def _position_deletes(table: Table, name: str, tasks: list[FileScanTask]) -> dict[str, str]:
    """Returns the deleted rows by URL. A delete file may name files that it does not apply to."""
    applies_to: dict[DataFile, dict[str, DataFile]] = {}
    for task in tasks:
        for deletes in task.delete_files:
            if deletes.content != DataFileContent.POSITION_DELETES:
                raise Refused(f"{name} has equality deletes: {COMPACT}")
            applies_to.setdefault(deletes, {})[task.file.file_path] = task.file
    read = partial(_positions, table, name)
    positions: dict[DataFile, list[pa.ChunkedArray]] = {}
    for files, found in zip(applies_to.values(), ExecutorFactory.get_or_create().map(read, applies_to), strict=True):
        for path in found.keys() & files.keys():
            positions.setdefault(files[path], []).append(found[path])
    return {
        _schema.url(file.file_path): _deleted.at(lists, file.record_count, file.file_path) for file, lists in positions.items()
    }


def _positions(table: Table, name: str, deletes: DataFile) -> dict[str, pa.ChunkedArray]:
    try:
        if deletes.file_format == FileFormat.PUFFIN:
            with table.io.new_input(deletes.file_path).open() as file:
                _check_vectors(file.read())
        return _read_deletes(table.io, deletes)
    except (OSError, ValueError, LookupError) as error:
        raise unreadable(f"cannot read the delete file {deletes.file_path} of {name}", error) from error


def has_deleted_rows(table: Table, name: str, urls: set[str]) -> bool:
    """Is `Target.has_deleted_rows`. It makes no scan, since an equality delete anywhere in the table would fail that."""
    manifests = snapshot.manifests(table.io) if (snapshot := table.current_snapshot()) else []
    if all(manifest.content == ManifestContent.DATA for manifest in manifests):
        return False
    entries = [(one.sequence_number or 0, one.data_file) for each in manifests for one in each.fetch_manifest_entry(table.io)]
    # By partition, with all of them under the empty one, since deletes that have no partition are for the whole table.
    wanted: dict[tuple[str, ...], dict[str, int]] = {}
    for number, file in sorted(entries, key=lambda entry: entry[0]):
        if _schema.url(file.file_path) in urls:
            for partition in (), tuple(_spelled(file)):
                wanted.setdefault(partition, {})[file.file_path] = number
    for number, deletes in entries:
        files = wanted.get(() if table.specs()[deletes.spec_id].is_unpartitioned() else tuple(_spelled(deletes)))
        if not files or number < next(iter(files.values())):  # It is older than the oldest.
            continue
        if deletes.content == DataFileContent.EQUALITY_DELETES and any(added < number for added in files.values()):
            return True
        if deletes.content == DataFileContent.POSITION_DELETES:
            found = _positions(table, name, deletes)
            if any(len(found[path]) and files[path] <= number for path in found.keys() & files.keys()):
                return True
    return False
