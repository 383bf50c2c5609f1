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
- [one-hop](one-hop.md): shortcuts held up the grid's own links; they wait for it, give way in trouble, and are not the default.
- [absent-corners](absent-corners.md): frames go around a corner that is absent or slow, by three hops if they must.
- [choked-machines](choked-machines.md): workers that share a slow link are found by their address, and count as missing.
- [columns-on-machines](columns-on-machines.md): one hop of the grid stays inside a lab host, and what the writes to peers carry.
- [healing-links](healing-links.md): the kernel's retransmissions, not pings, tell a dead link from a slow worker.
- [without-tcp-info](without-tcp-info.md): the socket's queues stand in for it, so the rules of healing stay the same.
- [doctor](doctor.md): counts and measurements in place of a table, and how to time a link that has a burst.
- [other-places](other-places.md): plain processes where namespaces are forbidden, and services that need only POSIX, for a Mac.
- [four-thousand-ranks](four-thousand-ranks.md): rosters grew as the square of the ranks, and empty outboxes were the coordinator's heap.
- [no-inbound-port](no-inbound-port.md): the coordinator dials the relays, which report a silent worker; a silent relay convicts nobody.
- [proven-paths](proven-paths.md): only an answer proves a way to the coordinator or a tunnel, and when a worker dials again.
- [shared-services](shared-services.md): what one certificate or one address can take from a service, and where versions go.

## Rounds and faults

- [few-frames](few-frames.md): credit that both ends assume and sampled acknowledgements, so that a pair costs about one frame.
- [calls](calls.md): requests and replies in one frame each way, repaired by the caller, and kept clear of dead ranks.
- [early-start](early-start.md): round 1 begins at each worker as it arrives, while links are punched.
- [any-number-of-workers](any-number-of-workers.md): a rank without a worker is closed and never renumbered, and a job that has too few gives its places back.
- [spares](spares.md): one worker in 40 waits without a rank, so that a job waits for neither its slowest cold start nor a replacement's.
- [start-and-end](start-and-end.md): the coordinator's own requests, traced; the inputs are listed once, and most of the rest must stay in a row.
- [streams](streams.md): offer, grant, data, and a sender keeps what it sent, so that every loss is one case.
- [exchange-types](exchange-types.md): named fields for frames without an allocation, and a hash of every frame to show that a refactoring changed nothing.
- [only-the-join-abandons](only-the-join-abandons.md): no user's round is excused from the totals, and the join compares each request with the one that was answered.
- [notes-are-json](notes-are-json.md): a plan cannot read its last notes, which deleted 1,400 lines; and what is kept for earlier releases.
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
- [one-rule-for-slow-workers](one-rule-for-slow-workers.md): the join judges nobody, `ReplaceSlow` needs two constants, and why starvation and probes stay.
- [seconds-of-a-fault](seconds-of-a-fault.md): where a fault's seconds go, and a slow link in the build.
- [a-slow-half](a-slow-half.md): a join goes on without half of its workers, and ranks that come late get rows.
- [giving-up](giving-up.md): outages and deaths end a job only at its deadline, and only what its steps do is counted.
- [quota](quota.md): a synchronous call tells a queued invocation from a lost one, and a failed worker's process exits.
- [supervision](supervision.md): the submitter starts the next coordinator, with a longer timeout each time.
- [mismatched-collectives](mismatched-collectives.md): a stream's digest begins with its collective, and the coordinator compares the calls that heartbeats list.
- [collectives](collectives.md): a pipelined ring for large arrays, and messages whose senders a receiver learns through the tree.
- [deploying](deploying.md): the lab is a package that a function does not link, and one command uploads a program.
- [a-program-is-its-bytes](a-program-is-its-bytes.md): one reproducible build and a hash of it, in place of a search for all that a program is made from.
- [public-api](public-api.md): a plan ends a job, values travel as CBOR, and the command is a user of `Run`.
- [shuffle-places-text-by-its-value](shuffle-places-text-by-its-value.md): a string goes to the rank of the number or date that it spells, since SQL joins them.
- [keys-that-round-alike](keys-that-round-alike.md): two shuffles are compared by the types of their keys, and a group says that they are not joined.
- [programs-read-through-lockstep](programs-read-through-lockstep.md): the first plan deals out a table's rows, and Python gets them as small Parquet files.
- [python-programs](python-programs.md): the step runs in a child that the worker watches by its CPU time, and a key is hashed by its value.
- [what-makes-the-same-job](what-makes-the-same-job.md): a program says what it reads or its finished job is refused, and its libraries are known by their bytes.
- [a-python-step-is-a-process](a-python-step-is-a-process.md): each step is forked from a parent with four libraries loaded, and the garbage collector says whether a thread can reach the round.

