from __future__ import annotations

import csv
import errno
import io
import json
import os
import tempfile
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, closing, nullcontext
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from types import MappingProxyType
from typing import TYPE_CHECKING, Any, Literal, TypeAlias, Union, get_args, overload

from lockstep import _command
from lockstep._client import _inputs
from lockstep._client._answer import Answer
from lockstep._client._inputs import Table
from lockstep._client._staging import InMemory, Once, Stage
from lockstep._errors import Error, Failed, Refused, Wrong
from lockstep._formats._target import Mode
from lockstep._store import _buckets, _urls
from lockstep._store._urls import Location

if TYPE_CHECKING:
    import deltalake
    import pyarrow.dataset
    import pyiceberg.table

    from lockstep._client._table_commit import Write

How: TypeAlias = Literal["inner", "left", "right", "full", "semi", "anti"]
# A column of both tables, several, or the left table's names mapped to the right's.
Keys: TypeAlias = str | Sequence[str] | Mapping[str, str]
Out: TypeAlias = Union[Location, "deltalake.DeltaTable", "pyiceberg.table.Table"]
Flag: TypeAlias = Location | float | Sequence[str] | None
# Is given each input, and a function that lists it. Returns what that does, which is the command's argument.
Observer: TypeAlias = Callable[[Table, Callable[[], str]], str]

EXIT_REFUSED = 2
LONGEST_RUN_ID = 250  # characters, which fit the command's 1,000 bytes


@dataclass(frozen=True)
class Result:
    """A committed output."""

    out: str
    rows: int
    #: What `--report` writes.
    report: dict[str, Any] = field(repr=False)

    def files(self) -> list[str]:
        """Returns the URLs of the committed files, as `_SUCCESS` lists them."""
        from lockstep._formats import _output_files

        manifest = _output_files.manifest(self.out)
        if manifest["job"] != self.report["job"]:
            raise Error(f"another job has overwritten {self.out}")
        return [f"{self.out}/{file['name']}" for file in manifest["files"]]

    def dataset(self) -> pyarrow.dataset.Dataset:
        """Returns a dataset of exactly the committed files. Partition columns come last, with their own types.

        INT96 timestamps are read once, to choose a unit that holds them. If two columns need different units, the dataset
        holds its rows in memory. Raises Error if no unit holds one column, or for old dates in Spark's legacy calendar.
        """
        from lockstep._formats import _result_dataset

        return _result_dataset.of(self.out, self.files(), self.report.get("notes", {}).get("partition_columns", []))


@dataclass(frozen=True)
class _Commit(Result):
    """A commit to a table. `files` and `dataset` raise Error unless the table still had all its files when the call returned."""

    _write: Write = field(repr=False, compare=False)

    def files(self) -> list[str]:
        return self._write.files(self.rows)

    def dataset(self) -> pyarrow.dataset.Dataset:
        return self._write.target.dataset(self.files())


def join(
    left: Table,
    right: Table,
    *,
    on: Keys,
    out: Out,
    mode: Mode | None = None,
    txn: str | None = None,
    how: How = "inner",
    left_columns: Sequence[str] | None = None,
    right_columns: Sequence[str] | None = None,
    left_where: str | None = None,
    right_where: str | None = None,
    # Both are off by default: see Args.Expect in internal/engine/front/join/args.go.
    expect: Literal["many-to-one"] | None = None,
    min_matched: str | float | None = None,
    # Off by default: see Args.PartitionBy in internal/engine/front/join/args.go.
    partition_by: str | Sequence[str] | None = None,
    workers: int | Literal["auto"] | None = None,
    # Off by default: see Job.Overwrite in job.go.
    overwrite: bool = False,
    progress: bool = True,
    # For the switches among these, see the flags in cmd/lockstep.
    **flags: Flag,
) -> Result:
    """Writes `SELECT * FROM left JOIN right USING (on)` to `out` as Parquet.

    A key may be a SQL expression. `min_matched` is a part of the left rows, such as "1%" or 0.01.
    Any other flag of `lockstep join` is a keyword: `link_rate="625mbit"`, `lambda_="lockstep-worker"`.
    Raises Refused if nothing began, and Failed if the job did not finish. After that, or after
    Ctrl-C, the same call resumes the job. If it had finished, the same call returns its result.

    If `out` is a Delta or an Iceberg table, the rows are one commit to it, in a `mode` that is "append" unless you say
    otherwise. A `txn`, such as a night's date, is committed only once. Without one, each call is a new job and a new commit,
    but one that would append the same rows from the same inputs again is refused.
    """
    flags.update(how=how, left_columns=left_columns, right_columns=right_columns, workers=workers, overwrite=overwrite)
    flags.update(left_where=left_where, right_where=right_where, partition_by=partition_by)
    flags.update(expect=expect, min_matched=min_matched)
    if flags.get("dry_run"):
        raise TypeError("join() has no dry_run: call lockstep.dry_run() with the same arguments")
    if txn is not None:
        left, right, on, *values = _repeatable([left, right, on, *flags.values()])
        flags = dict(zip(flags, values, strict=True))
    with closing(Once()) if txn else nullcontext() as once:
        return _deliver(out, mode, txn, flags, lambda job, observe: _run("join", left, right, on, progress, job, observe, once))


