"""The live files in an Iceberg table's manifests, and the rows that its delete files take out of them.

No statistic decides either, since nothing says which writer made it: see journal/bugs/manifest-statistics-decide-rows.md.
pyiceberg's scan would skip a file whose count of rows is 0, and a delete file whose bounds leave out a path.
"""

import zlib
from collections.abc import Iterable, Sequence
from functools import partial
from typing import NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.io.pyarrow import _read_deletes
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat, ManifestContent, ManifestFile
from pyiceberg.table import Table
from pyiceberg.table.puffin import PuffinFile
from pyiceberg.table.snapshots import Snapshot
from pyiceberg.utils.concurrent import ExecutorFactory

from lockstep._errors import unreadable


class Live(NamedTuple):
    #: Position deletes apply to files up to their own number, and equality deletes to those below it.
    sequence: int
    file: DataFile


def current(table: Table, content: ManifestContent) -> list[ManifestFile]:
    snapshot = table.current_snapshot()
    return [one for one in snapshot.manifests(table.io) if one.content == content] if snapshot else []


def live(table: Table, manifests: Iterable[ManifestFile]) -> list[Live]:
    entries = ExecutorFactory.get_or_create().map(lambda one: one.fetch_manifest_entry(table.io), manifests)
    return [Live(entry.sequence_number or 0, entry.data_file) for some in entries for entry in some]


def mentioned(table: Table, whole: Iterable[Snapshot], changes: Iterable[Snapshot]) -> set[str]:
    """Returns the paths, live or removed, in all manifests of some snapshots, and in those that others have added."""

    def added_by(snapshot: Snapshot) -> list[ManifestFile]:
        return [one for one in snapshot.manifests(table.io) if one.added_snapshot_id == snapshot.snapshot_id]

    def paths_in(manifest: ManifestFile) -> list[str]:
        return [entry.data_file.file_path for entry in manifest.fetch_manifest_entry(table.io, discard_deleted=False)]

    pool = ExecutorFactory.get_or_create()
    lists = [*(one.manifests(table.io) for one in whole), *pool.map(added_by, changes)]
    return set().union(*pool.map(paths_in, {one.manifest_path: one for some in lists for one in some}.values()))


def to_read(table: Table) -> tuple[list[Live], list[Live]]:
    """Returns the data files and the delete files of the table's snapshot."""
    scan = table.scan(snapshot_id=table.metadata.current_snapshot_id)
    # A catalog that plans scans decides what its clients read, and may keep the manifests from them.
    if table.current_snapshot() and getattr(scan, "_should_use_server_side_planning", bool)():
        tasks = list(scan.plan_files())
        return [Live(0, task.file) for task in tasks], [Live(1, file) for task in tasks for file in task.delete_files]
    return live(table, current(table, ManifestContent.DATA)), live(table, current(table, ManifestContent.DELETES))


def meets_equality_deletes(table: Table, data: Sequence[Live], deletes: Sequence[Live]) -> bool:
    """Reports whether one may apply to some data files. One that has no partition is for the whole table."""
    newest = {
        None if table.specs()[file.spec_id].is_unpartitioned() else _partition(file): sequence
        for sequence, file in sorted(deletes, key=lambda one: one.sequence)
        if file.content == DataFileContent.EQUALITY_DELETES
    }
    return bool(newest) and any(sequence < newest.get(key, 0) for sequence, file in data for key in (None, _partition(file)))


def _partition(file: DataFile) -> tuple[str, ...]:
    """Spells the values, so that NaN equals NaN."""
    return tuple(repr(file.partition[i]) for i in range(len(file.partition)))


def deleted_positions(table: Table, name: str, data: Sequence[Live], deletes: Sequence[Live]) -> dict[DataFile, list[pa.Array]]:
    """Returns those of the data files that have any, by the paths that the delete files themselves hold."""
    by_path, oldest = {one.file.file_path: one for one in data}, min((one.sequence for one in data), default=float("inf"))
    newer = (one for one in deletes if one.file.content == DataFileContent.POSITION_DELETES and one.sequence >= oldest)
    # A file of deletion vectors has an entry for each.
    files = {file: sequence for sequence, file in sorted(newer, key=lambda one: one.sequence)}
    deleted: dict[DataFile, list[pa.Array]] = {}
    found = ExecutorFactory.get_or_create().map(partial(_positions, table, name), files)
    for sequence, positions in zip(files.values(), found, strict=True):
        for path in positions.keys() & by_path.keys():
            if by_path[path].sequence <= sequence and len(positions[path]):
                deleted.setdefault(by_path[path].file, []).append(positions[path])
    return deleted


def _positions(table: Table, name: str, deletes: DataFile) -> dict[str, pa.Array]:
    try:
        with table.io.new_input(deletes.file_path).open() as file:
            if deletes.file_format == FileFormat.PARQUET:  # pyiceberg fails on one with no rows.
                rows = pq.ParquetFile(file).read(["file_path", "pos"]).unify_dictionaries()
                paths = rows.group_by("file_path").aggregate([("pos", "list")])
                return dict(zip(paths["file_path"].to_pylist(), (some.values for some in paths["pos_list"]), strict=True))
            if deletes.file_format == FileFormat.PUFFIN:
                _check_vectors(file.read())
        return _read_deletes(table.io, deletes)
    except (OSError, ValueError, LookupError) as error:
        raise unreadable(f"cannot read the delete file {deletes.file_path} of {name}", error) from error


def _check_vectors(puffin: bytes) -> None:
    """pyiceberg passes over their checksums."""
    for blob in PuffinFile(puffin).footer.blobs:
        data = puffin[blob.offset : blob.offset + blob.length]
        if blob.compression_codec is None and zlib.crc32(data[4:-4]) != int.from_bytes(data[-4:], "big"):
            raise ValueError("a deletion vector does not match its checksum")