## The store

- [staging-output](staging-output.md): output waits in unfinished uploads, so that no worker can make a file appear.
- [fenced-removals](fenced-removals.md): a delete passes a fence that is opened before the look, and only a job that follows an interrupted one waits.
- [goroutines-that-a-step-leaves](goroutines-that-a-step-leaves.md): a round does not end while a goroutine of its step has the `Round`; profiler labels and a weak pointer tell.
- [whose-location](whose-location.md): a claim fences a job whose log was deleted, and the chains of requests at a job's two ends.
- [other-stores](other-stores.md): on MinIO a job leaves an inventory of its uploads, and a claim names the one before it.
- [each-buckets-own-way](each-buckets-own-way.md): the coordinator learns each region for the workers, and no credentials or payment are guessed.
- [stores-that-cannot-work](stores-that-cannot-work.md): which tests of a store every job can afford, and which only `doctor`.
- [recheck](recheck.md): the store sums spans that it has never summed, workers read where it cannot, and one inventory serves for two.
- [store-requests](store-requests.md): a request is sent again when it stops moving, not at a deadline.
- [paced-writes](paced-writes.md): putting off a flush, and turns for all large writes, so that workers keep within a prefix's writes.
- [the-main-jobs-seconds](the-main-jobs-seconds.md): the model and the slice traced, with the burst and without; the roofline; why the buckets are still saved, and every footer read.
- [slow links](slow-links.md): few downloads at once, and what a replacement does first in a lookup.
- [hedging](hedging.md): a request that lags gets a twin, and parts grow until a prefix can take them.
- [large requests](large-requests.md): one size of part, one threshold for hedges, a window for refusals, and what each deletion cost.
- [bytes-in-flight](bytes-in-flight.md): transfers with the store overflowed the link's queue, and every all-to-all waited for a lost packet.
- [distributed-store](distributed-store.md): SeaweedFS with a gateway on each machine, and one filer so that create-once holds.

## The join

