# The output location in detail

This is how things stood at 835bd5d0, in more detail than the manual keeps. [location.md](../docs/location.md) says what is true now.

People delete output locations and use them again, and any process of the old job may be paused when they do.
On S3, its unfinished uploads outlive `aws s3 rm`. This page says how a job keeps its location to itself
all the same. The code is [`internal/location`](../internal/location/claim.go).

| Key | Is |
|---|---|
| `part-RANK-ROUND-N-JOB.parquet` | The output. `JOB` is the job's random id. Once a round has been run again, the attempt's number comes before `JOB` |
| `part-atPOSITION-RANK-ROUND-N-JOB.parquet` | The same, for files that have an order. In a lookup, `POSITION` is the number of the first row that the file's writer was given |
| `A=value/part-...-JOB-depthD.parquet` | Either, in a partition that is `D` directories down. The number tells it from a file of a job in that directory |
| `_SUCCESS` | The job's id, and its files with their rows, sizes and hashes |
| `_lockstep/claims/N.json` | Gives the location to a job. [`N.first` has the same bytes](bugs/damaged-claim-loses-saved-rounds.md). Claims are numbered and create-once, and the highest counts. One is void unless the claim before it is the one that it names, or [all before it have expired](bugs/expired-old-claim-voids-the-new-job.md) |
| `_lockstep/JOB/log/`, `state/`, `report.json` | That job's [log](../docs/protocol.md#the-log), checkpoints and report |
| `_lockstep/JOB/manifest.json` | A copy of that job's `_SUCCESS`, while another job removes its files |
| `_lockstep/JOB/overwritten` | Written before `_SUCCESS` by a job with `--overwrite`. From then on that job replaces nothing |
| `_lockstep/in-use-JOB` | Written before the job's claim. A claim with nothing else of its job arrived late or was refused, and the next job passes over it |
| `_lockstep/verdict-JOB-N` | Whether the job has got the location back with claim `N`, or has given way. Create-once, and kept like the claim. If it is damaged, the claim is tested again |
| `_lockstep/create-once` | Where the store was tested for create-once |
| `_lockstep/publishing*` | On MinIO and versitygw, unfinished uploads that name the files being published |
| `_lockstep/scratch` | On S3, an unfinished upload into which the server copies files to [recheck](../docs/store.md#damage) them |
| `_lockstep/removing-*`, `_lockstep/bins/` | The [fence](#removing-files) of a removal: unfinished uploads on S3, directories otherwise |
| `_lockstep/staged/` | In a directory, the files that wait to be published. On S3 they are unfinished uploads |

## What a command does with what it finds

| The location holds | The command | With `--overwrite` |
|---|---|---|
| Nothing | Begins a job | The same |
| This job, unfinished | Resumes it | The same |
| This job, finished | Reports it | Runs it again, and replaces the output |
| This job, finished, if its program does not say what it reads | Is refused: the output may be out of date | Runs it again, and replaces the output |
| Such a job, unfinished | Resumes it | Begins a job that replaces it |
| This command's job, but an input was added, changed or removed since it began | Is refused, and names the input | Begins a job that replaces it |
| Another job, or only its output | Is refused | Begins a job that replaces it |
| This job's `_SUCCESS`, and a log that has lost its end | Fails, and leaves the output alone | Begins a job that replaces it |
| This job's files, or some of them, under a `_SUCCESS` that is damaged, cut short or empty | Publishes that again | The same |
| A job that was refused after its claim, for want of direct links say | Passes over it, and finds what was there before. An unfinished job then writes another claim, and resumes | The same |
| An output that the command has as an input, such as one partition | Is refused | The same |
| Anything that Lockstep did not write | Is refused, and names it | The same |

A refusal or failure that suggests `--overwrite` ends with what that would delete: the rows, the files and up to ten partitions.

A job is known by its program, arguments, inputs and, unless it is elastic as a join is, its number of workers. The program's code counts as an input: its
`Program.Version`, which the join has, or else a hash of its executable. If `lockstep run` built that from a directory, on Linux, the hash is instead of its source,
its toolchain and all the settings of its build, so another checkout resumes the job. That does not go for a program that calls C, or is built with `-toolexec`, `-asmflags`, `-gcflags` or an external linker's flags. A program names its inputs in
`Program.Inputs`; the join leaves out files that have another suffix and are not Parquet, such as a `README.md`. It names every other file of both tables, with its ETag, or its size and time if it has none, or in a directory its inode, size and
both times. So a file that was only copied, touched, linked or given another mode counts as changed. While a job runs, a file that is added is not part
of it, and one that changes fails it when it is next read.

A file counts as Lockstep's only if `_SUCCESS` or a committed log lists it, with its size, or a log that has been rolled back lists or has withdrawn it. It must also be named for that job, but a name is not enough.
If the store does not answer, the command ends: `--overwrite` never replaces a job because it could not read it. What a killed `verify` leaves in `_verify-*` is passed over.

A location is refused if it lies in a partition of another output, at any depth. A job looks for that before its claim and after it.
In a path, `..` means what it does to the operating system, and nothing is published or removed through a symbolic link that leads out of the location.
Of a partition that is such a link, `--overwrite` removes only the link.

## The rules

1. **Only a submitter begins a job.** Its first coordinator claims the location for it. Every later coordinator, and
   every standby, is told the job's id, and ends if the location has passed to another job. A command takes its turn when it writes its claim, not when it
   starts. One that was paused before that finds what a later command would, or fails if the location was emptied meanwhile.
2. **A new job writes its claim, destroys what earlier jobs have staged, and only then lists the location.** If an old
   job has got a file in by then, the new one is refused. Since it may be refused later still, a job with `--overwrite` spares the files of
   jobs whose logs are there, and their inventories. It destroys those once it is committed, and then lists the location again.
3. **A job stages all that is to become visible, `_SUCCESS` too, then reads its claim, and only then publishes.** So a
   process that wakes late has either lost what it staged, or sees that the location is not its own.
4. **To destroy anything that does not bear its id, a job lists, then reads its claim, and destroys only what it had
   listed.** Nothing of a later job can be on that list. Uploads of other programs, and of jobs in locations below this
   one, are left alone.
5. **Just before it publishes `_SUCCESS`, a job lists the location.** It must find its own files, with their sizes, and nothing else that is visible, except
   in another job's location below it. So a job fails if the file system folds two partitions' names into one. Whoever reports success has synced `_SUCCESS`.

MinIO lists an upload only under its exact key, so rule 2 would find none of an old job's files. A job that cannot find its own
by a prefix therefore stages an [inventory](../internal/location/inventory.go) of them, under a key that every job knows, before it reads its claim.
So does a job on versitygw, also for `_SUCCESS`: that server lists no upload that it is completing, and cannot abort one, so the new job waits for it.
An inventory has two copies, each with a hash. The second is read if the first is gone or damaged.

`--overwrite` touches the earlier output only once the new job is committed, and has checked its staged files: in a directory by their hashes, and on S3 by the sizes and
checksums of their parts. It then keeps a copy of `_SUCCESS`, and removes that. In a directory the old files go next. On S3 they go once the new ones have been published,
since only then can those be [rechecked](../docs/store.md#damage). The new `_SUCCESS` comes last. A reader may find no `_SUCCESS` for that long, but never one
over a mixture. If the job is lost in between, the same command finishes it.

An unfinished job keeps its `--overwrite` when it is resumed without the flag. A job that has published its files does not, so an output that is restored over them is safe from it.

A coordinator also reads its claim every 5 s, and fails the job if it has gone. That is not needed for safety: it only stops paying for workers sooner.

A job that has been displaced by `--overwrite` publishes nothing, but goes on with its rounds while the later job may yet be refused. If that is refused, the job writes another claim and
carries on, and so do its standbys. It fails once the later job has saved a round, or after 30 s. Those begin again if it is committed or taken over meanwhile.

A refused job can go on after all, if its command is run again at the moment of the refusal. So under any claim but its first, a job begins, goes on or removes other jobs' logs only after it has read
the log of every job that has claimed since it last had the location, and found no saved round. A commit without any round counts as one. That is enough, however many were refused:

- To publish, or to remove visible files, a job saves a round and then reads its claim. One that has saved none once a later claim is written can do neither, unless it claims again and passes the same test.
- A saved round stays in the log, and only a job that has finished removes that log. Its own claim is then among those that are tested.
- The test does not depend on which claims are void, which a late copy of a claim can change, nor on which jobs were refused.

The first outcome of that test is written down with create-once before anything is done under the claim, and it alone counts. If the test has failed, the job is not resumed, and its command needs `--overwrite`.
Nothing is ever done under such a claim, so commands and later tests pass over it, and the job that it gave way to goes on.
If the test has passed, the claims below stay fenced whatever their jobs save later, so the job's next test leaves them out.
The store may lose an outcome. So a job that another has given way to destroys every staged `_SUCCESS` before it publishes or removes anything,
and a claim that has given way is not passed over while `_SUCCESS` is its job's.

## Removing files

A process can be paused between the look that allows a removal and the removal. So it opens a **fence** first, and a visible file or `_SUCCESS` is removed only through that.
Every job closes all fences before it publishes `_SUCCESS`. A remover whose fence has closed must look again, and then finds that it is no longer in charge. So once a job has finished, no job that began earlier removes anything, not even files that you restore. A command with `--overwrite` that was paused before its job began is like one that you give when it wakes, and replaces them.

| In | A fence is | To close it |
|---|---|---|
| A directory | A bin, into which the files are moved | Destroy the bin |
| S3 | A lease of 4 s by the store's clock. The deletes are presigned, and expire with it. An unfinished upload shows the lease while a delete may be on its way | Wait for the lease and 2 s more, if there is such an upload |

A lease that proves too short, as on a slow link, is followed by one four times as long, up to 17 minutes. Only a job that follows an interrupted removal waits, or one that may not abort uploads. The bucket's policy must allow presigned deletes, whose signatures are 30 s old when they are sent.

## After a rollback

A file may turn out to be lost when others are visible already. The job then [goes back](../docs/protocol.md#rollback), and its
earlier coordinators, which may be paused in the middle of publishing, are held off by the same rules, with the log in the
place of the claim:

- Before it publishes `_SUCCESS` or removes an earlier output, a coordinator also checks that the log has no later entry.
- Before it publishes after a rollback, it destroys the withdrawn uploads and every staged `_SUCCESS`, and only then lists the
  location. It removes a `_SUCCESS` that lists withdrawn files, and then those files.

A coordinator that has taken over does the same with every file of the job that its log does not commit, since the store may have lost the entry that named it.

A withdrawn name is never used again. Withdrawn files that were visible stay until then, with no `_SUCCESS` over them.

If an unfinished job is copied between a directory and S3, the files that it had staged count as lost, and it goes back to make them again.

## What is left open

No store that we use can make a create-once write to one key depend on another key. Each of these is among the [known issues](../README.md#known-issues), which link to what was tried.

- **Between emptying an S3 location and the next job's claim, an old job can still publish.** If it had read its claim
  just before the emptying, files may appear, or `_SUCCESS` over none of its files. That coordinator takes such a `_SUCCESS` back, and if it has died, its
  successor or a standby does. If all of the job's processes have died, it stays. The next job refuses such a location, or with
  `--overwrite` removes that `_SUCCESS` before it claims. In a directory this cannot happen, as long as `_lockstep` is removed
  with the rest. To be safe on S3, stop a job before you empty its location.
- **A store can carry out a delete after its fence has closed**, if it checks no signature, as LocalStack, or stalls after accepting the request. That can take a restored file, and on MinIO and LocalStack,
  which have no conditional delete, a later job's `_SUCCESS`. That job's command, run again, puts it back.
- **A visible file that is lost between the last listing and `_SUCCESS`** is like one lost after `_SUCCESS`. `status` and the same command name it.
- **On S3, damage that only a recheck shows is found after the earlier `_SUCCESS` has been removed.** The earlier files stay until the job has made its own again.
- **A job with `--overwrite` that is refused over 30 s after its claim has stopped the job that was running there.** That job's command resumes it from its saved rounds.
- **On MinIO and versitygw, repeated emptyings can delete both copies of an inventory**, if a job has just read one each time. The location is then refused, with the key
  of the uploads to abort once no earlier job is running.
- **A process that wakes late can leave working files and uploads behind**, under its own job's id. The same command, or the next job to finish
  there, removes them, except for uploads on MinIO, which expires those by itself.
