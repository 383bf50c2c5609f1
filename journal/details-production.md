# Standbys, builds and sizing in detail

This is how things stood at 835bd5d0, in more detail than the manual keeps. [production.md](../docs/production.md) says what is true now.

## Surviving the loss of that machine

If the machine is lost, the workers end after 30 s, and the same command on another machine redoes the unsaved
round. To carry on unattended instead, run the services apart from the job, on two machines, A and B, under
whatever restarts your daemons. They keep nothing and serve any number of jobs. On both, with one secret:

    touch /etc/lockstep.env && chmod 600 /etc/lockstep.env                 # as the user who runs them
    echo "LOCKSTEP_SECRET=$(openssl rand -hex 32)" >> /etc/lockstep.env    # once; copy it to the other

    lockstep relay      --env-file /etc/lockstep.env --listen :7402 --metrics 127.0.0.1:9402
    lockstep rendezvous --env-file /etc/lockstep.env --listen :7400,:7401 --relays A:7402,B:7402 --metrics 127.0.0.1:9400

Then each night, on A and then on B:

    lockstep join ... --rendezvous A:7400,B:7400 --standbys B:7410
    lockstep coordinator --standby --out s3://b/out/$NIGHT --listen :7410 --advertise B:7410

- Open ports 7400 to 7402 and 7410 to 7413, with no proxy in front of the rendezvous: it must see the workers' addresses.
- Each worker resolves the names in `--relays` for itself, and takes the rendezvous's answer only if it gets none. Of a name with several addresses, all take the same one. An IP address is passed on as it is, so give one that workers can dial.
- Workers register with every rendezvous, so either will do. Links that exist need neither.
- The standby takes no `--env-file`: export the secret and the AWS settings. It needs the submitter's permissions,
  and it must be [the submitter's build](#upgrading): for a program of your own, that program's executable.
- It takes over once the coordinator has not answered for 3 s, and keeps the workers. It ends with the job, so
  start it anew after a `join` that resumes. Ask `lockstep status --json` for the outcome, not its exit status.
- If it takes the job from a coordinator that is alive, `join` takes it back, up to three times, and the standby goes on standing by.
- Ctrl-C stops the job for it too, even while the coordinator and the store are away, as long as it can reach the submitter's ports. So with `--standbys`, a second Ctrl-C is ignored for the 13 s that this may take.
- It stands by for the first job that it sees, and ends if that job's location is moved, emptied or overwritten. With
  `--overwrite`, start it once `lockstep status` shows the new job.
- Relays carry only what neither punching nor forwarding can ([nat.md](../docs/nat.md)). If `bytes_relayed` in the
  report is much above zero, their links set the job's speed: add some.

**The secret** signs every certificate, so whoever has it can join any job. Workers never get it. It must be 64 random
hex digits, since anyone who can reach a service can test guesses offline. Change it
between jobs, on all services at once. Without one, `join` makes its own for that run.

**Upgrades.** Services, coordinators and the worker function must speak one version of the protocol. A job that finds
another in its workers, in all of its rendezvous, or in all of its relays when it needs one, is refused with both
numbers. To upgrade without a gap, run old and new services side by side and list both.

**Clocks** need agree only roughly: a service whose clock is more than three hours ahead of the coordinator's takes the
workers' certificates for expired, and says so: a rendezvous in the job's `reason`, and a relay on its own standard error.

## Upgrading

All workers, coordinators and standbys of one run must be the build that submitted it. A job that meets a worker of another build is refused,
or fails if it has saved a round, and says to run `lockstep deploy`. A standby of another build ends instead of taking over.

- For the join, `verify`, `gen` and Python programs, the same build means the same source of Lockstep, however and for whatever processor it was built.
  So the released wheel works with a function from `make lambda` at that release, and so does a Go program that calls `join.Run`.
- For a Go program of your own it means the same bytes. Given a directory, `lockstep run` and `lockstep deploy` build the same ones from the same source, release of Go and `GOFLAGS`,
  in any directory and on any machine. An executable that you built yourself matches only itself, so give both commands that file.
- If the workers have another system or processor than the submitter, `run` builds for both, and the job is known by both. It asks the function for its processor.
  For lab hosts, or a function that does not say, it goes by `--arch`, which is `amd64` by default. From Go, set `Job.WorkerExecutable`.
- Give a lab host's `--executable` the submitter's executable, or the `bootstrap` in the zip that `lockstep deploy --zip` writes. A standby needs that too.
- C is compiled only if your own module has some, or with `CGO_ENABLED=1` or `-race`. Go's cache misses a changed header, so a program with C is built from scratch each time.
  Its bytes depend on the machine's C compiler, so deploy and submit it from one machine. Shared libraries are no part of the bytes, and are not compared.
- A script that starts your program stands for that program. To learn which it is, it is first run with the arguments `coordinator --build`.
- The rendezvous and the relays need only the same version of the protocol.

Resuming is another matter. A new build may resume a job if the program declares the same `Version`, as the join does until a release changes it.
A Python program's [libraries](../docs/programs.md#the-same-job) are a part of its job.

After an upgrade of Lockstep, deploy the function again and restart the services. [The changelog](../CHANGELOG.md) has the other steps. What b816a44 or 767092a9 left in a location is treated so:

| Job | Its command | Other commands |
|---|---|---|
| Finished | Reports it, if the program says what it reads, and that and its `Version` are the same. It is refused for a Python program, for a join of b816a44, and for a job of b816a44 with an input in a directory, whose files now have other versions | `status`, `report` and `verify` read it, and `--overwrite` replaces it |
| Unfinished | Is refused. Finish the job with the release that began it | `status` reads it, and `--overwrite` starts again. On MinIO, if b816a44 stopped while it published, first abort the uploads that the refusal names |

Do not let an older release write to a location that this one has used. b816a44 cannot read this one's log either, so upgrade whatever runs `status` or `report`.

## Sizing

`--workers auto`, the default, takes the fewest workers that a model expects to be within half a second, or 5%, of the fastest
number. It stays within Lambda's quota for the function, what lab hosts expect with their `--workers`, or the lab machine's cores and memory;
`--concurrency` names a limit instead. A job without spares leaves one place of the quota free, for the replacement of a frozen worker, unless it needs the memory.
A job that is resumed keeps its number. Choosing lists the tables, and reads a few rows and up to 512 footers of each (all, if a filter leaves too few of those), before the first worker is launched,
so a number that you give saves that time. One that is over the quota is cut to it for a join, and refused for a program that needs its ranks.

From 64 workers, on Lambda or its model, one in 40 of a join's workers is a [spare](details-protocol.md#spares), so 1,000 give 975 ranks. `--spares` names
another number. The report counts them apart, as `workers` and `spares`. A job that is resumed keeps its ranks.

`--dry-run` lists the inputs and the output location, reads the footers and a sample of each table, and starts and writes nothing. It prints the files and rows,
the output's columns, the likely plan, the workers and the memory that each should have, and an estimate of time and cost.
With `--report` these are `workers`, `estimate` and `notes` in a report that has `dry_run` set. It works on macOS too.

- The estimate is [a model's](estimate.md). It assumes that no worker dies, and that each row of the larger table has one partner. Footers
  do not show a join that multiplies rows or drops most of them.
- It refuses what a run would refuse, by the same code, except where that takes writing or reading rows: a store that is read-only or ignores
  create-once, a damaged page, or a row that is too large for a worker.

For the main job's share of 6M rows a worker, [measured under the model of AWS](past-benchmarks.md#memory-and-cost) before the join was redesigned.
[The slice](past-benchmarks.md#what-the-slice-showed) has since confirmed that 2 GiB is the cheapest, and nearly as fast:

- **The cheapest is 2 GiB.** At 625 Mbit/s, workers of 2, 4 and 8 GiB all take 11.0 to 11.3 s, and those of 2 GiB cost 40% of what those of 8 GiB do.
- **The fastest is 8 GiB with a link of 2,400 Mbit/s,** which AWS gives on request: 8.3 s, for 1.7 times the lowest cost. Without a faster link it is 4 GiB, by 3%.

To size a job yourself:

- If the smaller table does not fit, uncompressed, in about a fifth of all workers' memory, the join [spills](../docs/join.md#spilling). That takes longer, and loses the larger table's order.
- Beyond that, more workers add link rate. Every row is read and written over a link, and in a shuffle nearly every row crosses one more.
  [benchmarks.md](../docs/benchmarks.md) has what that came to.
- Outside the lab, `--memory`, `--lifetime`, `--link-rate` and `--link-burst` enforce nothing and only describe the platform, so keep them true to the
  function. The estimate and the rounds go by them. A job plans for less than `--memory` if the function or a lab host has less. On Lambda the link is taken to have 625 Mbit/s and a burst of 300 MiB; if you give a rate, give its burst too.