- [lookup](lookup.md): a rank reads its keys first and asks for their partners once, so the large table never moves.
- [wrong-plan](wrong-plan.md): the lookup that took 20 times a shuffle was a frame that compressed too well.
- [waves](waves.md): each file is read once in one request, and one wave is written while the next comes in.
- [small-waves](small-waves.md): a wave gives what the uplink carries until the next part is due, and no download pauses.
- [answers again](answers-again.md): a wave copies what the one before was answered.
- [many files](many-files.md): listings side by side, packed footers, one request for a small file, and why the coordinator still reads the footers.
- [downloads before the plan](downloads-before-the-plan.md): planning is bound by the limit on reads, so a worker fetches one file meanwhile, and no more.
- [leftover-round](leftover-round.md): a rank that is replaced, late or out of memory leaves its rows to the others.
- [leftover-or-stealing](leftover-or-stealing.md): discarding a late rank's file, keeping a part of it, and stealing within the round, side by side.
- [text-files](text-files.md): how a file with no footer is divided, why a quoted line end never splits a row, and where types differ from DuckDB's.
- [comparing-readings-of-text](comparing-readings-of-text.md): whole readings of a CSV file are compared, and doubt names the option that decides.
- [morsels](morsels.md): one definition for Parquet and text, and for work that is divided by its output.
- [late-in-any-stage](late-in-any-stage.md): what keeps a healthy rank from leaving its work while it waits for the network or knows its rows only roughly.
- [engine-types](engine-types.md): plans that name no rank, rows that are read again and not held, and which copies of some work count.
- [spilling-reviewed](spilling-reviewed.md): spilling was exact under faults, but killed the smallest workers; and what it costs.
- [smaller-before-again](smaller-before-again.md): work that outlasts a worker, or kills it, is planned smaller before it is tried again.
- [parts-that-fit-a-life](parts-that-fit-a-life.md): a join whose partitions take most of a life to load is spilled into smaller parts.
- [work-by-the-piece](work-by-the-piece.md): seals, deals and a cover replace leaving, resting and leftover rounds.
- [uneven-and-faulty-jobs](uneven-and-faulty-jobs.md): eight hard jobs against their clean twins, with every run.
- [slow-links](slow-links.md): a gauge for each link, a round that ends to go on without many slow ones, and rounds that fill a life.
- [unequal-links](unequal-links.md): each rank gets a portion of the rows and the buckets that fits its link.
- [who-is-late](who-is-late.md): estimates that make fewer needless copies, the price of the minute, and steady deaths.
- [disturbed-rounds](disturbed-rounds.md): the coordinator tells the planner when faults have held a round up, and such a round decides nothing for good.
- [the-end-of-a-round](the-end-of-a-round.md): a worker keeps the input and the second copies that a round has fetched, and why short lives still cost.
- [rounds-that-run-on](rounds-that-run-on.md): a round may last three minutes if that finishes its step.
- [seals](seals.md): a durable beginning of a file can count by itself, on S3 and in a directory.
- [passes-that-workers-outlast](passes-that-workers-outlast.md): while workers keep dying, a shuffle or a fill is given up and cut into small passes.
- [steady-deaths](steady-deaths.md): workers that keep dying save their morsels, and successors seal their buckets by quarters.
- [spools](spools.md): a rank keeps all parts of a spool in one object for each seal, with a sum in every block and a small index for each part.
- [selective-scans](selective-scans.md): filters drop rows and are evaluated once, and a scan's time was in copying and checking indexes.
- [planning-steps](planning-steps.md): the planner plans one step at a time, and gives up one that does not fit.
- [running-a-step](running-a-step.md): each lookup of a chain has its own goroutine and memory, and a fill uses more cores by making several morsels at once.
- [steps](steps.md): a query is a sequence of joins' worth of work, and spilling is a rewrite into more of them.
- [schedule](schedule.md): dealing morsels and buckets to whichever ranks are there, lost match flags, and why a job ends.
- [match-flags](match-flags.md): an owner records which keys it has heard, and the rest are told in the next round, so a lost flag voids no file.
- [filling-by-pull](filling-by-pull.md): rows are fetched from whoever can make them, when a request is late, and whom a maker waits for.
- [second-copies-at-scale](second-copies-at-scale.md): on 1,000 workers needless second copies feed on themselves, so they are rationed.
- [agreeing-who-is-slow](agreeing-who-is-slow.md): a jury of askers must find a rank late before it gets second copies, in place of waits that grew with the ranks.
- [the-build-comes-first](the-build-comes-first.md): on a link that is slower than told, reading ahead gives way to the build.
- [two-downloads](two-downloads.md): after the build too, such a link gets only two downloads, and their pace tells it from a slow store.
- [the-ends-of-a-full-size-run](the-ends-of-a-full-size-run.md): publishing and footers are bound by one machine's cores, and the start by the network, so neither was changed.
- [links-slower-than-told](links-slower-than-told.md): copies of late owners' buckets slowed the makers that everybody waited for, so the own fill comes first.
- [merged-requests](merged-requests.md): corners merge small requests, and three loops in which load made more load.
- [the-tail-of-a-thousand](the-tail-of-a-thousand.md): why the last of 1,000 ranks were late, and what small calls cost.
- [quick-evictions](quick-evictions.md): the rival design, which replaces a suspect at once, and why it lost.
- [buckets-and-pages](buckets-and-pages.md): a partition is saved by bucket, and any server can give the next page of an answer.
- [requests-after-a-fault](requests-after-a-fault.md): five deaths cost 16 s because buckets were read in small ranges, and footers were read again for each morsel.
- [operators](operators.md): wants go to the source and batches to the sink, which unfused the matcher with the same CPU time and the same bytes.
- [milestones](milestones.md): a replacement loads what its predecessor saved in the same round, and why ten deaths among 1,000 took so long.
- [planner-and-executor](planner-and-executor.md): two packages and one cost function, and what was tried for a shorter start.
- [coordinator-apart-from-its-io](coordinator-apart-from-its-io.md): why the protocol has a package and a configuration of its own.
- [deletions](deletions.md): the mechanisms that the redesign replaced, and what going without each costs; a later search for dead and repeated code, which found 100 lines.
- [filters](filters.md): literals are brought to the stored values, so a filter cannot fail on a row, and a rejected row is one with no key.
- [trusted-statistics](trusted-statistics.md): a list of what each writer gets right, in place of a list of its mistakes, since every Polars before 2.1 has some.
- [sql-parser](sql-parser.md): a small parser that refuses what it could misread, DuckDB's rules for names, and a bound tree checked by running it in DuckDB.
- [sql-optimizer](sql-optimizer.md): a condition that may fail sends down a copy that cannot, joins are ordered greedily by a sample, and count(DISTINCT) is two groupings.
- [broadcast](broadcast.md): bitmaps say no cheaply in a table that every rank holds, and a short key lies in one cell.
- [ranges](ranges.md): every range join is two bounds on words, and jump pointers pass over the intervals that have ended.
- [sql-kernels](sql-kernels.md): every exact number is an int64 until a value needs more, and a generator holds types, values and errors to DuckDB.
- [one-entry-for-each-function](one-entry-for-each-function.md): a kernel belongs to a signature, an incomplete entry stops the program, and a filter passes a node if it reads only its keys.
- [speed-of-functions](speed-of-functions.md): an automaton answers whether a pattern matches, and logarithms have their own kernels for their rounding.
- [aggregates-without-order](aggregates-without-order.md): rows become records that sort, variances come from exact sums, and a quantile of a huge group takes two passes.
- [subqueries-are-joins](subqueries-are-joins.md): subqueries, set operations and grouping sets are rewritten as joins and groupings, so the workers need no operator for them.
- [nested-data](nested-data.md): a subquery over a row's own list becomes lambdas, and takes no join.
- [sideways](sideways.md): the planner reads a small table whole, and its keys rule out row groups of a large one.
- [sql-cliffs](sql-cliffs.md): outer joins by an inequality, nested `NOT IN`, grouping sets with `DISTINCT`, and a list that all rows have.
- [order-of-a-subquery](order-of-a-subquery.md): a subquery's order is carried up as keys, and whatever needs it sorts by them.
- [identity-and-scope-in-the-binder](identity-and-scope-in-the-binder.md): what makes two terms or two sets of rows the same, and the checks that replace panics.
- [windows](windows.md): a partition that is too large is cut into segments, which borrow summaries of each other.
- [sql-sums-of-floats](sql-sums-of-floats.md): two fixed bins give the same bits in any order, for twice the time of plain addition.
- [groups](groups.md): a table that finds a group by its hash and compares afterwards, and why combining shrinks but never stops.
- [sorting](sorting.md): places that stay even between samples, for hot keys and long ones too.
- [drawn-queries](drawn-queries.md): tables that really spill without a hook, and the errors that only Lockstep meets.
- [buffers-and-files-reviewed](buffers-and-files-reviewed.md): poisoned buffers, listings of odd names, and memory that wide tables had lost.
- [sql-review](sql-review.md): a limit that picked its rows twice, ranges in other spellings, and what held.
- [seeing-the-answer](seeing-the-answer.md): a printed result is committed like any other, to a place whose name says whose it is.
- [partitioned-output](partitioned-output.md): one encoder for all partitions, and a rank's files count together or not at all.
- [even-writing](even-writing.md): giving each rank dense and sparse rows evened the writing where matches cluster, but saved no time, and was deleted.
- [guards](guards.md): counts that every join keeps decide `--expect` and `--min-matched`; a job with other guards is another job.
- [computed-keys](computed-keys.md): `--on` takes SQL, and every spelling that named columns still does.
- [choices-that-wait](choices-that-wait.md): a plan can choose by a count of rows, which settles the width of a sum and the pairs that a limit needs.
- [runaway-jobs](runaway-jobs.md): the textbook's estimate is 1,700 times too high on the main job's keys; the coordinator enforces what no sample shows.
- [kinds-of-join](kinds-of-join.md): one copy of each row decides whether it has a partner, and readers tell that rank which keys exist.
- [share-cache](share-cache.md): where a prefix's limit holds up the requests for keys, a rank fetches its share once and keeps it.
- [join-heavy-keys](join-heavy-keys.md): a sampling round finds heavy keys before a row moves, and each gets a grid of ranks.
- [heavy-in-bytes](heavy-in-bytes.md): only an owner sees a key's bytes, so it reports them; and what else outgrew a worker's memory.
- [join-keys-and-index](join-keys-and-index.md): keys meet in the narrower type, and a word's hash stands for the key.
- [join-rounds](join-rounds.md): a round is 256 MiB a rank, compressed on slow links, and a slow reader gets less of it.
- [join-speed](join-speed.md): build rows are held row by row, and buffers sized by the share, since memory was the cost.
- [fresh-memory](fresh-memory.md): a worker asks for huge pages, and a small share gets small batches, since touching memory is its main cost.
- [cpu-profile](cpu-profile.md): where a join's CPU goes. Its ratio to DuckDB hangs on whether the host has taken free memory back.
- [cpu-of-queries](cpu-of-queries.md): what every job paid before its first row, when to collect garbage, and what is left of the gap to DuckDB.
- [starting-a-job](starting-a-job.md): what fifteen processes did before the first row, and why busy neighbours raise the CPU of DuckDB as they do ours.
- [what-a-table-is](what-a-table-is.md): a file or a column is read, reported or refused, and metadata is rebuilt column by column.
- [committed-files](committed-files.md): a table is its committed files or is refused, and a file's name says where the record is, so a plain table pays nothing.
- [tables-from-python](tables-from-python.md): a list declares what Delta and Iceberg keep apart from their files, and what it cannot declare is refused.
- [declared-schema](declared-schema.md): a Delta or Iceberg table's schema renames and widens each file's fields; 234 of 238 public tables, and 50,000 files in 5 s.
- [tables-in-memory](tables-in-memory.md): a frame becomes files that are named after their bytes, and the command converts no text.
- [deleted-rows](deleted-rows.md): the reader shows a file with deleted rows as a shorter one, so no count or operator knows of them.
- [forms-of-inputs](forms-of-inputs.md): old lists are rewritten in the schema alone; what helps with shredded variants; which hidden files an output may hold.
- [commit-to-tables](commit-to-tables.md): workers write files in a table's own form, and its library commits them once for each txn.
- [overwrite-from-the-table-itself](overwrite-from-the-table-itself.md): a table's files are refused as the input of its overwrite, since the checks that made them safe had no end.
- [parquet-pages](parquet-pages.md): our own page reader and writer, on the library's metadata.
- [packed-rows](packed-rows.md): a build row is packed once, by a code from a sample, and nothing is compressed between ranks.
- [partner-dictionaries](partner-dictionaries.md): a partner is copied and hashed once for a row group, and the plan says which strings are plain.
- [dictionary-vectors](dictionary-vectors.md): columns stay encoded from page to page, and a dictionary is kept for as long as it pays.
- [output-codec](output-codec.md): Zstandard pays only where the link is clearly the limit, and none of its options makes it much cheaper.
- [zstd-from-known-matches](zstd-from-known-matches.md): the output's pages without a search, and partners as matches in place of a dictionary.
- [copied-chunks](copied-chunks.md): pages that pass through whole were not encoded again, and why that was deleted.
- [cheap-pages](cheap-pages.md): the CPU of reading, gathering and writing pages, change by change.
- [reader-steps](reader-steps.md): a reader looks ahead at indexes, so that one long entry does not shorten every step.
- [a-workers-cycles](a-workers-cycles.md): the profile beside the prototype's and the floor, and what stands between them.
- [absent-keys](absent-keys.md): a Bloom filter from the owners, when few rows match, and why bursts of prefetches fail.
- [cliffs](cliffs.md): drawn tables against DuckDB, the causes of the slow ones, and those that are still slow.
- [recut-chunks](recut-chunks.md): a page that many ranks want, or that is in a row group too long for a life, is read by a few, and written again in small parts.
- [wide-row-groups](wide-row-groups.md): how a wide or shared row group is read in few requests, and once.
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
- [the-model](the-model.md): the main job on one machine, with smaller workers and a slower clock, from an overlay at build time.
- [roofline](roofline.md): the slice from 33 s to 11.5, what each change gained, and each second that is left.
- [last-seconds-of-the-slice](last-seconds-of-the-slice.md): the final code's timeline and each second of it; two requests fewer, and six things that gained no time.
- [lab-machines](lab-machines.md): on many machines each gateway gets a block of its machine's ports.
- [launcher](launcher.md): the submitter runs a scheduler's command for each worker, and a queue is not a quota.

