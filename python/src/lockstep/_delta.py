"""The live files of a Delta table, at the version that it has loaded."""

import os
from urllib.parse import unquote

import pyarrow as pa
from deltalake import DeltaTable
from deltalake.exceptions import DeltaError

from lockstep import _storage
from lockstep._errors import Refused, unreadable
from lockstep._snapshot import Snapshot, read_files

# Features that only concern the log, or whose use is checked here or against the footers.
KNOWN_READER_FEATURES = {
    "columnMapping",
    "deletionVectors",
    "timestampNtz",
    "typeWidening",
    "v2Checkpoint",
    "vacuumProtocolCheck",
    "variantType",
}
LATEST_READER_VERSION = 3
# deltalake obeys these also where the command does not, and in small letters too.
SERVER_VARIABLES = "AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "ENDPOINT", "ENDPOINT_URL"


def load(url: str) -> DeltaTable:
    """Returns the latest version of the table at a URL."""
    try:
        return DeltaTable(url, storage_options=_options(url) if "://" in url else None)
    except (OSError, DeltaError) as error:
        raise unreadable(f"cannot load the Delta table {url}", error) from error


def _options(url: str) -> dict[str, str] | None:
    """Returns what leads deltalake to the command's server."""
    if server := _storage.endpoint():
        return {"AWS_ENDPOINT_URL": server, "AWS_ENDPOINT_URL_S3": server, "AWS_ALLOW_HTTP": "true"}
    # Only those that are set are replaced, since some make deltalake ignore the credentials file.
    ignored = [name for name in os.environ if name.upper() in SERVER_VARIABLES]
    return dict.fromkeys(ignored, _storage.amazon(url)) if ignored else None


def snapshot(table: DeltaTable) -> Snapshot:
    root = unquote(table.table_uri).rstrip("/")
    name = f"the Delta table {root.removeprefix('file://')}"
    _check_protocol(table, name)
    actions = pa.table(table.get_add_actions())
    if "deletionVectors" in (table.protocol().reader_features or []) and _has_deletion_vectors(actions):
        raise Refused(
            f"{name} has deletion vectors, so its files hold deleted rows: purge them with REORG TABLE ... APPLY (PURGE)"
        )
    paths = [unquote(path) for path in actions["path"].to_pylist()]
    # A shallow clone names the files of another table.
    urls = [path if "://" in path or path.startswith("/") else f"{root}/{path}" for path in paths]
    values = actions["partition"].to_pylist() if table.metadata().partition_columns else [{}] * len(urls)
    return Snapshot(name, pa.schema(table.schema().to_arrow()), read_files(list(zip(urls, values, strict=True))))


def _check_protocol(table: DeltaTable, name: str) -> None:
    protocol = table.protocol()
    unknown = sorted(set(protocol.reader_features or []) - KNOWN_READER_FEATURES)
    if unknown or protocol.min_reader_version > LATEST_READER_VERSION:
        raise Refused(f"{name} needs a reader of version {protocol.min_reader_version} with the features {unknown}")
    if table.metadata().configuration.get("delta.columnMapping.mode", "none") != "none":
        raise Refused(f"{name} uses column mapping, so its files do not have its columns' names: copy it to a table without")


def _has_deletion_vectors(actions: pa.Table) -> bool:
    """An older deltalake does not say which files have one, so any may."""
    return "deletion_vector" not in actions.column_names or actions["deletion_vector"].null_count < len(actions)
