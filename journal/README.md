# The journal

An entry for each key decision: the problem, the options with their figures, why one won, and what we got wrong.
Each says what was true when it was written. [docs/](../docs) says what is true now.

## Links through NAT

- [punching](punching.md): both ends dial when they read the roster and then wait, so no server has to say "now".
- [link-cost](link-cost.md): Go's TLS handshake, then our own records on one loop, for 1.9 kB an end and not 32.
- [standard-tls](standard-tls.md): Go's own TLS and poller cost under 5% on the main job, so our records and poller went.
- [why-tcp](why-tcp.md): QUIC took four times the CPU, and only a kernel acknowledges for a frozen worker.
- [mesh-parts](mesh-parts.md): one loop, a type for each part of the mesh, and a healing policy with no kernel.
- [detours](detours.md): a worker asks its neighbours for a way to a peer, and only once links have stopped coming.
- [topology](topology.md): the full mesh where links are the limit, and the grid where cores are.
- [healing-links](healing-links.md): the kernel's retransmissions, not pings, tell a dead link from a slow worker.
- [doctor](doctor.md): counts and measurements in place of a table, and how to time a link that has a burst.
- [other-places](other-places.md): plain processes where namespaces are forbidden, and services that need only POSIX, for a Mac.
- [shared-services](shared-services.md): what one certificate or one address can take from a service, and where versions go.

## Rounds and faults

- [few-frames](few-frames.md): credit that both ends assume and sampled acknowledgements, so that a pair costs about one frame.
- [early-start](early-start.md): round 1 begins at each worker as it arrives, while links are punched.
- [spares](spares.md): one worker in 40 waits without a rank, so that a job waits for neither its slowest cold start nor a replacement's.
- [start-and-end](start-and-end.md): the coordinator's own requests, traced; the inputs are listed once, and most of the rest must stay in a row.
- [streams](streams.md): offer, grant, data, and a sender keeps what it sent, so that every loss is one case.
- [exchange-types](exchange-types.md): named fields for frames without an allocation, and a hash of every frame to show that a refactoring changed nothing.
- [recovery](recovery.md): a death redoes one rank's share, measured against redoing the round.
- [short lives](short-lives.md): sizing rounds and handovers when workers do not live much longer than a round.
- [loading](loading.md): what a new worker does first is counted apart, so that rounds do not shrink to nothing.
- [rollback](rollback.md): what the store loses is computed again, from the round that made it.
- [log-and-takeover](log-and-takeover.md): the log holds rounds alone; who has a rank is learned again from the workers.
- [tickets-and-revocations](tickets-and-revocations.md): a ticket is good once, and workers carry signed evictions across a takeover.
- [failure-detection](failure-detection.md): one detector for a worker that is gone, another for one that is frozen.
- [late-links](late-links.md): nobody is cut off while the rendezvous is down, or while it still gains links.
- [who-is-cut-off](who-is-cut-off.md): the mesh reports the routes that it lacks, and one rule picks the end to replace.
- [stragglers](stragglers.md): workers report what they get of CPU and link, and one far below the median is replaced; what a late death costs.
- [who-is-waited-for](who-is-waited-for.md): a worker lags while it has work in hand and moves few bytes, whatever the cause.
- [quota](quota.md): a synchronous call tells a queued invocation from a lost one, and a failed worker's process exits.
- [supervision](supervision.md): the submitter starts the next coordinator, with a longer timeout each time.
- [mismatched-collectives](mismatched-collectives.md): a stream's digest begins with its collective, and the coordinator compares the calls that heartbeats list.
- [collectives](collectives.md): a pipelined ring for large arrays, and messages whose senders a receiver learns through the tree.
- [deploying](deploying.md): the lab is a package that a function does not link, and one command uploads a program.
- [public-api](public-api.md): a plan ends a job, values travel as CBOR, and the command is a user of `Run`.
- [python-programs](python-programs.md): the step runs in a child that the worker watches by its CPU time, and a key is hashed by its value.

## The store

- [staging-output](staging-output.md): output waits in unfinished uploads, so that no worker can make a file appear.
- [whose-location](whose-location.md): a claim fences a job whose log was deleted, and the chains of requests at a job's two ends.
- [other-stores](other-stores.md): on MinIO a job leaves an inventory of its uploads, and a claim names the one before it.
- [store-requests](store-requests.md): a request is sent again when it stops moving, not at a deadline.
- [slow links](slow-links.md): few downloads at once, and what a replacement does first in a lookup.
- [hedging](hedging.md): a request that lags gets a twin, and parts grow until a prefix can take them.
- [large requests](large-requests.md): one size of part, one threshold for hedges, a window for refusals, and what each deletion cost.
- [bytes-in-flight](bytes-in-flight.md): transfers with the store overflowed the link's queue, and every all-to-all waited for a lost packet.
- [distributed-store](distributed-store.md): SeaweedFS with a gateway on each machine, and one filer so that create-once holds.

## The join

