# Programs in detail

This is how things stood at 835bd5d0, in more detail than the manual keeps. [programs.md](../docs/programs.md) says what is true now.

## Calls

In Go, a rank can also ask any one other, at any time in the round. That is no collective, and need not be the same when a step runs again.

```go
r.Serve(func(ctx context.Context, from lockstep.Rank, key []byte) ([]byte, error) {
    return table[string(key)], nil           // in a goroutine of its own; it may block until ctx ends
})
value, err := r.Call(ctx, owner, key)        // waits for the reply, or until ctx ends
```

- A rank serves until the round is saved, also after its step has returned. So a replacement must call `Serve` too, even if it is `Replaying`.
- A call waits for a server that is late or being replaced, and a request may then be handled twice. To do without a slow rank, call another as well, and cancel the loser.
- A handler's error is its own rank's step's. The caller never sees it, so make a refusal a reply.
- Do not change a request or a reply once it is sent. Each may have 256 MiB, but about 256 KiB is best. Only the number of open calls bounds their memory: two for each server fill a link.
- When all ranks call all others, each should begin with the rank after itself.

## Reading a table

```python
# lockstep-input: {args}/variants
def step(r):
    batches = r.read(f"{r.args}/variants", columns=["sample_id", "depth"], where="quality >= 30")
    r.write(r.shuffle(batches, by=["sample_id"]))
```

