# A new release behind `current` makes the same command another job

A command that runs in `/app/current` with a relative input is refused as another job after a deployment, though its files are the same.

**Found by.** An independent test of the operator's tools.

**How it showed.** `current` was a link to a release, in which `data` and `out` were links to shared folders. Once `current` had moved, the command had status 2. With `--overwrite` it would drop an unfinished job's saved rounds. A Python program's declared inputs are renamed in the same way. Release 08eb69c1 reports both jobs.

**Cause.** [An earlier fix](same-command-behind-a-linked-directory-is-another-job.md) begins every relative path at the kernel's name for the working directory. `releases/2/data` is neither the user's spelling nor the files' own.

**Tries that failed.** A first fix began a path at `PWD` if a link led it out of the directory. It was undone, since [some programs then never ran](python-input-behind-links-never-runs.md). These rules were built and run:

| A relative path begins at | A shell, then a scheduler | A deployment | [A deployment, with a glob over links](glob-over-links-is-another-job-after-a-deployment.md) | A Python program's linked input |
|---|---|---|---|---|
| The kernel's name (kept) | Right | Refused | Refused | Runs, but is refused after a deployment |
| `PWD`, if a link leads the path out | Right, unless one does | Right | Refused | Never runs |
| `PWD` | Refused | Right | Right | Never runs |

Pinning a program's inputs under the same name should mend the last column, but no other. No single name of the directory can serve the first two. A scheduler has only the kernel's name, so a shell must use that too, and a deployment changes it.
The kernel's name was kept because the command, Go programs, a Python program's inputs and the Python package all have it. It also keeps a running job in its release.

**Options that were weighed, and not built.**

- Following the path's links changes what a table is: a glob takes columns from `name=value` folders, and a link may lead elsewhere on each node. A wildcard has no one target.
- Taking `PWD` if the directory has any link that leads out lets an unrelated new link rename every job.
- A command could take on the logged arguments if their paths lead to the same files as its own. That fails once the old release is pruned, and cannot serve a program, whose arguments are opaque.
- A job could record the `PWD` that it began with, and a later command in that directory could take it on. That should serve every column. But it changes the claim's format, and the location must be read before the arguments are made. Go programs and the Python package make theirs first.

**Fix, for joins and queries.** The third option, with no new name for any path. A claim has only a hash of the arguments, so the command tries each directory beside its own whose links lead to the same places, and takes on the spelling that has that hash.
It looks only if its own spelling does not match, and only if its tables are reached through links. With `--overwrite`, the inputs must be listed under that spelling too, or the job would be replaced.

**Open.** It fails once the old release is pruned, and for [a glob over links](glob-over-links-is-another-job-after-a-deployment.md). A program in a new release is another job, since its own path is a part of it. All three are refusals, and absolute paths avoid them.

**Test.** `TestAJobOnLinkedTablesStaysTheSameAfterADeployment`.
