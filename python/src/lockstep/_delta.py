"""The live files of a Delta table, at the version that it has loaded."""

import os
from urllib.parse import unquote

import pyarrow as pa
from deltalake import DeltaTable
from deltalake.exceptions import DeltaError

from lockstep import _deleted, _storage, _urls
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
    paths = [unquote(path) for path in actions["path"].to_pylist()]
    # A shallow clone names the files of another table.
    urls = [path if "://" in path or path.startswith("/") else f"{root}/{path}" for path in paths]
    values = actions["partition"].to_pylist() if table.metadata().partition_columns else [{}] * len(urls)
    files = read_files(list(zip(urls, values, strict=True)))
    deleted = _deletion_vectors(table, name, actions, {file.url for file in files})
    return Snapshot(name, pa.schema(table.schema().to_arrow()), files, deleted)


def _check_protocol(table: DeltaTable, name: str) -> None:
    protocol = table.protocol()
    unknown = sorted(set(protocol.reader_features or []) - KNOWN_READER_FEATURES)
    if unknown or protocol.min_reader_version > LATEST_READER_VERSION:
        raise Refused(f"{name} needs a reader of version {protocol.min_reader_version} with the features {unknown}")
    if table.metadata().configuration.get("delta.columnMapping.mode", "none") != "none":
        raise Refused(f"{name} uses column mapping, so its files do not have its columns' names: copy it to a table without")


def _deletion_vectors(table: DeltaTable, name: str, actions: pa.Table, urls: set[str]) -> dict[str, str]:
    """Returns a Snapshot's deleted."""
    # An older deltalake does not say which files have one, so any may.
    if "deletion_vector" in actions.column_names:
        may_have = actions["deletion_vector"].null_count < len(actions)
    else:
        may_have = "deletionVectors" in (table.protocol().reader_features or [])
    if not may_have:
        return {}
    if not hasattr(table, "deletion_vectors"):
        raise Refused(f"{name} may have deletion vectors, which this version of deltalake cannot give: upgrade it")
    try:
        deleted = {
            _urls.url(unquote(url.as_py())): _deleted.all_but(kept.values)
            for batch in pa.RecordBatchReader.from_stream(table.deletion_vectors())
            for url, kept in zip(batch["filepath"], batch["selection_vector"], strict=True)
        }
    except (OSError, DeltaError, pa.ArrowException) as error:
        raise unreadable(f"cannot read the deletion vectors of {name}", error) from error
    if strays := deleted.keys() - urls:
        raise Refused(f"{name} has a deletion vector for {min(strays)}, which is not how its log names any file")
    return deleted