A program declares a table, and each rank reads its share [as a join would](../docs/tables.md): a directory, a file, an `s3://` URL, a glob or `@FILE`, with the same
columns, [filters](../docs/join.md#filters) and refusals. In Go, `input.Declare` wraps the program, and `input.Values`, `Nullable` and `Lists` give a batch's columns: see
[examples/relatives](../examples/relatives/main.go) and `go doc -all lockstep/input`.

- The shares, in order of rank, are the table as it was when the job began. They are of about equal size, and the same in every round and on every worker. Reading is no collective.
- A filter skips row groups but moves no row to another rank. If it picks one end of a sorted table, few ranks get rows.
- Batches are fetched as they are needed, and have about 4 MiB at most. A row may have 1/32 of `--memory`. If a share takes too long for one round, read `part=(i, n)` of it in each: the i-th of n slices, from 0.
- In Python the result is a `pyarrow.RecordBatchReader`, which can be read once: by a loop, `read_all()`, DuckDB, Polars, `shuffle` or `write`. The last two hold all of it in memory.
  It has its schema even with no rows. Its types are those that pyarrow reads from the files, except that a dictionary's index may be wider, and only Polars sees an enum's order. An ordered categorical is refused.
- A table that a join would refuse refuses a Go job before any step. A Python program may declare other files and open them itself, so there the first `r.read` of it ends the job.
  So it does if over 1,000 of its files do not seem to be Parquet. Another job's output that is unfinished or has lost a file refuses any program that declares it.

## In Python

- [Each step is a new process](#a-step-is-a-process), under the Python that `lockstep` was installed for, or `LOCKSTEP_PYTHON`, or `python3`: 3.11 or later, with pyarrow 22 or later for tables. An older pyarrow is refused.
  The file travels with the job, and so do the modules and packages beside it that it imports. The data files of a package that has an `__init__.py`, and modules that it finds by
  computed names or through `sys.path`, stay on the disk. An edit of any of them makes another job, and fails a step that then opens the file.
- `step` is a plain function, and `r` is valid until it returns. An exception that interrupts a call of `r`, as an alarm's may, fails the job even if it is caught.
- NumPy arrays and Arrow tables travel as their buffers. Other values are pickled.
- `"min"` and `"max"`, or `min` and `max`, pass NaN on, as NumPy does. Arrays that are combined must have one shape.
- `shuffle` and `write` take whatever `pyarrow.table` does, such as a DuckDB query or a data frame. A frame's index becomes a column, unless it has no name and is 0, 1, 2 or, for `write`, any range.
- Readers take the first file's columns for those of the whole output. If the files' types differ, the job has one more round that rewrites them with those,
  and fails if a column would be lost, or a value or the order of categories changed.
  If any file is from a pandas frame, it also fails if pandas would round integers, in a column, a list or a struct, that it reads exactly from its own file.
  A later file may lack columns, which are then NULL.
  Floats and decimals mix only where converting them rounds nothing. Views are written as plain arrays. Files with no rows come last, and a table with no columns makes none.
- A key's rank depends on its value alone, not on its type's width, unit or encoding, so two shuffled tables can be joined. NULLs go together, as do NaNs.
  A string goes with the number, boolean, UUID, or ISO date or time that it spells, such as `'007'` with 7, and the decimal 0.1 with the double 0.1.
  Keys that an engine calls equal only after it rounds one or reads another spelling, as DuckDB does `'7.4'` and 7, do not go together: cast them first.
  Types that differ between ranks are widened, or the call raises if that would change a value. A column with no values has no say.
  Ordered categories get the one order that agrees with all ranks'. If those leave it open, sorted numbers and times stay sorted; otherwise the call raises. Views and run-end encoding come back as plain arrays.

What a program of either kind prints goes to the standard error.

[One command](../docs/lambda.md#a-program-of-your-own) puts either kind of program on Lambda.

## A step is a process

Every round imports the program anew and calls `step` once. No global, thread or open file reaches the next round: only what `r.save` was given.
A rank that returned false is called again if another returned true.

Threads and forked processes may call `r` while the step runs. When it returns:

| What is left | What happens |
|---|---|
| A thread or a `multiprocessing.Process` that is no daemon | The job fails at once. Join it |
| A daemon thread that can still reach `r`, or any process that the step forked | The same. While a global holds `r`, so does every thread that has one of the program's functions |
| An executor or a pool with a task | The same. Wait for the result |
| An idle executor, pool or manager | It is shut down |
| Any other daemon or process, such as a `subprocess` | It is killed, whatever it is doing |

Then `atexit` handlers run, and open files are flushed.

NumPy, pandas, pyarrow, SciPy, scikit-learn and DuckDB 2 stay loaded, so with them a round costs tens of milliseconds. Import them before any other library or code:
otherwise a worker imports them twice. Other libraries, such as Polars, are imported in every round, so give each round enough work to pay for that.

## Work that any rank can do

A job gets exactly its ranks, unless its Go program sets `Elastic`. Nothing that it keeps may then belong to a rank, so `Load` fails. In return it runs on the workers that it can get,
and may be resumed with another `--workers`, for which `Replan` is called. [This small program](../test/faults/testdata/chores/main.go) is one.

| Use | To |
|---|---|
| `Plan.Least` | Let a round be saved once so many ranks have finished, and [the others have no worker](../docs/protocol.md#any-number-of-workers). Their reports are nil, so plan their work again |
| `Saved.Absent` | Give nothing to ranks that have no worker |
| `Plan.Done`, `Plan.Retry` | Say that the job has got on, and that a round takes up what the last one left. [Giving up](../docs/protocol.md#failures) goes by them. If `Done` stays the same, a round that loses a worker is no progress |
| `Plan.Discard`, `Plan.DiscardAll` | Keep some of the last round's files, or all files after the first `SparedRounds`, out of the output |
| `Put`, `Get` | Keep data that any rank can read, in this round and later ones |
| `Scratch` | The same for data that need not fit in memory. It is written as a stream, and steps and `Plan` can read any range of it |
| `Post`, `About` | Leave a note that outlives the worker, and read another rank's note and share |
| `Missing`, `Elapsed` | Tell whom not to wait for, and whether this worker has come too late for its share |
| `Rest` | Wait until no rank that is needed still works on its own share |

A round with `Least` should call no collective, since that waits for every rank.

## The same job

A command reports a finished job only if it can tell that the output is current. So a program says what it reads:

| It reads | Python | Go |
|---|---|---|
| Files | `# lockstep-input: {args}/variants` for each input | `Program.Inputs` |
| Nothing | `# lockstep-input:` | `Inputs: lockstep.NoInputs` |

If it does not say, its finished job is refused: give `--overwrite`, or ask `lockstep status`. Its unfinished job is resumed with no check of what it reads, or begins again with `--overwrite`.

**A declaration** stands on a line of its own, and names a directory, a file, an `s3://` URL, a glob or `@FILE`. `{args}` stands for `--args`. Those in the modules that travel with the program count too.
The output may not be inside an input. Any other comment with `lockstep-` or `lockstep_` in it is refused.

**Files that a step opens itself** are listed after each round. If they have changed, the round is not saved and the job fails. The round is run again if they may have been
others for a while: an object was written, a declared directory changed in any way, or a link or a directory on the way to a file was replaced. The third time in one round the job fails, and can be resumed.
A temporary file counts, such as the one that SQLite keeps beside a database: declare the file or a glob, not its directory.
Some such changes [leave no trace](../README.md#known-issues), so prefer `r.read`.

**Libraries** are whatever a Python program may import and what that may import in turn, however it is installed, and Python itself. They are compared by their files' bytes, so installing the same again in the same place changes nothing.
A job fails if they change while it runs, also if one writes into its own folder, other than in `__pycache__` or a hidden file. Their hashes are cached in `~/.cache/lockstep`. Lab hosts answer for their own, and on Lambda the function's code stands for them.

The source is searched for names, and each round adds [what its steps really loaded](what-steps-really-use.md), and the variables that they looked up.
That misses the operating system's C libraries. Declare such a file as an input.