- [lookup](lookup.md): a rank reads its keys first and asks for their partners once, so the large table never moves.
- [wrong-plan](wrong-plan.md): the lookup that took 20 times a shuffle was a frame that compressed too well.
- [waves](waves.md): each file is read once in one request, and one wave is written while the next comes in.
- [leftover-round](leftover-round.md): a rank that is replaced, late or out of memory leaves its rows to the others.
- [leftover-or-stealing](leftover-or-stealing.md): discarding a late rank's file, keeping a part of it, and stealing within the round, side by side.
- [milestones](milestones.md): a replacement loads what its predecessor saved in the same round, and why ten deaths among 1,000 took so long.
- [planner-and-executor](planner-and-executor.md): two packages and one cost function, and what was tried for a shorter start.
- [deletions](deletions.md): the mechanisms that the redesign replaced, and what going without each costs.
- [filters](filters.md): every comparison is ranges of sort keys, for rows and statistics alike, and a rejected row is one with no key.
- [partitioned-output](partitioned-output.md): one encoder for all partitions, and a rank's files count together or not at all.
- [runaway-jobs](runaway-jobs.md): the textbook's estimate is 1,700 times too high on the main job's keys; the coordinator enforces what no sample shows.
- [kinds-of-join](kinds-of-join.md): one copy of each row decides whether it has a partner, and readers tell that rank which keys exist.
- [share-cache](share-cache.md): where a prefix's limit holds up the requests for keys, a rank fetches its share once and keeps it.
- [join-heavy-keys](join-heavy-keys.md): a sampling round finds heavy keys before a row moves, and each gets a grid of ranks.
- [heavy-in-bytes](heavy-in-bytes.md): only an owner sees a key's bytes, so it reports them; and what else outgrew a worker's memory.
- [join-keys-and-index](join-keys-and-index.md): keys meet in the narrower type, and a word's hash stands for the key.
- [join-rounds](join-rounds.md): a round is 256 MiB a rank, compressed on slow links, and a slow reader gets less of it.
- [join-speed](join-speed.md): build rows are held row by row, and buffers sized by the share, since memory was the cost.
- [fresh-memory](fresh-memory.md): a worker asks for huge pages, and a small share gets small batches, since touching memory is its main cost.
- [what-a-table-is](what-a-table-is.md): a file or a column is read, reported or refused, and metadata is rebuilt column by column.
- [tables-from-python](tables-from-python.md): a list declares what Delta and Iceberg keep apart from their files, and what it cannot declare is refused.
- [parquet-pages](parquet-pages.md): our own page reader and writer, on the library's metadata.
- [dictionary-vectors](dictionary-vectors.md): columns stay encoded from page to page, and a dictionary is kept for as long as it pays.
- [reader-steps](reader-steps.md): a reader looks ahead at indexes, so that one long entry does not shorten every step.
- [cliffs](cliffs.md): drawn tables against DuckDB, the causes of the slow ones, and those that are still slow.
- [large-pages](large-pages.md): a page of many megabytes is expanded as it is read, and Snappy is cut where its encoders cut it.
- [ordinary-tables](ordinary-tables.md): a disagreement belongs to a column, and a semi join counts duplicates instead of holding them.
- [other-readers](other-readers.md): valid Parquet that pyarrow, pandas, Polars or fastparquet get wrong, and what the writer avoids.
- [row-frames](row-frames.md): rows are sorted by destination into shared sheets, and compressed by column.
- [estimate](estimate.md): footers and a model of links, cores and waits give a job's time, and its number of workers.
- [output-order](output-order.md): a build row's matches go side by side, which makes the output smaller.

## The lab

- [lab-network](lab-network.md): netlink, and 64 gateways to a namespace, start 1,000 workers in under two seconds.
- [lab-processes](lab-processes.md): a supervisor process and parent-death signals leave nothing behind, even after SIGKILL.
- [lab-faults](lab-faults.md): faults wait for events, not for times.
- [cloud-model](cloud-model.md): a splicing proxy for S3, and signals, not cgroups, for a share of the CPU.
- [yardsticks](yardsticks.md): a slice of the main job and a scale model of it stand in for a thousand functions.
- [lab-machines](lab-machines.md): on many machines each gateway gets a block of its machine's ports.

## Checking

- [baseline](baseline.md): the first whole version, its figures, and the final version against it.
- [workload](workload.md): a row is a function of the seed and its number, so any process can write any part.
- [verifying-without-joining](verifying-without-joining.md): sums of products of hashes check a join without forming a pair; how it finds files, and its speed.
- [simulator](simulator.md): the coordinator and the exchange are pure state machines, which one seeded queue can drive.
- [broken-on-purpose](broken-on-purpose.md): each promise broken in the code, and the test that notices.
- [independent-review](independent-review.md): a checker that needs no common clock, and what its fault runs found.
- [code-review](code-review.md): what a reading by someone else found, what was mended, and what was left.
- [a-first-reading](a-first-reading.md): four questions that an engineer new to the project tried to answer, and what got in the way.

## Measuring

- [test-time](test-time.md): why tests stalled under the race detector, and how they are run now.
- [full-size-again](full-size-again.md): what the second version met on 64 machines, and what is left between it and a minute.
- [full-size](full-size.md): on 64 machines packets were the cost, and a thousand ranks must not all ask the slowest.
- [exchange-through-the-store](exchange-through-the-store.md): the rival, made fair, ties on 16 workers.
- [distributed-rivals](distributed-rivals.md): how Spark and Daft are tuned and timed; Daft builds on whichever table is named first.
- [report-page](report-page.md): at most 125 lines, each with its fastest and slowest rank, and no script.