## Checking

- [baseline](baseline.md): the first whole version, its figures, and the final version against it.
- [workload](workload.md): a row is a function of the seed and its number, so any process can write any part.
- [verifying-without-joining](verifying-without-joining.md): sums of products of hashes check a join without forming a pair; how it finds files, and its speed.
- [simulator](simulator.md): the coordinator and the exchange are pure state machines, which one seeded queue can drive.
- [broken-on-purpose](broken-on-purpose.md): each promise broken in the code, and the test that notices.
- [fault-runs-on-the-engine](fault-runs-on-the-engine.md): how a run holds a join that goes on without its workers, and what it requires of it.
- [independent-review](independent-review.md): a checker that needs no common clock, and what its fault runs found.
- [second-independent-check](second-independent-check.md): fault runs, old cases and old outputs after run ids, receipts and shortcuts, and the promises that they did not judge.
- [third-independent-check](third-independent-check.md): fault runs and a reading after seals and deals found no wrong answer, and three jobs that never end.
- [fourth-independent-check](fourth-independent-check.md): two tests that failed by chance, the margins of others, and fault runs after sealed spools, with commits to tables.
- [fifth-independent-check](fifth-independent-check.md): the long targets after the rewrite, two regressions and two mutants that they found, rounds that end by the clock, and the promises that no run had judged.
- [rare-failures-of-fault-tests](rare-failures-of-fault-tests.md): making each delay certain found the orders of events that repeats had not, and a wrong count of replacements.
- [tests-that-fail-by-chance](tests-that-fail-by-chance.md): under stalls, slow disks and late workers, one race in a standby and one budget with no margin showed.
- [the-manual-against-the-product](the-manual-against-the-product.md): the commands of 0.1.0's documents on today's code, and scripts for the known issues that had none.
- [review-of-changed-tests](review-of-changed-tests.md): which tests became weaker after 08eb69c1 and after 0.1.0, and which fixes were undone to see their tests fail.
- [faults-without-chance](faults-without-chance.md): pauses and seeds take the chance out of the fault tests, and each restored test has its mutant.
- [code-review](code-review.md): what a reading by someone else found, what was mended, and what was left.
- [a-first-reading](a-first-reading.md): four questions that an engineer new to the project tried to answer, and what got in the way.