@overload
def sql(query: str, *, tables: Mapping[str, Table] = ..., out: Out, **flags: Flag) -> Result: ...  # type: ignore[overload-overlap]
@overload
def sql(query: str, *, tables: Mapping[str, Table] = ..., **flags: Flag) -> Answer: ...
def sql(  # type: ignore[misc]
    query: str,
    *,
    tables: Mapping[str, Table] = MappingProxyType({}),
    out: Out | None = None,
    mode: Mode | None = None,
    txn: str | None = None,
    # Off by default: see Args.PartitionBy in internal/engine/front/join/args.go.
    partition_by: str | Sequence[str] | None = None,
    workers: int | Literal["auto"] | None = None,
    # Off by default: see Job.Overwrite in job.go.
    overwrite: bool = False,
    progress: bool = True,
    # For the switches among these, see the flags in cmd/lockstep.
    **flags: Flag,
) -> Result | Answer:
    """Runs one SELECT. `tables` has those that it reads, by their names in it.

    With `out`, it writes the result there as Parquet. Without, it returns the rows in memory, and leaves nothing behind.
    Workers on other machines then need `scratch`, a URL that they and this machine can write to.

    The query means what it does in DuckDB, or is refused: see docs/sql.md.
    Other keywords, exceptions and resuming are as for `join`.
    """
    flags.update(partition_by=partition_by, workers=workers, overwrite=overwrite)
    if flags.get("dry_run"):
        raise TypeError("sql() has no dry_run: call lockstep.dry_run_sql() with the same arguments")
    if out is None:
        if mode or txn or partition_by or flags.get("standbys"):
            raise Refused("mode, txn, partition_by and standbys are for an output that stays: give out")
        with _temporary_location(flags) as url:
            result = _commit(url, flags | {"for_arrow": True}, lambda job: _run_sql(query, tables, progress, job))
            from lockstep._formats import _result_dataset

            return Answer(result.rows, result.report, *_result_dataset.in_memory(result.out, result.files()))
    if txn is not None:
        tables, flags = (dict(zip(given, _repeatable(given.values()), strict=True)) for given in (tables, flags))
    with closing(Once()) if txn else nullcontext() as once:
        return _deliver(out, mode, txn, flags, lambda job, observe: _run_sql(query, tables, progress, job, observe, once))


def run(
    program: Location,
    *,
    out: Location,
    workers: int,
    args: str = "",
    run_id: str | None = None,
    # Off by default: see Job.Overwrite in job.go.
    overwrite: bool = False,
    progress: bool = True,
    # For the switches among these, see the flags in cmd/lockstep.
    **flags: Flag,
) -> Result:
    """Runs a Python file that has a function `step(r)`, or a Go program, on so many ranks.

    Only a call with the same `run_id`, such as a night's date, resumes the job or returns its result once it has finished.
    Without one the job gets a random id, which is in its report. Other keywords and exceptions are as for `join`.
    If a step raises an exception, Failed has its traceback.
    """
    flags.update(workers=workers, args=args, run_id=run_id, overwrite=overwrite)
    return _commit(out, flags, lambda job: _command.run(["run", _urls.absolute(program), *_spell_all(job)], progress))


def _temporary_location(flags: Mapping[str, Flag]) -> AbstractContextManager[str]:
    deciding = ("scratch", "lambda_", "hosts", "launcher", "env_file")
    return _command.temporary_location(_spell_all({name: flags.get(name) for name in deciding}), Refused)


def _repeatable(arguments: Collection[Any]) -> list[Any]:
    """Reads the iterators among them, but for streams of rows. The command runs twice if its txn has left another job."""
    iterators = {id(one): one for one in arguments if isinstance(one, Iterator) and not isinstance(one, InMemory)}
    read = {key: list(one) for key, one in iterators.items()}
    return [read.get(id(one), one) for one in arguments]


def _ignore(table: Table, argument: Callable[[], str]) -> str:
    return argument()


