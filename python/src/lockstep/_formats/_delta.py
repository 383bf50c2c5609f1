"""The live files of a Delta table, at the version that it has loaded.

pyarrow is imported only where it is needed. With pandas, which it brings in, that takes longer than listing 50,000 files.
"""

import itertools
import json
import os
import re
from typing import Any
from urllib.parse import unquote

from arro3.core import ChunkedArray, DataType, Table, struct_field
from deltalake import DeltaTable
from deltalake.exceptions import DeltaError

from lockstep._errors import Refused, raise_if_outage, unreadable
from lockstep._formats import _libraries, _table_list
from lockstep._store import _aws_settings, _buckets, _credentials, _urls

# Features that only concern the log, or whose use is checked here or against the footers.
KNOWN_READER_FEATURES = {
    "columnMapping",
    "deletionVectors",
    "timestampNtz",
    "typeWidening",
    "typeWidening-preview",
    "v2Checkpoint",
    "vacuumProtocolCheck",
    "variantType",
    "variantType-preview",
}
LATEST_READER_VERSION = 3
# Any other, such as variant, is left to the files.
TYPES = {"byte": "int8", "short": "int16", "integer": "int32", "long": "int64"} | {
    name: name for name in ("boolean", "float", "double", "string", "binary", "date", "timestamp", "timestamp_ntz")
}
ABSOLUTE = re.compile(r"(\w+:)?/")
# deltalake obeys these also where the command does not, and in small letters too.
SERVER_VARIABLES = "AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "ENDPOINT", "ENDPOINT_URL"
# Spark spells an instant in its session's zone, and does not say which. deltalake has meant UTC by six decimals.
IN_AN_UNKNOWN_ZONE = re.compile(r"\d+-\d\d-\d\d[ T]\d\d:\d\d:\d\d(\.\d{1,5})?")
ZONE_OPTION = "lockstep.partition_zone"


@_credentials.as_the_commands()
def load(url: str) -> DeltaTable:
    """Returns the latest version of the table at a URL."""
    try:
        return DeltaTable(url, storage_options=_options(url) if "://" in url else None)
    except (OSError, DeltaError) as error:
        raise unreadable(f"cannot load the Delta table {url}", error) from error


@_credentials.as_the_commands()
def exists(url: str) -> bool:
    """Reports whether a table is known to be at a URL on S3. Raises Failed in an outage."""
    from lockstep._store import _files

    try:
        _files.region(_files.split(url)[0])
        return DeltaTable.is_deltatable(url, _options(url))
    except (OSError, DeltaError) as error:
        raise_if_outage(f"cannot look for the Delta table {url}", error)
        return False


def _options(url: str) -> dict[str, str] | None:
    """Returns what has deltalake ask a bucket as the command does."""
    from lockstep._store import _files

    bucket, options = _files.split(url)[0], _server_options(url)
    if region := _files.known_region(bucket):
        options["AWS_REGION"] = region
    if _buckets.is_unsigned(bucket):
        options["AWS_SKIP_SIGNATURE"] = "true"
    if _buckets.is_paid_for(bucket):
        options["AWS_REQUEST_PAYER"] = "true"
    return options or None


def _server_options(url: str) -> dict[str, str]:
    """Returns what leads deltalake to the command's server."""
    from lockstep._store import _files

    if server := _aws_settings.endpoint():  # Once it is told of one, it reads AWS's files only if it is forced to.
        keys = _aws_settings.stored_keys()
        if not (keys or os.environ.get("AWS_ACCESS_KEY_ID") or _buckets.is_unsigned(_files.split(url)[0])):
            keys = {"AWS_FORCE_CREDENTIAL_LOAD": "true"}
        return {"AWS_ENDPOINT_URL": server, "AWS_ENDPOINT_URL_S3": server, "AWS_ALLOW_HTTP": "true"} | keys
    # Only those that are set are replaced, since some make deltalake ignore the credentials file.
    ignored = [name for name in os.environ if name.upper() in SERVER_VARIABLES]
    return dict.fromkeys(ignored, _files.amazon(url)) if ignored else {}


def lines(table: DeltaTable) -> list[str]:
    """Another thread may update the object meanwhile, and then its first version is loaded again."""
    version = table.version()
    try:
        listed = _lines(table)
        if table.version() == version:
            return listed
    except Exception:  # The parts of two versions need not fit each other.
        if table.version() == version:
            raise
    return _lines(reload(table, version))


@_credentials.as_the_commands()
def reload(table: DeltaTable, version: int | None = None) -> DeltaTable:
    """Returns another object for a table, by default at its latest version."""
    try:
        return DeltaTable(table.table_uri, version, table._storage_options)
    except (OSError, DeltaError) as error:
        raise unreadable(f"cannot load the Delta table {table.table_uri}", error) from error


