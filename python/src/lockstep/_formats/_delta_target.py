"""A Delta table as the target of a commit."""

import json
import math
import operator
import os
import re
import time
from bisect import bisect_left
from collections.abc import Iterable, Sequence
from dataclasses import replace
from datetime import UTC, date, datetime, timedelta
from itertools import takewhile
from typing import Any
from urllib.parse import quote, unquote

import pyarrow as pa
import pyarrow.dataset
from deltalake import CommitProperties, DeltaTable, Transaction
from deltalake.exceptions import CommitFailedError, DeltaError
from deltalake.fs import DeltaStorageHandler
from deltalake.transaction import AddAction, RemoveAction

from lockstep._errors import Error, Refused
from lockstep._formats import _deleted_rows, _delta, _libraries
from lockstep._formats._output_files import Column, Leaf, Written
from lockstep._formats._target import REMAKES, REWRITES, Call, Conflict, Mode, Partition, Shape
from lockstep._store import _credentials, _files, _urls
from lockstep._store._urls import canonical

# Features that ask nothing of a writer of whole files, or whose use is checked here.
KNOWN_WRITER_FEATURES = {
    "appendOnly",
    "changeDataFeed",
    "checkConstraints",
    "columnMapping",
    "deletionVectors",
    "domainMetadata",
    "generatedColumns",
    "invariants",
    "timestampNtz",
    "v2Checkpoint",
    "vacuumProtocolCheck",
    "variantType",
}
WITH_IDENTITIES = 6  # the one writer version that implies another feature
# What a column's metadata may demand of its values, by how the key begins. The workers do not speak Spark's SQL.
RULES = {
    "delta.invariants": "an invariant",
    "delta.generationExpression": "a generated value",
    "delta.identity.": "a generated identity",
    "__CHAR_VARCHAR_TYPE_STRING": "a limit on its length",
}
TYPES = {"integer": "int", "timestamp": "timestamptz", "timestamp_ntz": "timestamp"}
# deltalake may try an append again at once. It does not after a commit that has the same txn, or changes the schema.
APPEND_RETRIES = 15
INDEXED_COLUMNS = 32
LONGEST_BOUND = 64
# Readers take the log's numbers for doubles.
EXACT_DIGITS = 15
INSTANT = re.compile(r"\d{4}-\d\d-\d\d[ T]\d\d:\d\d:\d\d(\.\d+)?(?P<zone>Z|[+-]\d\d:\d\d)?")
EPOCH = datetime(1970, 1, 1)
# A txn's record is dated the year 9999, so that no retention drops it. Spark would drop one without a date at once.
NEVER_EXPIRES = 253_370_764_800_000
# A commit's note of two versions between which the log has no RESTORE.
NO_ROLLBACK = "lockstep.no-rollback"
# A commit looks so far back for the last note. Each step is a request, and a streaming writer makes thousands a day.
COMMITS_TO_A_NOTE = 1000
# Operations that are known to copy no row of the table from one file to another.
KEEP_ROWS_IN_PLACE = {"RESTORE", "SET TBLPROPERTIES", "STREAMING UPDATE", "TRUNCATE", "VACUUM END", "VACUUM START"}
# Operations that copy rows as they are.
KEEP_VALUES = {"DELETE", "OPTIMIZE"}