## Measuring

- [test-time](test-time.md): why tests stalled under the race detector, and how all of CI shares one budget of cores.
- [where-the-time-goes](where-the-time-goes.md): the main job on 1,000 workers beside its limit, by phase, by request and by what was waited for.
- [cost-of-fixes](cost-of-fixes.md): the slice, the model and the main job before and after the fixes of 0.3.0.
- [a-full-network](a-full-network.md): the main job, a slow machine and a cut among 1,000 workers, before and after the work on congestion.
- [full-size-again](full-size-again.md): what the second version met on 64 machines, and what is left between it and a minute.
- [full-size](full-size.md): on 64 machines packets were the cost, and a thousand ranks must not all ask the slowest.
- [the-store-as-a-route](the-store-as-a-route.md): frames take the store when forwarders and relays are too weak, beneath the exchange and without a flag.
- [fewer-trips-through-the-store](fewer-trips-through-the-store.md): three hops in small objects, rows that come unasked, and calls that are read back when a worker on their way fails.
- [exchange-through-the-store](exchange-through-the-store.md): the rival, made fair, ties on 16 workers.
- [query-against-rivals](query-against-rivals.md): the query that is timed against Spark and Daft, its size, how its answers are checked, and TPC-H on five machines.
- [distributed-rivals](distributed-rivals.md): how Spark and Daft are tuned and timed; Daft builds on whichever table is named first.
- [report-page](report-page.md): at most 125 lines, each with its fastest and slowest rank, and no script.
- [last-measurements](last-measurements.md): The redesign on 17 and 64 machines, with the full job.

