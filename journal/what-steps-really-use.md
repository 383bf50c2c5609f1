# What steps really use

Of this, only the record of loaded code remains. [The caller names the run](the-caller-names-the-run.md) replaced the rest.

## The problem

[A job was known by what its source names](what-makes-the-same-job.md), as the submitter saw that. A plugin, a node's own library, a variable and an undeclared file each gave an old or mixed answer with status 0.

## The rule

A Python step's processes append what they import, run and look up to one nameless file. Forks inherit it, and a Python that multiprocessing starts opens it.
After the step the worker hashes the libraries, and reports what its orders do not have yet. The plan adds that to its state, and fails if two versions meet.
A later command gives the last plan to `Program.Outdated`, which asks the workers' machines and compares. The log's format is the same, since a plan's state was always in it.

| Option | Verdict |
|---|---|
| `sys.modules` after the step | Misses pools, `runpy`, and an optional import that failed |
| The audit event `open` | Would take source that a program reads as data for its code |
| A finder for names, and the audit event `exec` for files | Chosen |
| ptrace or seccomp | Would see C too, but a sandbox may forbid them. Not tried |

Three details follow from right jobs that must still run. A version does not depend on the library's directory, since nodes may install it in different ones.
A file outside every library that is younger than the job is taken for generated code [if steps may have written it](bugs/module-edited-in-a-run-gets-the-old-answer.md). And a worker hashes one file at a time, since a full mesh leaves it few descriptors.

The search of `import` statements stays. It covers a Python that a step starts as a plain command, which keeps no record. Its guesses at computed names, from every string of a library, are gone.

A job of 100 empty rounds that imports pandas, on two workers, took 4.8 and 4.1 s before, and 5.1 and 6.6 after. The machine was overloaded, so these are rough.

## Variables

| Option | Verdict |
|---|---|
| Give steps a fixed environment | A program would silently see another value |
| Compare all of it | No job would resume from another shell |
| Compare what is looked up by name | Chosen |

A copy of the whole environment looks up every name, and is made for most subprocesses. So it does not count, and a variable that the program's strings name [counts instead](bugs/changed-variable-still-gets-the-old-answer.md).
Names that describe a machine, a session or a credential never count. Another may still be a secret, so the log has only PBKDF2 of each value, with 600,000 rounds and the job's own salt.
The first list lacked `SSL_CERT_DIR`, which a library looked up when imported. So a finished job's command was refused from an empty environment.

## Undeclared inputs

Compiled code opens files without telling Python, so no list of them can be complete. The record says only whether a step could have read one: whether the program [imported a library](bugs/undeclared-program-that-imports-is-not-resumed.md),
opened a file, listed a directory, started a command or connected to something. Asking whether a file exists, or for its size, raises no audit event and is missed.

## Go

Go tells of opened files and variables only through `internal/testlog`. We tried to reach it with `go:linkname`, and the linker refused: `invalid reference to internal/testlog.SetLogger`.
A flag lifts that check, but users build their own executables. So a Go program names its files and variables in `Inputs`. Its [shared libraries](bugs/changed-shared-library-gets-the-old-answer.md) can be seen.
