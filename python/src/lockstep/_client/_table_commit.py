"""Commits a job's output to a Delta or an Iceberg table. journal/commit-to-tables.md has the reasons.

The job is an ordinary one, whose location is a directory inside the table. No reader of the table sees its files until
one commit names them all. That commit also records the txn, and holds only if the table has not recorded it meanwhile.
Without a txn it records what the job was, by which a retry is known.
Nothing here ever removes a file: a job that cannot be used is left to the table's vacuum, and the next directory is taken.
"""

from __future__ import annotations

import hashlib
import json
import os
import random
import secrets
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import asdict
from typing import Any

import pyarrow.fs

from lockstep._client import _inputs, _retries, _staging
from lockstep._client._overwrite import Reading
from lockstep._client._retries import LOOK_FOR_ROWS
from lockstep._errors import Error, Failed, Refused, unreadable
from lockstep._formats import _libraries, _output_files
from lockstep._formats._output_files import Written
from lockstep._formats._target import Call, Conflict, Mode, Shape, Target
from lockstep._store import _files, _urls

# Each try that fails is another writer's commit.
COMMIT_TRIES = 100
LONGEST_PAUSE_SECONDS = 0.5
# The shortest default for which a vacuum spares files that no commit names is Iceberg's three days.
RESUME_SECONDS = 24 * 3600
# In seconds. That caller may have died, so each wait ends. They grow, so that two callers let a long job finish.
WAITS_FOR_ANOTHER_CALLER = 30, 60, 120, 240, 480, 960
# Each that fails is taken by a caller with the same txn and another job.
LOCATION_TRIES = 100


class _Vacuumed(Failed):
    """The commit was made, and named a file that is gone."""


def target_of(table: Any) -> Target:
    # These imports are slow, and their libraries need not be installed.
    if isinstance(table, str | os.PathLike) and _inputs.is_delta(os.fspath(table)):
        from lockstep._formats import _delta

        table = _delta.load(_urls.url(table))
    if _libraries.is_a(table, "deltalake", "DeltaTable"):
        _libraries.require("deltalake", "1.6.6", "committing to a Delta table")
        from lockstep._formats._delta_target import DeltaTarget

        return DeltaTarget(table)
    if _libraries.is_a(table, "pyiceberg.table", "Table"):
        _libraries.require("pyiceberg", "0.10.0", "committing to an Iceberg table")
        from lockstep._formats._iceberg_target import IcebergTarget

        return IcebergTarget(table)
    raise Refused(f"out must be a path, or for a mode or a txn, a Delta or an Iceberg table that exists, and is {table!r}")