class DeltaTarget:
    errors: tuple[type[Exception], ...] = (OSError, DeltaError, pa.ArrowException)

    def __init__(self, table: DeltaTable) -> None:
        self.root = _root(table)
        self.name = f"the Delta table {self.root}"
        self.identity = str(table.metadata().id)
        self.callers = self._table = table
        self.loaded, self._loaded_fields = table.version(), self._fields()

    @_credentials.as_the_commands()
    def refresh(self) -> None:
        if self._table is self.callers:  # That may be an input too, at the version that it has.
            self._table = DeltaTable(self.callers.table_uri, storage_options=self.callers._storage_options)
        else:
            self._table.update_incremental()

    def show(self) -> int:
        self.callers.update_incremental()
        return self.callers.version()

    def version(self) -> int:
        return self._table.version()

    def version_read(self, table: object) -> int | None:
        if isinstance(table, DeltaTable):
            is_here = canonical(table.table_uri).rstrip("/") == canonical(self._table.table_uri).rstrip("/")
            if table.metadata().id == self._table.metadata().id:
                return table.version() if is_here or self._shares_the_log(table) else None
            # A directory has one log, so another table in it has been replaced by this one.
            return -1 if is_here else None
        is_ours = isinstance(table, str | os.PathLike) and canonical(os.fspath(table)) == canonical(self.root)
        return self.version() if is_ours else None

    def _shares_the_log(self, table: DeltaTable) -> bool:
        """A copy has the table's id, as another mount of it does. But only the mount keeps up with the table's commits."""
        return self.version() <= _delta.reload(table).version() <= _delta.reload(self._table).version()

    def log(self) -> str:
        return f"{self.root}/_delta_log"

    def rows_of(self, txn: str) -> int | None:
        return self._table.transaction_version(_application(txn))

    def drops_old_records(self) -> bool:
        return "delta.setTransactionRetentionDuration" in self._table.metadata().configuration

    def still_holds(self, txn: str) -> bool:
        def is_recorded(version: int) -> bool:
            return (table := self._at(version)) is not None and table.transaction_version(_application(txn)) is not None

        if self._last_rollback() <= (self._table.transaction_version(_place(txn)) or 0):
            return True
        # The table has the rows of this version, and of later writes.
        source = self.version()
        first = bisect_left(range(source), True, key=is_recorded)
        if first and self._at(first - 1) is None:  # The txn's own commit may lie in the part of the log that is cleared.
            return False
        for commit in self._table.history(source - first + 1):
            if commit.get("operation") == "RESTORE" and first <= commit["version"] <= source:
                source = self._restored_by(commit, first)
        return source >= first

    def _last_rollback(self, commits_to_read: int | None = None) -> int:
        """Returns a version after which the log is known to have no RESTORE."""
        version, note = self.version(), None
        for commit in self._table.history(commits_to_read):
            if commit["version"] != version or commit.get("operation", "RESTORE") == "RESTORE":  # or does not say what it is
                break
            version, note = version - 1, note or commit.get(NO_ROLLBACK)
            if note:  # It ends at the version that its writer had read, and other commits may have come before its own.
                after, until = json.loads(note)
                if version <= until:
                    return min(version, int(after))
        return version

    def _restored_by(self, restore: dict[str, Any], first: int) -> int:
        """Returns the version that a RESTORE led to, or one before `first` if it may have led there."""
        if (named := str(restore.get("operationParameters", {}).get("version"))).isdigit():
            return int(named)
        # It names a time in an unknown zone, so its files must show where it led.
        restored, alike = self._files_at(restore["version"]), []
        for version in reversed(range(restore["version"])):
            if (files := self._files_at(version)) is None or files == restored and version < first:
                return -1
            if files == restored:
                alike.append(version)
        return max(alike, default=-1)

    def _at(self, version: int) -> DeltaTable | None:
        """Returns None for a version that has been cleared from the log."""
        try:
            return _delta.reload(self._table, version)
        except Refused:
            return None

    def _files_at(self, version: int) -> list[str] | None:
        return None if (table := self._at(version)) is None else sorted(map(self._url, _paths(table)))

    def last_call(self, job: str) -> int | None:
        return self._table.transaction_version(_call(job))

    def version_before(self, job: str) -> int | None:
        first = self._table.transaction_version(_call_place(job))
        return first - 1 if first else None

    def may_have_moved_rows(self, job: str, prefix: str) -> bool:
        def count_at(version: int) -> int:
            return sum(url.startswith(prefix) for url in self._files_at(version) or [])

        first, since = self._since(job)
        for commit in takewhile(lambda commit: commit.get("operation") != "RESTORE", since):
            parameters = commit.get("operationParameters", {})
            if parameters.get("mode") == "Overwrite" and not parameters.get("predicate") and not _may_copy_rows(commit):
                return False
        if len(since) <= self.version() - first or self._at(first) is None:
            return True
        return any(count_at(one["version"]) < count_at(one["version"] - 1) for one in since if _may_copy_rows(one))

    def may_have_changed_values(self, job: str) -> bool:
        return any(_may_copy_rows(commit) and commit.get("operation") not in KEEP_VALUES for commit in self._since(job)[1])

    def _since(self, job: str) -> tuple[int, list[dict[str, Any]]]:
        """Returns the version on which a job's last call built, and what the history has from there on."""
        first = self._table.transaction_version(_call_place(job)) or 0
        return first, list(self._table.history(self.version() - first + 1))

    def follows(self, before: int) -> bool:
        return self.version() == before + 1

    def has_loaded_columns(self) -> bool:
        fields = self._fields()
        return str(self._table.metadata().id) == self.identity and all(field in fields for field in self._loaded_fields)

    def rows_at(self, version: int, beside: Sequence[Written] | None) -> dict[str, object] | None:
        if (table := self._table if version == self.version() else self._at(version)) is None:
            return None
        is_alike = table.metadata().partition_columns == self._table.metadata().partition_columns
        by = self._partition_columns("append") if is_alike and beside is not None else []
        partitions = {_partition(file, by) for file in beside or []} if by else {()}
        # An older deltalake does not say which files have a deletion vector, so any commit may have made one.
        unknown = version if "deletionVectors" in (table.protocol().reader_features or []) else None
        live = DeltaTarget(table)._partitioned(by) if beside is None or beside else []
        return {self._url(file["path"]): file.get("deletion_vector", unknown) for file, values in live if values in partitions}

    def _fields(self) -> list[dict[str, Any]]:
        return list(json.loads(self._table.schema().to_json())["fields"])

    def undo(self, before: int) -> bool:
        if not self.follows(before):
            return False
        self._table.restore(before, commit_properties=CommitProperties(max_commit_retries=0))
        return True

    def shape(self, mode: Mode) -> Shape:
        metadata = self._table.metadata()
        settings, partitions = metadata.configuration, metadata.partition_columns
        protocol = self._table.protocol()
        features = ["identityColumns"] if protocol.min_writer_version == WITH_IDENTITIES else protocol.writer_features
        if unknown := sorted(set(features or []) - KNOWN_WRITER_FEATURES):
            raise Refused(f"{self.name} needs a writer with the features {unknown}")
        if constraints := sorted(key for key in settings if key.lower().startswith("delta.constraints.")):
            raise Refused(f"{self.name} has constraints that the workers cannot check: {constraints}")
        if mode != "append" and settings.get("delta.appendOnly", "").lower() == "true":
            raise Refused(f"{self.name} may only be appended to")
        if mode == "overwrite":
            self._check_removable(_paths(self._table))
        elif mode == "replace-partitions":
            _delta.check_zones(self._table, self.name)
        is_mapped = self._is_mapped()
        columns = [self._member(field, is_mapped) for field in self._fields()]
        return Shape([replace(c, omitted=c.name in partitions) for c in columns], [Partition(name) for name in partitions])

    def _is_mapped(self) -> bool:
        return self._table.metadata().configuration.get("delta.columnMapping.mode", "none").lower() != "none"

    def _member(self, field: dict[str, Any], is_mapped: bool) -> Column:
        name, metadata = field["name"], field["metadata"]
        for start, rule in RULES.items():
            if any(key.startswith(start) for key in metadata):
                raise Refused(f"column {name!r} of {self.name} has {rule}, which the workers cannot honour")
        column = self._column(name, field["type"], field["nullable"], is_mapped)
        if is_mapped:
            return replace(column, stored=metadata["delta.columnMapping.physicalName"], id=metadata["delta.columnMapping.id"])
        return column

    def _column(self, name: str, kind: Any, nullable: bool, is_mapped: bool) -> Column:
        if isinstance(kind, str):
            if digits := re.fullmatch(r"decimal\((\d+), *(\d+)\)", kind):
                return Column(name, name, 0, "decimal", not nullable, precision=int(digits[1]), scale=int(digits[2]))
            return Column(name, name, 0, TYPES.get(kind, kind), not nullable)
        if kind["type"] == "struct":
            return Column(name, name, 0, "struct", not nullable, [self._member(field, is_mapped) for field in kind["fields"]])
        if kind["type"] == "array":
            form, parts = "list", [("element", kind["elementType"], kind["containsNull"])]
        else:
            form, parts = "map", [("key", kind["keyType"], False), ("value", kind["valueType"], kind["valueContainsNull"])]
        return Column(name, name, 0, form, not nullable, [self._column(*part, is_mapped) for part in parts])

    def commit(self, files: Sequence[Written], mode: Mode, txn: str | Call, notes: dict[str, str]) -> None:
        table, now = self._table, int(time.time() * 1000)
        metadata, version = table.metadata(), table.version()
        by = self._partition_columns(mode)
        indexed = int(metadata.configuration.get("delta.dataSkippingNumIndexedCols", INDEXED_COLUMNS))
        kept = self._without_a_zone(files, by) if REWRITES in notes else {}
        added = []
        for file in files:
            values = {c.stored: kept.get((c.name, value), value) for c, value in zip(by, _partition(file, by), strict=True)}
            statistics = _statistics(file.rows, file.leaves if indexed < 0 else file.leaves[:indexed])
            added.append(AddAction(file.url.removeprefix(self.root + "/"), file.size, values, now, True, statistics))
        # Only a text that is too long to be coded leaves such a character in a name. deltalake would give readers another key.
        if "://" in self.root and any(quote(action.path, safe="/=%") != action.path for action in added):
            raise Refused(f"a partition of {self.name} would have a text that is too long for Polars to find it: shorten it")
        with _credentials.as_the_commands():
            store = DeltaStorageHandler(table.table_uri, table._storage_options)
            if added and not any(store.get_file_info([action.path])[0].is_file for action in added):
                raise Refused(f"the storage_options of {self.name} lead to another store than the workers have written to")
        how, filters, removed = self._replacing(files, by, now) if mode == "replace-partitions" else (mode, None, [])
        # deltalake may take its own commit for another writer's if the answer is lost. A record makes that a conflict.
        if isinstance(txn, Call):
            records = {_call(txn.job): txn.number, _call_place(txn.job): version + 1}
        else:  # A txn is an application of its own, since nights come in any order. That leaves its version free for the rows.
            records = {_application(txn): sum(file.rows for file in files), _place(txn): version + 1}
        recorded = [Transaction(application, number, NEVER_EXPIRES) for application, number in records.items()]
        properties = CommitProperties(max_commit_retries=APPEND_RETRIES if mode == "append" else 0, app_transactions=recorded)
        properties.custom_metadata = {NO_ROLLBACK: json.dumps([self._last_rollback(COMMITS_TO_A_NOTE), version]), **notes}
        try:
            table.create_write_transaction(
                [*added, *removed], how, table.schema(), metadata.partition_columns, filters, commit_properties=properties
            )
        except CommitFailedError as error:
            self.refresh()
            if self.version() == version:
                raise
            raise Conflict from error

    def _without_a_zone(self, files: Sequence[Written], by: Sequence[Column]) -> dict[tuple[str, str | None], str]:
        """Returns such instants as the log spells them, by column and our spelling. Spark reads them in its own zone.

        Raises if one of the files is for an instant that the log also has with a zone: its rows may be of either.
        """
        instants = [column for column in by if column.type == "timestamptz"]
        zoneless: dict[tuple[str, str | None], str] = {}
        zoned: dict[tuple[str, str | None], str] = {}
        for partition in self._table.partitions() if instants else []:
            for column in instants:
                if text := INSTANT.fullmatch(partition.get(column.name) or partition.get(column.stored) or ""):
                    value = _spell(column, datetime.fromisoformat(text[0]))
                    (zoned if text["zone"] else zoneless)[column.name, value] = text[0]
        written = {(column.name, value) for file in files for column, value in zip(by, _partition(file, by), strict=True)}
        if both := written & zoned.keys() & zoneless.keys():
            raise Refused(
                f"{self.name} has the partition {zoneless[min(both)]} both with and without a zone, which Spark outside UTC "
                "reads as two times. If both are UTC, write the result to a directory, and replace the table's rows from that"
            )
        return zoneless

    def _partition_columns(self, mode: Mode) -> list[Column]:
        columns = {column.name: column for column in self.shape(mode).columns}
        return [columns[name] for name in self._table.metadata().partition_columns]

    def _partitioned(self, by: Sequence[Column]) -> list[tuple[dict[str, Any], tuple[str | None, ...]]]:
        return [(file, tuple(_spell(column, file["partition"][column.name]) for column in by)) for file in self._live()]

    def _replacing(self, added: Sequence[Written], by: Sequence[Column], now: int) -> tuple[str, Any, list[RemoveAction]]:
        """Returns the mode, the filters and the removals with which deltalake drops what the files' partitions hold."""
        if not added:
            return "append", None, []
        partitions, live = {_partition(file, by) for file in added}, self._partitioned(by)
        replaced = [(file, values) for file, values in live if values in partitions]
        self._check_removable([file["path"] for file, _ in replaced])
        # Filters name each column's values by themselves, so with several columns they may take in other partitions too.
        each = [set(values) for values in zip(*partitions, strict=True)]
        if all(values in partitions for _, values in live if all(map(operator.contains, each, values))):
            filters: Any = [(c.name, "in", [one or "" for one in some]) for c, some in zip(by, each, strict=True)] or None
            # They may also miss files, such as those whose NULL the log spells as an empty string.
            if len(self._table.file_uris(file_pruning_predicate=filters)) == len(replaced):
                return "overwrite", filters, []
        if replaced and "deletionVectors" in (self._table.protocol().reader_features or []):
            _libraries.require("deltalake", "1.7.0", "finding the deletion vectors of these partitions")
        if any(file.get("deletion_vector") for file, _ in replaced):  # A RemoveAction cannot name one, and would remove nothing.
            raise Refused(f"these partitions of {self.name} have deletion vectors: replace them one at a time, or rewrite them")
        names = [column.stored for column in by]
        removed = [
            RemoveAction(unquote(file["path"]), True, now, file["size_bytes"], dict(zip(names, values, strict=True)))
            for file, values in replaced
        ]
        return "append", None, removed

    def _check_removable(self, paths: Sequence[str]) -> None:
        """deltalake escapes a removed file's name in its own way. If the log has it in another, the file silently stays."""
        for path in paths:
            if quote(unquote(path), safe="/!$&'()+,:;=@") != path:
                raise Refused(
                    f"deltalake cannot remove {path} from {self.name}: first delete its rows with the engine that wrote it"
                )

    def _live(self) -> list[dict[str, Any]]:
        actions = pa.table(self._table.get_add_actions())
        return list(actions.drop_columns({"min", "max", "null_count"} & set(actions.column_names)).to_pylist())

    def _url(self, path: str) -> str:
        return _delta.file_url(self.root, path)

    def files(self) -> list[str]:
        return list(map(self._url, _paths(self._table)))

    def imported_files(self) -> Iterable[str]:
        """A shallow clone begins with them."""
        outside = [url for url in self._files_at(0) or [] if not url.startswith(self.root + "/")]
        return [] if outside and any(commit.get(REMAKES) for commit in self._table.history()) else outside

    def has_deleted_rows(self, urls: Iterable[str]) -> bool:
        wanted, live = set(urls), {self._url(file["path"]): file for file in self._live()}
        if not any(live[url].get("deletion_vector", True) for url in wanted):  # An older deltalake does not say.
            return False
        fields = _delta.deletion_vectors(self._table, self.name, pa.table(self._table.get_add_actions()), set(live))
        return any(_deleted_rows.has_rows(fields[url]) for url in wanted & fields.keys())

    def dataset(self, urls: Sequence[str]) -> pyarrow.dataset.Dataset:
        # deltalake's own refuses a table that allows deletion vectors, and cannot be the next job's input.
        if self._is_mapped():
            raise Error(f"{self.name} has column mapping, which a pyarrow dataset cannot follow: read the table itself")
        schema, where = pa.schema(self._table.schema().to_arrow()), dict.fromkeys(urls, pyarrow.dataset.scalar(True))
        for file in self._live():
            if (url := self._url(file["path"])) in where:
                for name, value in file.get("partition", {}).items():
                    column = pyarrow.dataset.field(name)
                    where[url] &= column.is_null() if value is None else column == pa.scalar(value, schema.field(name).type)
        paths, filesystem = [_files.split(url)[1] for url in urls], _files.locate(self.root)[0]
        parquet = pyarrow.dataset.ParquetFileFormat()
        return pyarrow.dataset.FileSystemDataset.from_paths(paths, schema, parquet, filesystem, list(where.values()))


