"""What a commit needs of a table format. Delta and Iceberg each implement it."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, Literal, Protocol, TypeAlias

if TYPE_CHECKING:  # Every program imports this module for Mode, and pyarrow is slow to import.
    import pyarrow.dataset

    from lockstep._formats._output_files import Column, Written

Mode: TypeAlias = Literal["append", "overwrite", "replace-partitions"]
# A commit has this note if its job has read the rows that it replaces.
REWRITES = "lockstep.rewrites"
# And this one if it has filled an empty table from files that the table once had. From then on they are an input like any other.
REMAKES = "lockstep.remakes"


@dataclass(frozen=True)
class Partition:
    column: str
    transform: str = "identity"
    by: int = 0


@dataclass(frozen=True)
class Shape:
    """What the workers must know of a table. internal/data/fit reads it."""

    columns: Sequence[Column]
    partitions: Sequence[Partition]


@dataclass(frozen=True)
class Call:
    """What the commit of a call without a txn records in place of one."""

    #: Is the same for a retry, which has the same arguments and inputs.
    job: str
    #: Is drawn by each call.
    number: int


class Conflict(Exception):
    """Another writer's commit came first."""


class Target(Protocol):
    """A table at one version, which only `refresh` changes."""

    name: str
    #: The directory for its files.
    root: str
    #: What no other table has, not even one in the same directory.
    identity: str
    #: The caller's own object, and its version when it was given.
    callers: Any
    loaded: Any
    #: What its library raises.
    errors: tuple[type[Exception], ...]

    def refresh(self) -> None: ...

    def version(self) -> object: ...

    def version_read(self, table: object) -> object:
        """Returns the version at which an input reads this table, or None if it is another."""

    def log(self) -> str:
        """Returns the URL of something that shows the table to be there."""

    def shape(self, mode: Mode) -> Shape:
        """Raises Refused if the table cannot be written so."""

    def rows_of(self, txn: str) -> int | None:
        """Returns None unless the table has a record of the txn. That outlives a rollback."""

    def drops_old_records(self) -> bool:
        """Reports whether the record of a txn that release 08eb69c1 committed may have expired."""

    def still_holds(self, txn: str) -> bool:
        """Reports whether the history shows that the table was never rolled back to before a recorded txn.

        History expires. So each commit notes how far back it knows of no rollback, and takes over the note of the one before.
        """

    def last_call(self, job: str) -> int | None:
        """Returns the number of the last call that has committed a job, if the table has a record of one."""

    def version_before(self, job: str) -> object | None:
        """Returns the version on which that commit built, if the table still knows it."""

    def may_have_moved_rows(self, job: str, prefix: str) -> bool:
        """Is false if the history shows that no row of that commit, whose files have the prefix, is now in another file."""

    def may_have_changed_values(self, job: str) -> bool:
        """Reports whether the history shows a later commit that may have put rows into other partitions."""

    def follows(self, before: Any) -> bool:
        """Reports whether just one commit has come since a version."""

    def has_loaded_columns(self) -> bool:
        """Reports whether it is still the table that the caller's object was, with those columns."""

    def rows_at(self, version: Any, beside: Sequence[Written] | None) -> dict[str, object] | None:
        """Returns the URLs of a version's files, each with what is deleted of it, or None if the version has expired.

        Unless `beside` is None, they are only those that may have rows of the same partitions.
        """

    def commit(self, files: Sequence[Written], mode: Mode, txn: str | Call, notes: dict[str, str]) -> None:
        """Raises Conflict if another commit since this version matters. The commit gets the notes."""

    def undo(self, before: Any) -> bool:
        """Rolls the table back to a version, unless more than one commit has come since."""

    def show(self) -> object:
        """Brings the caller's own object up to date, and returns its version."""

    def files(self) -> list[str]: ...

    def imported_files(self) -> Iterable[str]:
        """Returns at least those files outside its directory that the history shows it to have had since it was last remade."""

    def has_deleted_rows(self, urls: Iterable[str]) -> bool:
        """Reports whether the table may have deleted rows of some live files."""

    def dataset(self, urls: Sequence[str]) -> pyarrow.dataset.Dataset: ...