## Correctness before speed

- [cost-of-the-fixes](cost-of-the-fixes.md): the rounds take as long as before, but reading the output back more than doubles the slice's time.
- [cost-of-the-fixes-since-08eb69c1](cost-of-the-fixes-since-08eb69c1.md): the slice takes as long as before.
- [a-morsel-is-its-plan](a-morsel-is-its-plan.md): what a morsel gives depends on its logged plan alone, or the step begins again.
- [checks-of-contents](checks-of-contents.md): the engine compares keys and pieces by their hashes, since right counts hid wrong rows.
- [receipts](receipts.md): a lookup proves with three sums that each key got its own answer, once.
- [rare-paths-meet](rare-paths-meet.md): a campaign forces each of the planner's rare paths under each way to recover, and counts the pairs that ran.
- [meaning-in-the-type](meaning-in-the-type.md): the binder knows units, zones, calendars, categories and collations.
- [an-output-describes-itself](an-output-describes-itself.md): each file has its partitions' types and its footer's checksum.
- [the-caller-names-the-run](the-caller-names-the-run.md): only the same run id resumes or reports a program, in place of guesses at what it depends on.
- [what-steps-really-use](what-steps-really-use.md): a job is known by what its steps have loaded and read.
- [errors-that-may-pass](errors-that-may-pass.md): one place asks the SDK which errors of AWS are worth another try.

