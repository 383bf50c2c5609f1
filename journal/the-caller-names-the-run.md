# The caller names the run

## The problem

The same command resumed a program's job, or reported it as finished. That is right only if nothing that the program depends on has changed, so [we tried to see all of it](what-steps-really-use.md):
the variables that steps looked up, names in the program's strings, words that suggest local time, the files that it opened, and what a launcher's node had.

Each patch left a smaller gap. At 0.1.0, seven known wrong answers were of this kind, and an upgraded tool on the `PATH` was an eighth. The same guesses refused right resumes: after a renewed credential,
an import of DuckDB, or a column named `RUN_ID`. A Go program showed nothing at all. A finished job could not be reported while its scheduler had no free node.

Our wrong guess was that the list of things to watch would end. It cannot, since a step may run any command.

## The rule

Only a command with the job's run id resumes or reports it. Code, arguments and declared inputs must still match. The first entry of the log has the id, and `location.Submit` compares it.
Joins and queries ignore the id, since they read nothing but their pinned inputs, unless one of those has no ETag.

| Option | Verdict |
|---|---|
| Watch more | Never complete, and each addition refused more right resumes |
| Give steps only the variables that they declare | Tried. With its variable removed, a step silently used 0 for 30, and a shell an empty string, with status 0. It does nothing for tools or files |
| A bare `--resume` | Left in a crontab, it mixes nights again |
| Never resume a program | Right, and loses hours of saved rounds to one lost machine |
| A run id | Chosen. Schedulers have one already, and keep it over retries |

## Details

- **A command with no id is refused by its unfinished job even with `--overwrite`.** Schedules that retry with `--overwrite` used to resume. They would otherwise drop their saved rounds at every retry, unnoticed.
- **A command with no id draws one.** We first meant to use the job's number. But a command may start a second coordinator before it has heard that number, and that one must know the job as its own. The number stands in only for logs that have no id.
- **The id is not the network's.** Workers reject those of any other command by an id that is new each time. Two copies of a job may run with one run id, and [must not take each other's replies](bugs/job-takes-replies-from-its-copy.md).
- **An `--env-file` may not set it**, since that file outlasts the night.
- **No field lets a program opt out.** It would be the bare `--resume` again. The join and the query are known by consisting only of Lockstep's own functions.
- **A `txn` is the id** of a job that writes to a table, unless the call gives another. It names the night already.
- **The check after each round stays.** An id says nothing about a library that changes while the job runs.

## What it gains and costs

It deleted `Program.Outdated`, the comparison of variables, the record of reads, and the questions to nodes and lab hosts: about 900 lines of the product, net. Python's audit hook no longer walks the stack, and nothing replaces `os.environ`'s methods.
No worker spends 600,000 rounds of PBKDF2 on each variable that its steps look up.

Under the same id, a changed variable is no longer noticed, nor is a finished job's changed plugin. A program's retry needs the id where the bare command used to do.

## Jobs of 0.1.0

A Go program with a `Version` resumes its job of 0.1.0 once it is rebuilt: `TestAProgramsJobThatTheLastReleaseLeftUnfinishedIsResumed`. A Python job is known by Lockstep's source, as before, since its saved shares and its shuffles go by that.
The new command refuses it and changes nothing, and 0.1.0 then finishes it. We tried both with the released executable.

**Still open,** and expected to fail: `test_a_changed_variable_does_not_get_the_old_answer_under_the_same_run_id`.