def _lines(table: DeltaTable) -> list[str]:
    root = _urls.url(unquote(table.table_uri))
    name = f"the Delta table {root}"
    _check_protocol(table, name)
    check_zones(table, name)
    metadata = table.metadata()
    mapping = metadata.configuration.get("delta.columnMapping.mode", "none").lower()
    columns = [_field(field, mapping) for field in json.loads(table.schema().to_json())["fields"]]
    for column in columns:
        if column["name"] in metadata.partition_columns:
            column |= {"id": None, "stored": []}  # The log's value counts, whatever a file holds.
    try:
        actions = Table.from_arrow(table.get_add_actions())
    except (OSError, DeltaError) as error:
        raise unreadable(f"the files of {name} cannot be listed", error) from error
    urls = [file_url(root, path) for path in actions["path"].to_pylist()]
    if urls and metadata.partition_columns:
        _libraries.require("deltalake", "1.2.0", "reading a Delta table with partitions")
    values = {column: _partition_values(actions["partition"], column) for column in metadata.partition_columns if urls}
    files = ((url, {column: of_all[i] for column, of_all in values.items()}) for i, url in enumerate(urls))
    return _table_list.lines(columns, files, deletion_vectors(table, name, actions, set(urls)))


def check_zones(table: DeltaTable, name: str) -> None:
    """Refuses timestamp partitions that may be in another zone than UTC."""
    by = table.metadata().partition_columns
    instants = [one for one in json.loads(table.schema().to_json())["fields"] if one["name"] in by and one["type"] == "timestamp"]
    if not instants or (table._storage_options or {}).get(ZONE_OPTION) == "UTC":
        return
    for partition, field in itertools.product(table.partitions(), instants):
        text = partition.get(field["name"]) or partition.get(field["metadata"].get("delta.columnMapping.physicalName")) or ""
        if IN_AN_UNKNOWN_ZONE.fullmatch(text):
            raise Refused(
                f"{name} has the partition {field['name']}={text}, and its log does not say in which time zone. If that was "
                f'UTC, give DeltaTable(url, storage_options={{"{ZONE_OPTION}": "UTC"}}). Otherwise have Spark write it again, '
                "with spark.databricks.delta.write.utcTimestampPartitionValues set to true"
            )


def file_url(root: str, logged: str) -> str:
    path = unquote(logged)
    # A shallow clone names the files of another table.
    return _table_list.url(path) if ABSOLUTE.match(path) else f"{root}/{path}"


def _field(field: dict[str, Any], mapping: str) -> _table_list.Field:
    declared, metadata = {"name": field["name"], **_type(field["type"], field["nullable"], mapping)}, field["metadata"]
    if mapping != "none":
        declared["stored"] = [metadata.get("delta.columnMapping.physicalName", field["name"])]
    if mapping == "id":
        declared["id"] = metadata.get("delta.columnMapping.id")
    return declared


def _type(t: str | dict[str, Any], nullable: bool, mapping: str) -> _table_list.Field:
    if isinstance(t, str):
        if t.startswith("interval "):  # It counts months, or microseconds.
            t = "integer" if t.endswith(("year", "month")) else "long"
        return {"type": t.replace(" ", "") if t.startswith("decimal") else TYPES.get(t, ""), "required": not nullable}
    if t["type"] == "struct":
        fields = [_field(field, mapping) for field in t["fields"]]
    elif t["type"] == "array":
        fields = [_type(t["elementType"], t["containsNull"], mapping)]
    else:
        fields = [_type(t["keyType"], False, mapping), _type(t["valueType"], t["valueContainsNull"], mapping)]
    return {"type": t["type"].replace("array", "list"), "required": not nullable, "fields": fields}


def _partition_values(partitions: ChunkedArray, column: str) -> list[object]:
    """Gives dates and timestamps as their integers."""
    values = struct_field(partitions.combine_chunks(), [field.name for field in partitions.type.fields].index(column))
    return list((values.cast(DataType.int64()) if DataType.is_temporal(values.type) else values).to_pylist())


def _check_protocol(table: DeltaTable, name: str) -> None:
    protocol = table.protocol()
    unknown = sorted(set(protocol.reader_features or []) - KNOWN_READER_FEATURES)
    if unknown or protocol.min_reader_version > LATEST_READER_VERSION:
        raise Refused(f"{name} needs a reader of version {protocol.min_reader_version} with the features {unknown}")


def deletion_vectors(table: DeltaTable, name: str, actions: Table, urls: set[str]) -> dict[str, str]:
    """Returns the deleted rows by URL."""
    # An older deltalake does not say which files have one, so any may.
    if "deletion_vector" in actions.column_names:
        may_have = actions["deletion_vector"].null_count < len(actions)
    else:
        may_have = "deletionVectors" in (table.protocol().reader_features or [])
    if not may_have:
        return {}
    if not hasattr(table, "deletion_vectors"):
        raise Refused(f"{name} may have deletion vectors, which this version of deltalake cannot give: upgrade it")
    import pyarrow as pa

    from lockstep._formats import _deleted_rows

    try:
        deleted = {
            _urls.url(unquote(url.as_py())): _deleted_rows.all_but(kept.values)
            for batch in pa.RecordBatchReader.from_stream(table.deletion_vectors())
            for url, kept in zip(batch["filepath"], batch["selection_vector"], strict=True)
        }
    except (OSError, DeltaError, pa.ArrowException) as error:
        raise unreadable(f"cannot read the deletion vectors of {name}", error) from error
    if strays := deleted.keys() - urls:
        raise Refused(f"{name} has a deletion vector for {min(strays)}, which is not how its log names any file")
    return deleted