def _root(table: DeltaTable) -> str:
    return _urls.url(unquote(table.table_uri))


def _paths(table: DeltaTable) -> list[str]:
    return list(pa.table(table.get_add_actions())["path"].to_pylist())


def _partition(file: Written, by: Sequence[Column]) -> tuple[str | None, ...]:
    return tuple(_spell(column, _typed(column, one)) for column, one in zip(by, file.partition, strict=True))


def _application(txn: str) -> str:
    return f"lockstep:{txn}"


def _place(txn: str) -> str:
    """Names the record of the earliest version that the txn's commit can have."""
    return f"lockstep.place:{txn}"


def _call(job: str) -> str:
    return f"lockstep.call:{job}"


def _call_place(job: str) -> str:
    return f"lockstep.call-place:{job}"


def _may_copy_rows(commit: dict[str, Any]) -> bool:
    """With a predicate, another writer's overwrite keeps the rest of a file in a new one. Ours replaces whole partitions."""
    operation, metrics = commit.get("operation"), commit.get("operationMetrics", {})
    if operation == "WRITE":
        return REWRITES in commit if NO_ROLLBACK in commit else bool(commit.get("operationParameters", {}).get("predicate"))
    if operation == "DELETE":
        return str(metrics.get("num_copied_rows", metrics.get("numCopiedRows"))) != "0"  # deltalake's name, and Spark's
    return operation not in KEEP_ROWS_IN_PLACE


