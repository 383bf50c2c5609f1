"""Turns a table in memory into Parquet files that workers can read: see journal/tables-in-memory.md.

A file is named after its bytes, and these depend only on the rows. So the same table makes the same job, which resumes.
"""

from __future__ import annotations

import hashlib
import os
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import cache, partial
from pathlib import Path
from tempfile import TemporaryDirectory, TemporaryFile
from typing import Protocol, TypeVar, runtime_checkable

from lockstep._client._answer import Answer
from lockstep._errors import Refused
from lockstep._store import _urls

T = TypeVar("T")

ROWS_IN_A_FILE = 1 << 18
FILES_AT_ONCE = 8


@runtime_checkable
class InMemory(Protocol):
    """Has Arrow's stream protocol, as pyarrow's tables and readers and the frames of pandas and Polars do."""

    def __arrow_c_stream__(self) -> object: ...


class Once:
    """Keeps what can be read only once, such as a pipe or a stream of rows, for a call that may run the command again."""

    def __init__(self) -> None:
        self.read_pipe = cache(Path.read_bytes)
        # It has no name, so it ends with this process, however that ends.
        self._files = TemporaryFile()  # noqa: SIM115
        # By id. The table is held, or another could get its id. Each of its files has a name, an offset and a size.
        self._tables: dict[int, tuple[InMemory, list[tuple[str, int, int]]]] = {}

    def close(self) -> None:
        self._files.close()

    def write(self, table: InMemory, directory: Path, first_time: Callable[[InMemory], list[str]]) -> list[str]:
        """Puts a table's files in a directory, and returns their names."""
        if id(table) in self._tables:
            for name, offset, size in self._tables[id(table)][1]:
                self._files.seek(offset)
                (directory / name).write_bytes(self._files.read(size))
        else:
            names, end = first_time(table), partial(self._files.seek, 0, os.SEEK_END)
            self._tables[id(table)] = table, [(name, end(), self._files.write((directory / name).read_bytes())) for name in names]
        return [name for name, _, _ in self._tables[id(table)][1]]


@dataclass
class Stage:
    """The tables of one run of the command. The command moves their files into `out`. With none, it reads them where they are."""

    directory: Path
    out: str | None
    once: Once | None = None
    # By id, since a reader that is given twice can be read only once. The table is held, or another could get its id.
    _written: dict[int, tuple[InMemory, list[str]]] = field(default_factory=dict)
    _piped: dict[str, Path] = field(default_factory=dict)

    def take(self, table: T) -> T | str | list[str]:
        """Returns a table in memory as the URLs that its files will have, a list in a pipe as a copy, and any other as it is."""
        if isinstance(table, str) and table.startswith("@") and Path(table[1:]).is_fifo():
            if table not in self._piped:
                self._piped[table] = self.directory.with_name(f"piped-{len(self._piped)}")
                self._piped[table].write_bytes((self.once.read_pipe if self.once else Path.read_bytes)(Path(table[1:])))
            return f"@{self._piped[table]}"
        if not isinstance(table, InMemory):
            return table
        place = self.directory if self.out is None else _urls.url(self.out) + "/_lockstep/tables"
        if id(table) not in self._written:
            self.directory.mkdir(exist_ok=True)
            names = self.once.write(table, self.directory, self._write) if self.once else self._write(table)
            self._written[id(table)] = table, names
        return [f"{place}/{name}" for name in self._written[id(table)][1]]

    def arguments(self) -> list[str]:
        return [f"--stage-tables={self.directory}"] if self._written and self.out is not None else []

    def _write(self, table: InMemory) -> list[str]:
        from lockstep._client import _to_parquet  # It imports pyarrow, which is slow.

        def write(piece: _to_parquet.Piece, draft: Path) -> str:
            piece(draft)
            with draft.open("rb") as file:  # With .parquet, a glob could take it for output.
                name = f"{draft.name}-{hashlib.file_digest(file, 'sha256').hexdigest()}"
            return draft.rename(self.directory / name).name

        names: list[Future[str]] = []
        try:
            with TemporaryDirectory(dir=self.directory.parent) as drafts, ThreadPoolExecutor(FILES_AT_ONCE) as pool:
                for number, piece in enumerate(_to_parquet.cut(table, ROWS_IN_A_FILE, Path(drafts))):
                    if number >= FILES_AT_ONCE:  # so that a reader is never in memory whole
                        names[-FILES_AT_ONCE].result()
                    names.append(pool.submit(write, piece, Path(drafts, f"{number:08}")))
            return [name.result() for name in names]
        except (Refused, OSError, MemoryError):
            raise
        except Exception as error:  # Each library has errors of its own.
            raise Refused(f"the {type(table).__name__} cannot be written as Parquet: {error}") from error


def digest(table: InMemory, argument: str) -> str:
    """Is the same for the same rows. It is given the table's list, whose names say what its files hold."""
    if isinstance(table, Answer) and table._files:  # Its job's workers have cut those anywhere.
        import pyarrow as pa
        import pyarrow.parquet as pq

        rows, file = table.arrow().combine_chunks(), pa.BufferOutputStream()
        pq.write_table(rows, file)
        return hashlib.sha256(file.getvalue()).hexdigest()
    return " ".join(line.rpartition("/")[2] for line in Path(argument[1:]).read_text(errors="replace").splitlines())