class Write:
    """One call's write to a table."""

    def __init__(self, target: Target, mode: Mode, txn: str | None) -> None:
        self.target, self._mode, self._txn = target, mode, txn
        self._reading = Reading(target)
        self._failures: tuple[type[Exception], ...] = (Error, Conflict, *target.errors)
        self._in_memory: list[str] = []  # what each input holds, if the job's log does not say
        self._number = secrets.randbits(63)  # Delta's record is a signed integer.
        self._prefix = self._prefix_of(txn or self._number)
        self._old_prefix = _prefix(target, txn) if txn else self._prefix  # Release 08eb69c1 put the txn's files there.

    def _prefix_of(self, name: str | int) -> str:
        """Is given a txn or the number of a call. No txn has a tab."""
        return _prefix(self.target, self.target.identity + ("\n" if isinstance(name, str) else "\t") + str(name))

    def note_input(self, table: object, argument: Callable[[], str]) -> str:
        listed = argument() if self._mode == "append" else self._reading.note(table, argument)
        if self._txn is None:
            self._in_memory.append(_staging.digest(table, listed) if isinstance(table, _staging.InMemory) else "")
        return listed

    def files(self, rows: int) -> list[str]:
        """Returns all the files of the commit, which had so many rows, or raises."""
        files = self._live_files()
        if sum(_files.read_each(files, "the footer", lambda _, file: file.metadata.num_rows, "ns")) != rows:
            raise Error(f"later commits to {self.target.name} have rewritten or removed files of this one: read the table itself")
        if self.target.has_deleted_rows(files):
            raise Error(f"later commits to {self.target.name} have deleted rows of this one: read the table itself")
        return files

    def _live_files(self) -> list[str]:
        return sorted(url for url in self.target.files() if url.startswith((self._prefix, self._old_prefix)))

    def _missing(self, urls: Iterable[str]) -> set[str]:
        """Returns those of a job's files that are no longer in the store."""
        wanted = set(urls)
        locations = {url[: url.index("/", len(self._prefix))] for url in wanted}
        return wanted.difference(*map(_output_files.present, locations))

    def describe(self, job: Callable[[str, str], str]) -> str:
        """Returns what a dry run gives for a location and a file for --into."""
        with self._before_the_job():
            self.target.refresh()
            shape = self.target.shape(self._mode)
            location = self._locations()[-1]
        with _described(shape) as into:
            return job(location, into)

    def run(self, job: Callable[[str, str], dict[str, Any]], run_id: object) -> dict[str, Any]:
        """Runs a job on a location and a file for --into, unless the txn is committed. Returns a report."""
        with self._before_the_job():
            self.target.refresh()
            if earlier := self._earlier():
                if missing := self._missing(self._live_files()):
                    raise Refused(f"{min(missing)} is committed, and is gone: restore it, or roll the table back")
                return earlier
            shape = self.target.shape(self._mode)
            self._check_not_forgotten()
            self._reading.check_unchanged([], self._mode)
            *used, fresh = self._locations()
        report: dict[str, Any] = {}
        record: str | Call | None = None
        try:
            with _described(shape) as into:
                place, report, files = self._finish(lambda location: _see_through(job, location, into), used[-1:], fresh, shape)
            record = self._txn or self._call(place, report["job"], run_id)
            return self._commit(files, shape, record) or report
        except _Vacuumed:
            raise
        except self._failures as error:
            return self._after(error, record) or report

    def _call(self, location: str, job: str, run_id: object) -> Call:
        described = _retries.describe_job(location, job, by_content=self._mode == "append")
        return Call(_hash(f"{described} {self._in_memory} {self._mode} {run_id}"), self._number)

    @contextmanager
    def _before_the_job(self) -> Iterator[None]:
        try:
            yield
        except Error:
            raise
        except self.target.errors as error:
            raise unreadable(f"cannot load {self.target.name}", error) from error

    def _after(self, error: Exception, record: str | Call | None) -> dict[str, Any] | None:
        """Raises, unless the commit is made all the same: an answer was lost, or another caller has committed the txn."""
        try:
            self.target.refresh()
            if earlier := self._earlier():
                return earlier
            if self._has_committed(record):
                self._reading.show(self._prefix)
                return None
        except self._failures:
            pass
        if isinstance(error, Error):
            raise error
        advice = "the same call makes sure" if self._txn or self._mode == "append" else "look at the table before you call again"
        raise Failed(f"the commit to {self.target.name} may not have been made, and {advice}: {error}") from error

    def _has_committed(self, record: str | Call | None) -> bool:
        return isinstance(record, Call) and self.target.last_call(record.job) == record.number

    def _earlier(self) -> dict[str, Any] | None:
        if self._txn is None or (rows := self.target.rows_of(self._txn)) is None:
            return None
        changed_nothing = rows == 0 and self._mode != "overwrite"
        if not (changed_nothing or self._live_files() or self.target.still_holds(self._txn)):
            raise Refused(
                f"{self.target.name} has been rolled back since the txn {self._txn!r} was committed, "
                f"or has rewritten its files and cleared the history that would tell: {LOOK_FOR_ROWS}"
            )
        self._reading.show(self._prefix)
        return {"status": "succeeded", "rows_out": rows, "already_committed": True}

    def _check_not_forgotten(self) -> None:
        if self.target.drops_old_records() and _exists(f"{self._old_prefix}0"):
            raise Refused(
                f"an earlier release may have committed the txn {self._txn!r}, and {self.target.name} lets that record expire: "
                + LOOK_FOR_ROWS
            )

    def _locations(self) -> list[str]:
        """Returns those that calls with this txn have used, and one more."""
        if not _exists(self.target.log()):
            raise Refused(f"{self.target.log()} is not found with the usual AWS settings, which the workers write with")
        locations = [f"{self._prefix}0"]
        while _exists(locations[-1]):
            locations.append(f"{self._prefix}{len(locations)}")
        return locations

    def _finish(
        self, job: Callable[[str], dict[str, Any]], used: Sequence[str], fresh: str, shape: Shape
    ) -> tuple[str, dict[str, Any], list[Written]]:
        """Resumes the job in a used location, unless that has another job, or a vacuum may have come for its files."""
        for location in used:
            if _output_files.oldest(location) > time.time() - RESUME_SECONDS and not _output_files.has_lost_files(location):
                try:
                    return location, job(location), _output_files.read(location, shape.columns)
                except Refused:  # If the location is not the cause, it is refused again.
                    pass
        for _ in range(LOCATION_TRIES):
            try:
                return fresh, job(fresh), _output_files.read(fresh, shape.columns)
            except Refused as refusal:
                if "location, or give --overwrite" not in str(refusal):  # internal/location says so of another job's.
                    raise
            fresh = self._locations()[-1]
        raise Failed(f"other callers with this txn came first {LOCATION_TRIES} times, so nothing was committed")

    def _commit(self, files: Sequence[Written], shape: Shape, record: str | Call) -> dict[str, Any] | None:
        """Returns a report if another call has made the commit."""
        target, urls = self.target, [file.url for file in files]
        for tries in range(COMMIT_TRIES):
            target.refresh()
            if earlier := self._earlier():
                return earlier
            if self._has_committed(record):  # The commit was sent twice, and came before itself.
                break
            if (
                files
                and self._mode == "append"
                and isinstance(record, Call)
                and (last := target.last_call(record.job)) is not None
            ):
                _retries.refuse_if_rows_remain(target, record.job, self._prefix_of(last), files)
            if target.shape(self._mode) != shape:
                raise Failed(f"the columns or partitions of {target.name} changed during the job, so nothing was committed")
            self._reading.check_unchanged(files, self._mode)
            if missing := self._missing(urls):
                raise Failed(f"{min(missing)} is gone, as after a vacuum, so nothing was committed: call again")
            before = target.version()
            try:
                target.commit(files, self._mode, record, self._reading.notes)
                break
            except Conflict:
                time.sleep(random.uniform(0, min(0.01 * 2**tries, LONGEST_PAUSE_SECONDS)))
        else:
            raise Failed(f"other writers to {target.name} came first {COMMIT_TRIES} times, so nothing was committed")
        self._undo_if_vacuumed(urls, before)
        self._reading.show(self._prefix, before, self._mode != "append")
        return None

    def _undo_if_vacuumed(self, urls: Sequence[str], before: object) -> None:
        """A table that names a missing file cannot be read at all."""
        missing = self._missing(urls)
        self.target.refresh()  # A later commit may have replaced them.
        if missing and missing.intersection(self.target.files()):
            state = "cannot be read until it is rolled back or repaired"
            with suppress(*self._failures):
                state = "has been rolled back" if self.target.undo(before) else state
            raise _Vacuumed(
                f"{min(missing)} was removed during the commit, so {self.target.name} {state}: "
                "have its vacuum spare new files for longer, and give a new txn"
            )