def _typed(column: Column, stored: Any) -> Any:
    """Returns a partition's value as deltalake would give it."""
    try:
        return _moment(column, stored) if stored is not None and _is_moment(column) else column.value(stored)
    except OverflowError:
        raise Refused(f"the partition column {column.name!r} has a value outside the years 1 to 9999") from None


def _is_moment(column: Column) -> bool:
    return column.type in ("date", "timestamp", "timestamptz")


def _moment(column: Column, stored: int) -> date:
    return EPOCH.date() + timedelta(days=stored) if column.type == "date" else EPOCH + timedelta(microseconds=stored)


def _spell(column: Column, value: Any) -> str | None:
    """Returns a partition's value as the log has it."""
    if value == "":
        raise Refused(f"the partition column {column.name!r} has an empty string, which Delta would read as NULL")
    if value is None:
        return None
    if isinstance(value, datetime):
        naive = value.astimezone(UTC).replace(tzinfo=None) if value.tzinfo else value
        # Without the Z, Spark would take it for a time in its own zone.
        return (
            naive.isoformat("T", "microseconds") + "Z" if column.type == "timestamptz" else naive.isoformat(" ", "microseconds")
        )
    return {"boolean": json.dumps, "decimal": "{:f}".format}.get(column.type, str)(value)