def _deliver(
    out: Any,
    mode: Mode | None,
    txn: str | None,
    flags: dict[str, Flag],
    command: Callable[[dict[str, Flag], Observer], _command.Outcome],
) -> Result:
    write = _write_to(out, mode, txn, flags)
    if write is None:
        return _commit(out, flags, lambda job: command(job, _ignore))
    if txn is not None:  # It names the run, which matters if an input has no ETag.
        flags = flags | {"run_id": flags.get("run_id") or txn[:LONGEST_RUN_ID]}

    def job(location: str, into: str) -> dict[str, Any]:
        return _commit(location, flags | {"into": into}, lambda job: command(job, write.note_input)).report

    report = write.run(job, flags.get("run_id"))
    return _Commit(write.target.root, report["rows_out"], report, write)


def _write_to(out: Any, mode: Any, txn: object, flags: Mapping[str, Flag]) -> Write | None:
    """Returns None if `out` is a plain location."""
    if isinstance(out, str | os.PathLike) and mode is None and txn is None:
        return None
    if mode not in (None, *get_args(Mode)):
        raise Refused(f"there is no mode {mode!r}: use one of {get_args(Mode)}")
    if txn is not None and not (isinstance(txn, str) and txn and txn.isprintable()):
        raise Refused(f'a txn is a line of text, such as "2027-01-08", and not {txn!r}')
    if flags.get("overwrite"):
        raise Refused('overwrite is for a directory: to replace the rows of a table, say mode="overwrite"')
    from lockstep._client import _table_commit

    return _table_commit.Write(_table_commit.target_of(out), mode or "append", txn)


def _commit(out: Location, flags: dict[str, Flag], command: Callable[[dict[str, Flag]], _command.Outcome]) -> Result:
    url = _urls.url(out)
    outcome, report = _complete(flags | {"out": url}, command, Failed)
    if report is None or report["status"] != "succeeded":
        raise Failed(f"the command left no report of a finished job: {outcome.stderr}", report)
    if report.get("dry_run"):
        raise Refused("LOCKSTEP_DRY_RUN is set, so nothing was run: unset it, or call lockstep.dry_run()", report)
    return Result(url, report["rows_out"], report)


def _complete(
    flags: dict[str, Flag], command: Callable[[dict[str, Flag]], _command.Outcome], on_status_1: type[Error]
) -> tuple[_command.Outcome, dict[str, Any] | None]:
    """Runs a command with a report, and raises unless it succeeded."""
    buckets = {name: list(value) if isinstance(value := flags.get(name), Iterator) else value for name in _buckets.FLAGS}
    with tempfile.TemporaryDirectory(prefix="lockstep-") as scratch:
        report_file = Path(_text(flags.get("report") or Path(scratch, "report.json")))
        try:
            with _buckets.as_in(_spell_all(buckets)):
                outcome = command(flags | buckets | {"report": report_file})
        except OSError as error:
            if error.errno != errno.E2BIG:
                raise
            raise Refused("a filter, a list or args is too long for a command line, where Linux allows each 128 KiB") from error
        report = _read_report(report_file)
    _raise_unless_done(outcome, on_status_1, report)
    return outcome, report


def dry_run(left: Table, right: Table, *, on: Keys, out: Out, **flags: Flag) -> str:
    """Describes what `join` would do with these arguments, from the tables' metadata and a sample of their keys.

    The text has the output's schema, the plan, the workers, and an estimated time and cost.
    Raises Refused where `join` would.
    """
    return _describe(out, flags, lambda progress, job, observe: _run("join", left, right, on, progress, job, observe))


def dry_run_sql(query: str, *, tables: Mapping[str, Table] = MappingProxyType({}), out: Out | None = None, **flags: Flag) -> str:
    """Is `dry_run` for `sql`. The text also has the query's steps."""
    with _temporary_location(flags) if out is None else nullcontext(out) as location:
        return _describe(location, flags, lambda progress, job, observe: _run_sql(query, tables, progress, job, observe))


def _describe(out: Any, flags: dict[str, Flag], command: Callable[[bool, dict[str, Flag], Observer], _command.Outcome]) -> str:
    # Off here, since the answer is returned as text. Turn it on to see what the command prints meanwhile.
    progress = bool(flags.pop("progress", False))
    write = _write_to(out, flags.pop("mode", None), flags.pop("txn", None), flags)
    observe = write.note_input if write else _ignore

    def describe(location: Location, into: str | None) -> str:
        outcome, _ = _complete(
            flags | {"out": location, "into": into, "dry_run": True}, lambda job: command(progress, job, observe), Failed
        )
        return outcome.stdout

    return write.describe(describe) if write else describe(out, None)


def verify(
    left: Table,
    right: Table,
    *,
    on: Keys,
    out: Location,
    how: How = "inner",
    left_columns: Sequence[str] | None = None,
    right_columns: Sequence[str] | None = None,
    left_where: str | None = None,
    right_where: str | None = None,
    partition_by: str | Sequence[str] | None = None,
    progress: bool = True,
    # For the switches among these, see the flags in cmd/lockstep.
    **flags: Flag,
) -> None:
    """Checks every row of `out` against the two tables, with none of the join's code.

    Raises Wrong if it is not exactly their join, and Refused if it could not be checked.
    """
    flags.update(out=out, how=how, left_columns=left_columns, right_columns=right_columns)
    flags.update(left_where=left_where, right_where=right_where, partition_by=partition_by)
    _complete(flags, lambda job: _run("verify", left, right, on, progress, job), Wrong)