## Details and past figures

What the manual once held, and now leaves out.

- [a-shorter-manual](a-shorter-manual.md): what stayed in docs/, what moved here, and why.
- [details-tables](details-tables.md): how each layout is recognised, and the rarer rules for types and metadata.
- [details-store](details-store.md): when a request is hedged, what counts as an answer, and what each server does with damage.
- [details-lambda](details-lambda.md): deploying, the quota, and what transfer would cost for the full job.
- [details-join](details-join.md): waves, when work is late, and how memory is divided.
- [details-programs](details-programs.md): types in `shuffle` and `write`, the elastic API, and what makes a library.
- [details-protocol](details-protocol.md): flow control, every failure with its timer, and the detector's rules.
- [details-nat](details-nat.md): healing, limits on strangers, and the times to link each pair of NATs and 4,000 ranks.
- [details-location](details-location.md): every key, and why claims and fences are enough.
- [details-production](details-production.md): standbys, what counts as one build, and what older releases left.
- [details-lab](details-lab.md): the gateways' rules, and the model's distributions.
- [past-benchmarks](past-benchmarks.md): earlier figures from one machine, also for links, skew, meshes and the dry run.
- [past-fault-runs](past-fault-runs.md): each review's and campaign's results, and what the suites draw.
- [past-full-size](past-full-size.md) and [past-full-size-first](past-full-size-first.md): the whole job on 64 machines, in two earlier versions.
- [past-runs-on-machines](past-runs-on-machines.md): the scale model, and Spark and Daft on 17 machines.

## Bugs

Each bug has an entry in [bugs/](bugs/README.md).