def _statistics(rows: int, leaves: Sequence[Leaf]) -> str:
    statistics: dict[str, Any] = {"numRecords": rows, "minValues": {}, "maxValues": {}, "nullCount": {}}
    for leaf in leaves:
        for key, value in zip(("nullCount", "minValues", "maxValues"), (leaf.nulls, *_bounds(leaf)), strict=False):
            at = statistics[key]
            for step in leaf.path[:-1]:
                at = at.setdefault(step.stored, {})
            at[leaf.path[-1].stored] = value
    return json.dumps(statistics, separators=(",", ":"))


def _bounds(leaf: Leaf) -> Sequence[object]:
    """Returns two values for JSON between which all of a leaf's lie, or nothing."""
    column = leaf.path[-1]
    if leaf.bounds is None or column.type == "binary" or column.precision > EXACT_DIGITS:
        return ()
    low, high = leaf.bounds
    if column.type == "string":
        return (low[:LONGEST_BOUND], high) if len(high) <= LONGEST_BOUND else ()
    if column.type in ("float", "double", "decimal"):
        return (float(low), float(high)) if math.isfinite(low) and math.isfinite(high) else ()
    if not _is_moment(column):
        return low, high
    try:
        if column.type == "date":
            return str(_moment(column, low)), str(_moment(column, high))
        zone = "Z" if column.type == "timestamptz" else ""
        return [(EPOCH + timedelta(microseconds=n)).isoformat("T", "milliseconds") + zone for n in (low, high + 999)]
    except OverflowError:
        return ()
