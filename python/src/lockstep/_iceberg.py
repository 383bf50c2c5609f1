"""The live files of an Iceberg table's current snapshot."""

import pyarrow as pa
from pyiceberg.io.pyarrow import _read_deletes, pyarrow_to_schema
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.schema import index_name_by_id
from pyiceberg.table import FileScanTask, Table
from pyiceberg.transforms import IdentityTransform
from pyiceberg.utils.concurrent import ExecutorFactory

from lockstep import _deleted, _urls
from lockstep._errors import Refused, unreadable
from lockstep._snapshot import REWRITE, File, Snapshot, read_files

COMPACT = "compact it with rewrite_data_files"


def snapshot(table: Table) -> Snapshot:
    name = "the Iceberg table " + ".".join(table.name())
    try:
        tasks = list(table.scan().plan_files())
    except (ValueError, NotImplementedError) as error:
        advice = f": {COMPACT}" if "equality deletes" in str(error) else ""
        raise Refused(f"the files of {name} cannot be listed: {error}{advice}") from error
    except OSError as error:
        raise unreadable(f"the files of {name} cannot be listed", error) from error
    for task in tasks:
        if task.file.file_format != FileFormat.PARQUET:
            raise Refused(f"{task.file.file_path} of {name} is not a Parquet file")
    schema = table.schema().as_arrow()
    files = read_files([(_url(task.file), _partition(table, schema, task.file)) for task in tasks])
    result = Snapshot(name, schema, files, _position_deletes(table, name, tasks))
    for file in result.layouts():
        _check_field_ids(table, name, file)
    return result


def _position_deletes(table: Table, name: str, tasks: list[FileScanTask]) -> dict[str, str]:
    """Returns a Snapshot's deleted. A delete file may name files that it does not apply to."""
    applies_to: dict[DataFile, dict[str, DataFile]] = {}
    for task in tasks:
        for deletes in task.delete_files:
            if deletes.content != DataFileContent.POSITION_DELETES:
                raise Refused(f"{name} has equality deletes: {COMPACT}")
            applies_to.setdefault(deletes, {})[task.file.file_path] = task.file

    def read(deletes: DataFile) -> dict[str, pa.ChunkedArray]:
        try:
            return _read_deletes(table.io, deletes)
        except (OSError, ValueError, LookupError) as error:
            raise unreadable(f"cannot read the delete file {deletes.file_path} of {name}", error) from error

    positions: dict[DataFile, list[pa.ChunkedArray]] = {}
    for files, found in zip(applies_to.values(), ExecutorFactory.get_or_create().map(read, applies_to), strict=True):
        for path in found.keys() & files.keys():
            positions.setdefault(files[path], []).append(found[path])
    return {_urls.url(_url(file)): _deleted.at(lists, file.record_count, file.file_path) for file, lists in positions.items()}


def _url(file: DataFile) -> str:
    """Java spells a local file with one slash."""
    return file.file_path.removeprefix("file://").removeprefix("file:")


def _partition(table: Table, schema: pa.Schema, file: DataFile) -> dict[str, object]:
    """Returns the columns that are partitioned by their very values. A file that was added as it was may lack them."""
    names = {column.field_id: column.name for column in table.schema().fields}
    values = {}
    for position, field in enumerate(table.specs()[file.spec_id].fields):
        if isinstance(field.transform, IdentityTransform) and field.source_id in names:
            name, value = names[field.source_id], file.partition[position]
            is_date = pa.types.is_date(schema.field(name).type)
            values[name] = pa.scalar(value, pa.date32()).as_py() if is_date else value
    return values


def _check_field_ids(table: Table, name: str, file: File) -> None:
    """Iceberg finds a column by its number, and the command by its name. Refuses a file in which they disagree."""
    try:
        schema = pyarrow_to_schema(file.schema, table.name_mapping(), format_version=table.format_version)
    except (ValueError, TypeError) as error:
        raise Refused(f"{file.url} does not fit the schema of {name}: {error}") from error
    stored, current = index_name_by_id(schema), index_name_by_id(table.schema())
    for field_id, column in stored.items():
        if field_id not in current:
            raise Refused(f"column {column!r} of {file.url} has been dropped from {name}, and perhaps added again: {REWRITE}")
        if current[field_id] != column:
            raise Refused(
                f"column {column!r} of {file.url} has been renamed to {current[field_id]!r} in {name}, "
                f"or has a name that Iceberg escapes and must be given a plain one: {REWRITE}"
            )
    for field_id, column in current.items():
        if field_id not in stored and table.schema().find_field(field_id).initial_default is not None:
            raise Refused(f"{file.url} lacks the column {column!r}, which has a default value in {name}: {REWRITE}")
