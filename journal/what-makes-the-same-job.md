# What makes a job the same job

## The problem

A command that finds its job finished reports it, with status 0. An independent review changed what a Python program reads and ran the command again. It got the old answer in five ways:
the program declared no input; it said `lockstep-inputs:`, or `lockstep_input:`; the comment stood after code; or what had changed was a library.

## A program that does not say what it reads

Its job has one more input in the log, `what it may read`. A finished job with that input is refused.

- **The run that made the job must still succeed**, when a second coordinator or a standby finds it published. `Config.Takeover` does not tell: it is also set when a later run's first coordinator dies.
  So each run has a random name, which all its coordinators log.
- **An unfinished job is resumed.** Refusing would rule out a mix of two nights' inputs, but only between runs: the same change during a run cannot be seen either. And every such program would lose its saved rounds to a Ctrl-C.
  With `--overwrite` it now begins again. It used to resume, so a nightly command with that flag would have added tonight's rounds to those of last night's failure.
- `verify` has no `Inputs`, which is the truth: it lists its tables only in its plan. Its job is in a new location each time.

## Comments

A pattern over lines cannot tell a comment from a string, and Python's own tokenizer is not on every submitter. So 50 lines follow the strings, including those nested in f-strings. Any comment with `lockstep-` or `lockstep_`, in any case, or like
`lockstep input:`, is a declaration or is refused. A `#!` line is let be. A declaration in a module that travels counts too; it used to be passed over.

## Libraries

| Option | Verdict |
|---|---|
| The whole environment | Any `pip install` would keep a job from resuming |
| Names and versions from the packages' metadata | Misses editable installs, `PYTHONPATH`, files edited in place and undeclared requirements |
| What the steps did import | Exact, but known only afterwards, and a later command must still ask Python where each name leads now |
| Ask Python where a name leads, hash the files there, and search them for more names | Chosen: one rule for every way of installing |

The first guess was that pandas would lead to a handful of libraries. With its optional imports it leads to 60, most of a 915 MB environment. Following only unindented imports would be less, but would miss pyarrow.
Measured on 32 cores that were busy with other work:

| For `import pandas` | Time |
|---|---|
| Reading all 60 on 16 threads, at first | 0.47 s, and 1.1 s of CPU |
| With no pattern for joined lines or for words | 0.35 s (0.32 to 0.52 in nine runs) |
| With the cache | 0.19 s (0.15 to 0.25) |
| Only listing their files and change times | 20 ms |

A whole job of one round on four workers, in eleven alternating runs, took 2.23 s before (1.69 to 2.70), 2.61 with an empty cache (1.93 to 3.28) and 2.47 with a full one (2.12 to 3.16).
One of 100 rounds took 6.1 to 6.6 s before, and 5.8 to 6.7 after. The load was about 40, so these are rough.

So a library's hash and names are kept in the user's cache, under the sum of its files' change times. Bytes, not times, are the version, so that a container that installs the same packages again resumes the job.
Looking for `distutils` made setuptools run and print a warning, so that name is not looked for.

No round is saved that may have run on other libraries. Those outside `site-packages` are listed after every round. The others are listed at most once a second, and before the commit, since 20 ms would double a short round.

On Lambda the function's `CodeSha256` stands for them, and each rank reports a hash of its packages, which shows a deployment in mid-job. A lab host is asked for its own libraries' hash, and its workers watch them.
Treating hosts as unknown was simpler, but would have refused every finished job there.

## An independent review

- **Hard links.** uv and conda share a file among environments: one of pandas' had 13 names here. Making another environment set its change time, so a running job did its round again, and would have failed the third time.
  The change time still says when to read a library again. Whether a file with several names was *written* is now told by its own time of modification and its directory's change time.
  That misses such a file that is edited in place and put back with its old time, within one round.
  An independent review found that a new `__pycache__` also changes the directory. So if a library is first imported in a job, a further name can still cost one round. The test had passed only with `PYTHONDONTWRITEBYTECODE` set.
- **An output inside a declared input** ran a round, failed as changed and advised `--overwrite`, which could not help. It is refused at once.
- **A library that writes into its own folder**, such as a log, fails the job, since that cannot be told from an edit of its data. The message now names the file. Numba's cache and Matplotlib passed.
- **A temporary file in a declared directory** fails a job that 767092a9 ran, and SQLite in WAL mode makes one just to read. It stays so, since a step that lists the directory may have read such a file. The message now mentions it.
- A redeployment in mid-job now has a test through a stand-in for Lambda's APIs. Two deployments of the same requirements gave the same zip, so such a one makes no other job.
- We found no shorter rule for libraries that is as safe. The search for names is shared with the program's own modules, and only the cache could go.

## What remains

A name that is in no string of the source, an import that only compiled code makes, a plugin that is found by its entry point, a C library that lies outside its package, and the environment's variables are not seen.
A file among them can be declared as an input. A new module that hides a library in mid-job is noticed only by the next command.

An independent review found that a function that is deployed anew before any rank has finished round 1 ran the job wholly on the new packages, which was recorded with the old code. After a return to the old code, its output passed for current.
The coordinator now asks the function again after round 1. That also fails a job whose first round a deployment only overlaps, though it may have run on the old code alone. We prefer that error to the wrong answer.
