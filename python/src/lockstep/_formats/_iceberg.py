"""The live files of an Iceberg table's current snapshot."""

import copy
from collections.abc import Sequence
from datetime import date, datetime, time
from decimal import Decimal
from uuid import UUID

from pyiceberg.exceptions import RESTError
from pyiceberg.manifest import DataFile, FileFormat
from pyiceberg.partitioning import PartitionSpec
from pyiceberg.table import Table
from pyiceberg.table.name_mapping import MappedField
from pyiceberg.transforms import IdentityTransform
from pyiceberg.types import DecimalType, DoubleType, FixedType, IcebergType, ListType, MapType, NestedField, StructType
from pyiceberg.utils.datetime import date_to_days, datetime_to_micros, time_to_micros

from lockstep._errors import Refused, unreadable
from lockstep._formats import _deleted_rows, _iceberg_manifests, _table_list

# Any other, such as geometry, is left to the files.
TYPES = {name: name for name in ("boolean", "float", "double", "string", "binary", "uuid", "date", "time")} | {
    "int": "int32",
    "long": "int64",
    "timestamp": "timestamp_ntz",
    "timestamptz": "timestamp",
    "timestamp_ns": "timestamp_ntz_ns",
    "timestamptz_ns": "timestamp_ns",
}


def lines(table: Table) -> list[str]:
    table = copy.copy(table)  # Another thread may refresh the caller's.
    name = "the Iceberg table " + ".".join(table.name())
    try:
        data, deletes = _iceberg_manifests.to_read(table)
    except (ValueError, NotImplementedError) as error:
        raise Refused(f"the files of {name} cannot be listed: {error}") from error
    except (OSError, RESTError) as error:
        raise unreadable(f"the files of {name} cannot be listed", error) from error
    if _iceberg_manifests.meets_equality_deletes(table, data, deletes):
        raise Refused(f"{name} has equality deletes: compact it with rewrite_data_files")
    for _, file in data:
        if file.file_format != FileFormat.PARQUET:
            raise Refused(f"{file.file_path} of {name} is not a Parquet file")
    schema, specs = table.schema(), table.specs()
    partitions = [_partition(specs[file.spec_id], file) for _, file in data]
    # pyiceberg rounds a manifest's doubles to floats. What is no number refuses a file only if that lacks the column.
    for source in (column.field_id for column in schema.fields if isinstance(column.field_type, DoubleType)):
        for values in partitions:
            if values.get(source) is not None:
                values[source] = f"~{values[source]}"
    mapping = table.name_mapping()
    columns = [_field(column, mapping.root if mapping else [], set().union(*partitions)) for column in schema.fields]
    names = {column.field_id: column.name for column in schema.fields}
    files = (
        (_table_list.url(file.file_path), {names[source]: value for source, value in values.items() if source in names})
        for (_, file), values in zip(data, partitions, strict=True)
    )
    deleted = {
        _table_list.url(file.file_path): _deleted_rows.at(positions, file.record_count, file.file_path)
        for file, positions in _iceberg_manifests.deleted_positions(table, name, data, deletes).items()
    }
    return _table_list.lines(columns, files, deleted)


def _field(
    field: NestedField, mapping: Sequence[MappedField], partitions: set[int], is_member: bool = False
) -> _table_list.Field:
    """Mapping has the names of the field and its siblings in files without field ids."""
    t, own = field.field_type, next((mapped for mapped in mapping if mapped.field_id == field.field_id), None)
    declared: _table_list.Field = {"name": field.name, "id": field.field_id, "required": field.required}
    declared["type"], parts = _type(t)
    if parts:
        declared["fields"] = [_field(part, [] if own is None else own.fields, partitions, is_member=True) for part in parts]
    if own is not None:
        declared["stored"] = own.names
    # The command cannot give a member its partition's value. With a default it refuses a file that lacks the member.
    if field.initial_default is not None or is_member and field.field_id in partitions:
        declared["default"] = _table_list.spell(_default(field))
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