def _run(
    verb: str,
    left: Table,
    right: Table,
    on: Keys,
    progress: bool,
    flags: dict[str, Flag],
    observe: Observer = _ignore,
    once: Once | None = None,
) -> _command.Outcome:
    given = _command.given_now(_text(flags["out"]))
    keys = [a if a == b else f"{a}={b}" for a, b in on.items()] if isinstance(on, Mapping) else on
    with tempfile.TemporaryDirectory(prefix="lockstep-") as scratch:
        is_read_here = verb == "verify" and not flags.get("workers")  # The output may then be read-only.
        stage = Stage(Path(scratch, "staged"), None if is_read_here else _text(flags["out"]), once)
        inputs: dict[str, str] = {}
        for side, table in ("left", left), ("right", right):
            inputs[side] = observe(table, partial(_inputs.argument, stage.take(table), Path(scratch, side)))
        arguments = _spell_all({**inputs, "on": keys, **flags})
        outcome = _command.run([verb, *arguments, *stage.arguments()], progress, given)
    _inputs.check_none_was_hidden(inputs.values(), outcome.reason)
    return outcome


def _run_sql(
    query: str,
    tables: Mapping[str, Table],
    progress: bool,
    flags: dict[str, Flag],
    observe: Observer = _ignore,
    once: Once | None = None,
) -> _command.Outcome:
    given = _command.given_now(_text(flags["out"]))
    with tempfile.TemporaryDirectory(prefix="lockstep-") as scratch:
        file = Path(scratch, "query.sql")  # A command line has no room for a long one.
        file.write_bytes(query.encode(errors="surrogatepass"))
        arguments, inputs = _spell_all(flags | {"file": file}), []
        stage = Stage(Path(scratch, "staged"), _text(flags["out"]), once)
        for number, (name, table) in enumerate(tables.items()):
            if "=" in name:
                raise Refused(f"a table's name cannot have an = in it, as {name!r} has")
            argument = observe(table, partial(_inputs.argument, stage.take(table), Path(scratch, str(number))))
            inputs.append(argument)
            arguments.append(f"--table={name}={argument}")
        outcome = _command.run(["sql", *arguments, *stage.arguments()], progress, given)
    _inputs.check_none_was_hidden(inputs, outcome.reason)
    return outcome


def _text(value: Flag) -> str:
    return os.fsdecode(value) if isinstance(value, str | bytes | os.PathLike) else str(value)


def _spell_all(flags: dict[str, Flag]) -> list[str]:
    return [_spell(name, value) for name, value in flags.items() if value is not None]


def _spell(name: str, value: Flag) -> str:
    flag = "--" + name.rstrip("_").replace("_", "-")
    if isinstance(value, str | bytes | os.PathLike):
        return f"{flag}={os.fsdecode(value)}"
    if isinstance(value, Mapping) and name in ("args", "nat"):  # Elsewhere its keys are the columns, as a schema's are.
        raise TypeError(f"{name} is a mapping, whose values would be lost: give it as text")
    if isinstance(value, Iterable):
        row = io.StringIO()
        csv.writer(row).writerow(value)  # Before Python 3.13 it quotes only the line breaks that it ends its rows with.
        text = row.getvalue().removesuffix("\r\n")
        if not text:
            raise Refused(f"{name} is empty: name at least one")
        return f"{flag}=" + text.replace("\r\n", "\r\r\n")  # Go's reader of CSV drops one.
    return f"{flag}={value}"


def _read_report(path: Path) -> dict[str, Any] | None:
    try:
        report: dict[str, Any] = json.loads(path.read_bytes())
    except (OSError, ValueError):  # the command was killed, or could not write there
        return None
    return report


def _raise_unless_done(outcome: _command.Outcome, on_status_1: type[Error], report: dict[str, Any] | None) -> None:
    status = outcome.status
    if status == 0 and report:  # Popen gives 0 for any status in a process that ignores SIGCHLD, or reaps its children elsewhere.
        status = {"succeeded": 0, "refused": EXIT_REFUSED}.get(report["status"], 1)
    if status == 0 and (report or outcome.stdout):
        return
    if outcome.reason is None:  # it was killed or crashed, and a crash of Go has the status of a refusal
        raise Failed(f"the command ended with status {outcome.status}: {outcome.stderr}", report)
    raise {1: on_status_1, EXIT_REFUSED: Refused}.get(status, Failed)(outcome.reason, report)