def _prefix(target: Target, key: str) -> str:
    """Returns a location without its number. The command knows such names, and never overwrites them."""
    return f"{target.root}/lockstep-{_hash(key)}-"


def _hash(key: str) -> str:
    return hashlib.sha256(key.encode(errors="surrogatepass")).hexdigest()[:32]


def _see_through(job: Callable[[str, str], dict[str, Any]], location: str, into: str) -> dict[str, Any]:
    """Runs a job. If another caller takes it over, waits for that, and then has the command report the job or resume it."""
    for seconds in WAITS_FOR_ANOTHER_CALLER:
        try:
            return job(location, into)
        except Failed as error:
            if "has taken the job over" not in str(error):  # errTakenOver in internal/platform/submit
                raise
        for _ in range(seconds):
            if _exists(f"{location}/_SUCCESS"):
                break
            time.sleep(1)
    return job(location, into)


def _exists(url: str) -> bool:
    filesystem, path = _files.locate(url)
    return bool(filesystem.get_file_info(path).type != pyarrow.fs.FileType.NotFound)


@contextmanager
def _described(shape: Shape) -> Iterator[str]:
    with tempfile.NamedTemporaryFile("w", prefix="lockstep-") as file:
        json.dump(asdict(shape), file)
        file.flush()
        yield file.name
