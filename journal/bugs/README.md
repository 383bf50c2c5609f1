# Bugs

An entry for each bug that was found after b816a44, most of them by an independent review. Those still open are among the [known issues](../../README.md#known-issues).

- [a-detour-into-a-choked-corner-is-not-reported](a-detour-into-a-choked-corner-is-not-reported.md): Among 1,000 ranks, about 50 sound ones waited 5 s for calls whose detour led into a choked machine. It cost only time.
- [a-fault-came-after-the-job](a-fault-came-after-the-job.md): A test of the collectives failed on a busy machine, because one of its faults had not been injected.
- [a-fill-through-the-store-outlasts-its-step](a-fill-through-the-store-outlasts-its-step.md): With `--exchange store`, a worker took a batch of an attempt that was given up, after it had begun the next.
- [a-hedge-counts-against-a-filter](a-hedge-counts-against-a-filter.md): `TestAFilterForOneChromosomeReadsATenthOfTheTable` failed once on a busy machine, with 10.7% read where 6.6% is usual.
- [a-label-in-group-by-spoils-equal-literals](a-label-in-group-by-spoils-equal-literals.md): `SELECT 1 AS v, lag(x, 1) OVER ... GROUP BY 1, 2` was refused, since 1 was "not the same for all rows".
- [a-leftover-round-resets-the-count-of-rollbacks](a-leftover-round-resets-the-count-of-rollbacks.md): A store that lost every upload made a job go back more than three times, if one of its runs had a leftover round.
- [a-locked-thread-took-the-emulators-with-it](a-locked-thread-took-the-emulators-with-it.md): A test's S3 server ended a thread as it stopped, and another test's processes died with that.
- [a-named-index-is-lost-if-a-column-has-its-name](a-named-index-is-lost-if-a-column-has-its-name.md): The index of `groupby("depth").agg({"depth": "count"})` was missing from the output, with status 0.
- [a-note-changes-another](a-note-changes-another.md): One note of a plan decided whether another was copied, and whether others stayed together.
- [a-programs-filter-compares-stored-values](a-programs-filter-compares-stored-values.md): The `where` of `r.read` and `input.Read` ignored collations, the order of categories and Spark's legacy calendar, so it chose the wrong rows with status 0.
- [a-query-compares-ordered-categories-as-text](a-query-compares-ordered-categories-as-text.md): `ORDER BY`, `<` and `max` went by the text of ordered categories, so the greatest of low, mid and high was mid.
- [a-query-joins-and-unites-durations-of-different-units](a-query-joins-and-unites-durations-of-different-units.md): A query compared and united durations by their stored integers, so 7,000 s equalled 7 s.
- [a-query-joins-on-a-key-with-a-collation](a-query-joins-on-a-key-with-a-collation.md): A query compared strings that have one of Spark's collations byte by byte, so brca1 did not meet BRCA1.
- [a-query-turns-variants-and-geometries-into-their-bytes](a-query-turns-variants-and-geometries-into-their-bytes.md): After `UNION ALL`, `CASE` or `DISTINCT`, a variant was a plain struct and a geometry a `BLOB`.
- [a-rank-that-has-rested-is-never-late](a-rank-that-has-rested-is-never-late.md): A rank that had waited for the others' keys could no longer find itself late, and held its round up for 65 s.
- [a-rank-that-waits-for-a-dead-maker-leaves](a-rank-that-waits-for-a-dead-maker-leaves.md): A healthy rank of a short shuffle sometimes leaves its work as late after another rank has died.
- [a-reader-began-as-its-round-ended](a-reader-began-as-its-round-ended.md): A new round could miss a reader of the last one when it waited for them.
- [a-request-count-went-by-the-load](a-request-count-went-by-the-load.md): `TestAJobKeepsToItsRequestsAndBytes` counted the second look that follows a hedged completion.
- [a-request-is-handled-after-its-call-has-returned](a-request-is-handled-after-its-call-has-returned.md): After a pause of 2 s in a corner of the grid, old copies of requests were handled behind later calls and a Barrier, and a job succeeded with old values.
- [a-second-of-throttling-ends-a-join-on-lambda](a-second-of-throttling-ends-a-join-on-lambda.md): A join with `--workers auto` failed at once if Lambda answered one question about the function with 429 or 500.
- [a-slow-link-keeps-the-rate-of-a-short-download](a-slow-link-keeps-the-rate-of-a-short-download.md): A link that turned slow after a short, quick download was reported at its old rate.
- [a-small-input-was-downloaded-twice](a-small-input-was-downloaded-twice.md): A read of under 1 MiB never waited for the download that had begun during the plan.
- [a-starved-worker-is-never-throttled](a-starved-worker-is-never-throttled.md): `TestAThrottledWorkerIsSlowAndCanStillBeFrozenFromOutside` waited for a pause that a starved worker never gets, and its own signal could be merged with the lab's.
- [abandoners-grow-with-ranks-squared](abandoners-grow-with-ranks-squared.md): An entry of the log grew with the square of the ranks, if many of them left their rows.
- [abandonment-hides-a-step-that-is-not-deterministic](abandonment-hides-a-step-that-is-not-deterministic.md): A rank that abandoned its sends hid that a step was not deterministic.
- [about-gives-a-wrapped-share](about-gives-a-wrapped-share.md): In a Go program that declares a table, `r.About` gave other bytes than the plan's share in round 1, which `Decode` turned into a zero value.
- [absurd-repeats-panic](absurd-repeats-panic.md): An absurd `bench --repeats` failed with a step's panic, where it should be refused.
- [adopted-workers-do-not-hand-over](adopted-workers-do-not-hand-over.md): Workers that a new coordinator had adopted did not hand over before their deadline.
- [advice-that-makes-another-job](advice-that-makes-another-job.md): Following the advice of a failed job got the next command refused.
- [advised-workers-do-not-do](advised-workers-do-not-do.md): A join ran out of memory with the number of workers that its refusal had asked for.
- [advised_lifetime_fails_again](advised_lifetime_fails_again.md): A job that was resumed with the lifetime that it had asked for failed again, and asked for more.
- [aggregate-within-any-is-of-a-single-row](aggregate-within-any-is-of-a-single-row.md): `SELECT 'x' = ANY(array_agg(tag)) FROM t` gave a row for each row of the table, and `(SELECT sum(t.n) FROM unnest([1]))` did too.
- [alias-of-a-correlated-exists-in-where-panics](alias-of-a-correlated-exists-in-where-panics.md): `SELECT EXISTS (... u.id < t.id) AS x FROM t WHERE x` ended in the panic "lost column", and so did such an `IN`.
- [all-null-file-changes-the-type](all-null-file-changes-the-type.md): A column that was all NULL in one file gave the table a type that could not hold the others' values.
- [alleles-on-changed-input](alleles-on-changed-input.md): A Python program was resumed on other input files, and committed a mix of both.
- [an-open-pass-outlasts-its-workers](an-open-pass-outlasts-its-workers.md): A sort on short lives failed, because a round was saved with a pass that its one full bucket could not take in a life.
- [another-listener-keeps-workers-from-the-relays](another-listener-keeps-workers-from-the-relays.md): If anything accepted TCP at the private address of a submitter behind NAT, no worker dialled a relay, and the job failed with "no worker came".
- [another-range-is-taken-for-the-first](another-range-is-taken-for-the-first.md): A read from an object's start accepted a reply with another range.
- [answer-and-read-shift-dates-of-sparks-legacy-calendar](answer-and-read-shift-dates-of-sparks-legacy-calendar.md): A date that Spark wrote as 1000-03-01 in its legacy calendar was 1000-03-07 in an `Answer`, and in a program's rows.
- [answer-with-a-column-named-filename-raises](answer-with-a-column-named-filename-raises.md): The job succeeded, and `sql()` then raised a bare error of pyarrow.
- [any-of-a-list-cannot-be-repeated-in-group-by](any-of-a-list-cannot-be-repeated-in-group-by.md): `SELECT 'x' = ANY(tags) ... GROUP BY 'x' = ANY(tags)` was refused, as was any subquery that was repeated there.
- [array-of-a-library-s-type-arrives-as-bytes](array-of-a-library-s-type-arrives-as-bytes.md): A NumPy array whose type another library defines arrived as bare bytes.
- [arrays-of-different-lengths](arrays-of-different-lengths.md): A Python reduction stretched an array of one element over the others.
- [arrow-changes-rare-layouts](arrow-changes-rare-layouts.md): Three rare Arrow layouts reached another rank, or the output, with other values.
- [async-step-never-ends](async-step-never-ends.md): A Python step that was a coroutine or a generator saved empty rounds without end.
- [auto-chooses-workers-that-are-refused](auto-chooses-workers-that-are-refused.md): `--workers auto` chose a number that the job then refused as too few.
- [auto-refuses-a-semi-join-that-fits](auto-refuses-a-semi-join-that-fits.md): `--workers auto` refused a semi join that ran when the number was given.
- [backup-refuses-an-overwrite](backup-refuses-an-overwrite.md): An `--overwrite` was refused if the earlier output got a `cp -al`, a `chmod -R` or a `chown -R` while the command planned.
- [bad-log-entry-is-never-written-anew](bad-log-entry-is-never-written-anew.md): An entry with one lost or damaged object stayed so, and a second fault then cost the job its saved rounds.
- [barred-hidden-folder-still-refuses-a-program](barred-hidden-folder-still-refuses-a-program.md): A Python program was refused if its table had a folder such as `_private/` that it might not open.
- [batch-changed-after-send](batch-changed-after-send.md): A step that reused a batch's memory got a wrong answer if the batch was for its own rank or went through the store.
- [bed-drops-a-first-row-without-positions](bed-drops-a-first-row-without-positions.md): A first row with `NA` or nothing for its positions was taken for a header.
- [bignum-is-text-after-greatest-or-a-union](bignum-is-text-after-greatest-or-a-union.md): The `max` of 9, 10 and 100 was 9 once a `BIGNUM` had met an integer or a constant.
- [bit-flipped-in-a-staged-part](bit-flipped-in-a-staged-part.md): A bit that changed in a staged part on the server's disk was committed with status 0.
- [blocked-producer-is-lost](blocked-producer-is-lost.md): A Python thread that waited to put into a queue, or for a signal, was dropped with status 0.
- [bounds-in-the-order-of-categories](bounds-in-the-order-of-categories.md): A filter lost rows of a categorical of numbers that fastparquet wrote.
- [broadcast-that-outlasts-a-life-is-never-given-up](broadcast-that-outlasts-a-life-is-never-given-up.md): A query failed where `join` finished, because each new worker had to read a whole broadcast table first.
- [bucketed-table-gets-a-flood-of-files](bucketed-table-gets-a-flood-of-files.md): A commit to an Iceberg table with 1,024 buckets wrote about as many files as rows.
- [build-outage-is-a-refusal](build-outage-is-a-refusal.md): `run` and `deploy` exited with 2 if Go's module proxy or pip's index was down.
- [calls-in-threads-meet-a-half-imported-module](calls-in-threads-meet-a-half-imported-module.md): A call raised `AttributeError` if another thread was importing `pyarrow.dataset`, or another library of tables, at that moment.
- [catalog-outage-is-a-refusal](catalog-outage-is-a-refusal.md): A commit raised `Refused`, which a schedule does not try again, if its Iceberg catalog was down for a moment as the call began.
- [categorical-of-times-loses-its-type](categorical-of-times-loses-its-type.md): Durations came out as integers for pyarrow if a table's first file had them as a categorical.
- [categorical-of-zoned-times-is-refused](categorical-of-zoned-times-is-refused.md): A table was refused if a column of zoned times was a categorical in one file and plain in another.
- [caught-timeout-shifts-answers](caught-timeout-shifts-answers.md): After a caught alarm, each Python collective gave the answer of the one before.
- [chain-of-full-joins-never-ends](chain-of-full-joins-never-ends.md): Each FULL JOIN with a condition besides its keys doubled a query's steps, so 16 of them over 100 rows would have run for hours.
- [changed-shared-library-gets-the-old-answer](changed-shared-library-gets-the-old-answer.md): After a C library that a Go program links to was rebuilt, the same command reported the old answer, or resumed with rounds of both.
- [changed-variable-gets-the-old-answer](changed-variable-gets-the-old-answer.md): A Python program that takes a setting from the environment was reported as finished, or resumed into a mixture, when its command was repeated with another value.
- [changed-variable-still-gets-the-old-answer](changed-variable-still-gets-the-old-answer.md): A Python job was reported as finished after a change of `TZ`, or of a variable that it found in a copy of the environment by a prefix or in lower case.
- [checker-takes-a-late-read-for-an-early-one](checker-takes-a-late-read-for-an-early-one.md): `writes-arrive-after-the-clean-up` failed on an overloaded machine: "part-00005.parquet is read in round 3, whose plan does not name it".
- [checkpoint-that-minio-cannot-return](checkpoint-that-minio-cannot-return.md): A checkpoint that was damaged on MinIO's disk failed the job, where other stores cost it a round.
- [clean-run-replaces-a-healthy-worker](clean-run-replaces-a-healthy-worker.md): A join with no fault replaced healthy workers as "far slower than the other workers".
- [closed-pipe-ends-the-command](closed-pipe-ends-the-command.md): A command whose reader had gone died of SIGPIPE, with its job and without a report.
- [closed-server-loses-answered-calls](closed-server-loses-answered-calls.md): A round with `Plan.Least` could be saved without what its only server had kept, if that worker died within a heartbeat of calling `Serve`.
- [collective-after-an-error](collective-after-an-error.md): A collective that followed one which had failed got the other's batches, or made a passing fault fail the job.
- [collectives-at-once-hang](collectives-at-once-hang.md): A Go step that began a collective during another hung its job.
- [column-in-conflict-becomes-null-in-an-expression](column-in-conflict-becomes-null-in-an-expression.md): `'chr' || chrom` was NULL in every row if the table's files disagreed on the type of `chrom`.
- [column-named-like-a-launchers-variable-stops-a-resume](column-named-like-a-launchers-variable-stops-a-resume.md): A program that runs a command and has the string `RUN_ID` is not resumed if its launcher sets that anew, though 08eb69c1 resumes it.
- [column-names-that-are-not-utf8](column-names-that-are-not-utf8.md): Two columns whose names differed only in bytes that are not UTF-8 became one.
- [column-of-nulls-becomes-integers](column-of-nulls-becomes-integers.md): A column of Parquet's NULL type, or `SELECT NULL`, was written as `INTEGER` if a kernel made it.
- [command-without-its-store-misses-a-standbys-success](command-without-its-store-misses-a-standbys-success.md): The command exits with 1 if only its machine loses the store, while a standby finishes the job.
- [commits-files-gain-a-column](commits-files-gain-a-column.md): A list of the files that Lockstep had committed to a partitioned table was read with an extra column `p0`, and for Delta without the partition column.
- [completion-fails-for-good](completion-fails-for-good.md): An upload whose completion the store always answered with 500 failed every resume.
- [completion-that-sends-white-space-is-given-up](completion-that-sends-white-space-is-given-up.md): A slow completion was cut off and its file made again, and the first then landed too: 75,000 rows for 50,000, with status 0.
- [computed-hot-key-is-not-spread](computed-hot-key-is-not-spread.md): One worker got all rows of a heavy key if that key was an expression.
- [computed-items-of-a-list-kill-small-workers](computed-items-of-a-list-kill-small-workers.md): A query with `id IN (j + 0, j + 3, ...)` of 60,000 items killed three workers of 128 MiB and failed, where other clauses of its size are refused.
- [confirmed-seal-is-lost-with-its-worker-alone](confirmed-seal-is-lost-with-its-worker-alone.md): `Seal`'s channel had nil while the worker was cut off from the coordinator, and the plan never got that seal.
- [constant-outgrows-the-kept-dtype](constant-outgrows-the-kept-dtype.md): `coalesce` could put a constant into a column whose noted type could not hold it, and pandas or pyarrow then could not read the output.
- [constants-beside-a-duration-are-refused](constants-beside-a-duration-are-refused.md): A constant that came through a `CASE`, a union or a subquery was refused beside a duration, and so was `(ms / 1000)::BIGINT = s`.
- [control-character-in-an-s3-key](control-character-in-an-s3-key.md): A job failed with "the object has changed" if an S3 key of its input had a control character.
- [converted-duration-is-written-in-its-old-unit](converted-duration-is-written-in-its-old-unit.md): `ms // 1000` was written as a duration in milliseconds, so the next job converted it again, and `ms / s / 1000` was converted twice in one query.
- [converted-durations-are-refused](converted-durations-are-refused.md): `100 * (ms / 1000) / s` was refused, though 08eb69c1 answered it as DuckDB does.
- [copy-in-a-numbered-folder-doubles-rows](copy-in-a-numbered-folder-doubles-rows.md): A file with a unique name was read twice if it had been copied from `night1/` to `night2/`.
- [copy-in-a-sibling-folder-doubles-rows](copy-in-a-sibling-folder-doubles-rows.md): A file with a unique name was read twice if it had been copied from `night/` to `backup/`, or two folders down.
- [copy-of-a-file-doubles-rows](copy-of-a-file-doubles-rows.md): A copy such as `a (1).parquet` beside `a.parquet` was read as a part of the table, so each of its rows counted twice.
- [copy-under-its-own-name-doubles-rows](copy-under-its-own-name-doubles-rows.md): A copy of a file was read as a part of the table if it lay in a folder under the same name, or had a prefix or an ending that no space set off.
- [cores-that-are-no-number](cores-that-are-no-number.md): `--cores inf` hung the command.
- [corrected-date-in-a-struct-is-rebased](corrected-date-in-a-struct-is-rebased.md): `s.born` gave 0001-01-03 for 0001-01-01, if only a timestamp beside it was in Spark's legacy calendar.
- [correlated-not-in-of-a-sum-tests-every-pair](correlated-not-in-of-a-sum-tests-every-pair.md): `pos NOT IN (SELECT pos + 1 ... WHERE chrom = c.chrom)` on 400,000 rows was stopped after 25 s, where `NOT EXISTS` takes 0.6.
- [cost-of-an-outage-is-not-counted](cost-of-an-outage-is-not-counted.md): What workers cost during an outage of the store was neither reported nor held to `--max-cost`.
- [count-over-all-rows-drops-the-order-of-a-subquery](count-over-all-rows-drops-the-order-of-a-subquery.md): `SELECT *, count(*) OVER () FROM (... ORDER BY n DESC) LIMIT 3` gave any three rows, and so did a join or an `IN (SELECT ...)` in place of the window.
- [crashes-still-ration-groups-into-failing](crashes-still-ration-groups-into-failing.md): One crash of a worker failed a query whose groups each held 8 MB, though it fitted its workers of 256 MiB.
- [crawling-download-costs-a-healthy-worker](crawling-download-costs-a-healthy-worker.md): On links of 6 Mbit/s, a healthy worker's download could crawl for so long that the worker was replaced.
- [credentials-that-cannot-be-renewed-for-a-moment](credentials-that-cannot-be-renewed-for-a-moment.md): A few seconds in which STS throttled failed a running job, or refused a new one with status 2.
- [cut-replies-withdraw-saved-rounds](cut-replies-withdraw-saved-rounds.md): A reply that broke off was taken for a checkpoint that was cut short, and a saved round was withdrawn.
- [damaged-claim-loses-saved-rounds](damaged-claim-loses-saved-rounds.md): If a stopped job's claim was lost, or a digit of its id changed, the same command began again without a word and deleted the sound log.
- [damaged-decimal-scale](damaged-decimal-scale.md): A decimal with a damaged scale crashed the coordinator or hung the command.
- [damaged-first-entry-doubles-a-retry](damaged-first-entry-doubles-a-retry.md): Python read a job's first log entry without its hash or its copy, so one changed byte hid an append from its retry.
- [damaged-inventory-blocks-a-location](damaged-inventory-blocks-a-location.md): One damaged copy of an inventory failed a committed job, and every later command in its location.
- [damaged-map-is-passed-on](damaged-map-is-passed-on.md): A map with more keys than values went through the join into an output that pyarrow could not read.
- [damaged-output-is-read-by-the-next-job](damaged-output-is-read-by-the-next-job.md): One flipped bit in the statistics of an output's footer made the next job skip a row group, and count none of 50,000 rows.
- [damaged-repetition-gives-other-values](damaged-repetition-gives-other-values.md): One flipped bit in an input's footer could give other values, with status 0.
- [damaged-report-fails-status](damaged-report-fails-status.md): `lockstep status` failed for a finished job whose stored report was damaged.
- [damaged-report-gives-other-counts](damaged-report-gives-other-counts.md): One flipped bit in a job's stored report changed what `status` and the same command said of it.
- [damaged-success-outlives-its-coordinator](damaged-success-outlives-its-coordinator.md): A damaged `_SUCCESS` stayed if its coordinator died, and the job could not be finished.
- [damaged-verdict-drops-a-job](damaged-verdict-drops-a-job.md): One flipped bit in a verdict cost a job its location.
- [dangling-link-is-called-a-changed-input](dangling-link-is-called-a-changed-input.md): A symbolic link whose target had gone made every run fail with "the object has changed" and status 1, so schedulers tried again for nothing.
- [dataset-partition-loses-to-file](dataset-partition-loses-to-file.md): A dataset was joined with the values that its files stored, where pyarrow takes those of its directories.
- [dataset-with-a-json-column-is-refused](dataset-with-a-json-column-is-refused.md): A pyarrow dataset whose files have a JSON column was refused, and told to rewrite them.
- [dataset-wraps-int96](dataset-wraps-int96.md): `result.dataset()` turned Spark's timestamp 9999-12-31 into one of 1816.
- [dated-verify-folder-of-an-input-gets-the-old-answer](dated-verify-folder-of-an-input-gets-the-old-answer.md): A Python job was reported as finished after a change in its input's folder `_verify-20270108/`.
- [dead-iceberg-files-of-lockstep-are-read](dead-iceberg-files-of-lockstep-are-read.md): A query of an Iceberg table's separate data directory succeeded with overwritten and uncommitted rows, if Lockstep had written the files.
- [dead-relay-spares-a-lossy-worker](dead-relay-spares-a-lossy-worker.md): In a job of two workers whose relays could not be reached, a lossy worker stalled the job.
- [death-in-a-long-outage](death-in-a-long-outage.md): A worker's death failed the job if the store was down for over a minute.
- [death-of-a-server-loses-answered-calls](death-of-a-server-loses-answered-calls.md): A Go program whose handler kept what it was sent ended with status 0 and too little, if a worker died in the round.
- [deaths-end-a-working-job-after-a-minute](deaths-end-a-working-job-after-a-minute.md): A job failed after a minute if one rank's first five workers died in their cold start, though another rank's had shown that workers can come.
- [deaths-make-a-working-job-hopeless](deaths-make-a-working-job-hopeless.md): A lookup that saved rows in every round was failed after a minute of deaths, with the false reason that its workers spend their lives on starting and loading.
- [deaths-of-all-workers-cost-a-takeover](deaths-of-all-workers-cost-a-takeover.md): If all workers died at once and no connection was closed in order, a healthy coordinator resigned, and the round's checkpoints and milestones were made again.
- [declared-files-panic-the-coordinator](declared-files-panic-the-coordinator.md): The coordinator panicked if every column of a declared input had conflicting types or could not be described, even for a program that opens the files itself.
- [decoded_time_differs](decoded_time_differs.md): A time in a zone with seconds in its offset was decoded as another instant.
- [decoy-fails-an-overwrite-that-may-delete-its-files](decoy-fails-an-overwrite-that-may-delete-its-files.md): Under a policy that lets only `part-*`, `_SUCCESS` and `_lockstep/*` be deleted, every `--overwrite` failed at its end.
- [deep-note-comes-apart](deep-note-comes-apart.md): A note with a long linked list stopped sharing memory after a takeover.
- [default-codec-makes-another-job](default-codec-makes-another-job.md): A join that names a default is another job than one that leaves it out.
- [deferred-discard-drops-a-seal](deferred-discard-drops-a-seal.md): A step that had `defer f.Discard()` and did not read its seal's channel committed none of its rows, with status 0 and no fault.
- [delete-hides-the-rollback-of-a-txn](delete-hides-the-rollback-of-a-txn.md): A txn whose rows were deleted from a Delta table, which was then restored to before the txn, was still reported as committed.
- [deleted-rows-of-a-nan-partition-return](deleted-rows-of-a-nan-partition-return.md): Iceberg's position deletes were not applied in a partition whose value is NaN, if a delete file covered several data files.
- [deliver-drops-messages](deliver-drops-messages.md): Python's deliver dropped messages whose ranks were Arrow scalars.
- [deliver_to_other_ranks_hangs](deliver_to_other_ranks_hangs.md): A rank waited until the round timed out for a stream that a replacement would never send.
- [delta-log-from-another-variable](delta-log-from-another-variable.md): With `ENDPOINT` or `ENDPOINT_URL` set, Python could join an old version of a Delta table, with status 0.
- [delta-log-is-read-without-the-credentials-file](delta-log-is-read-without-the-credentials-file.md): A Delta table on another S3 server than AWS's is loaded without the keys in the credentials file.
- [delta-log-that-cannot-be-listed-or-read](delta-log-that-cannot-be-listed-or-read.md): On S3, a partition of a Delta table is joined with its dead files if its log may be neither listed nor read.
- [delta-log-that-cannot-be-listed](delta-log-that-cannot-be-listed.md): A Delta table whose log could not be listed was joined as plain files, with its dead ones.
- [delta-misses-keys-that-the-command-finds](delta-misses-keys-that-the-command-finds.md): On another S3 server, Python refuses a Delta table if `AWS_ACCESS_KEY_ID` is empty, or if `AWS_DEFAULT_PROFILE` names a profile whose keys must be fetched.
- [delta-table-by-s3a-url-is-refused](delta-table-by-s3a-url-is-refused.md): From Python, a Delta table was refused if its URL began with `s3a://`.
- [delta-timestamp-partition-without-a-zone](delta-timestamp-partition-without-a-zone.md): A Delta partition whose timestamp the log spells without a zone is read as UTC, where Spark reads it in its session's zone.
- [delta-txn-expires](delta-txn-expires.md): On a Delta table with `delta.setTransactionRetentionDuration`, a txn that was repeated after that time was committed twice.
- [deploy-changes-the-processor](deploy-changes-the-processor.md): Without `--arch`, `deploy` changed a function's processor and said nothing.
- [deploy-drops-build-tags](deploy-drops-build-tags.md): deploy built a program without the tags that go env -w had set.
- [deploy-names-another-key](deploy-names-another-key.md): `deploy` told Lambda of another object than the zip that it had written.
- [deploy-needs-an-undocumented-right](deploy-needs-an-undocumented-right.md): With just the documented rights, `deploy` was refused unless it had `--arch`.
- [deploy-still-changes-a-processor](deploy-still-changes-a-processor.md): `deploy` gave all functions of a list the first one's processor, and took x86_64 if it could not ask.
- [deploy-template-alone-replaces-the-functions-code](deploy-template-alone-replaces-the-functions-code.md): With `LOCKSTEP_LAMBDA` among the settings, a line that only asked for the template also gave the live function this command as its code.
- [deploy_keeps_the_handler](deploy_keeps_the_handler.md): deploy left a Python function with a handler that the zip does not have.
- [detached-process-hangs-the-command](detached-process-hangs-the-command.md): The command waited for as long as a process lived that a step had detached.
- [different-enums-unite-as-text](different-enums-unite-as-text.md): After a union or `coalesce` of two such enums, the greatest of low, mid, high and crit was mid.
- [directories-that-spark-writes-are-refused](directories-that-spark-writes-are-refused.md): `part-*.json` got a false message, and an empty first part of CSV refused its table.
- [directory-with-an-old-disk-leaves-a-gap-in-the-log](directory-with-an-old-disk-leaves-a-gap-in-the-log.md): If a file system came back some rounds old under a running job, the job made a gap in its log and could never be resumed.
- [distinct-over-a-rows-own-list-loses-its-order](distinct-over-a-rows-own-list-loses-its-order.md): `(SELECT string_agg(DISTINCT x) FROM unnest(alleles) u(x))` was ascending, where the manual promises the list's order.
- [doctor-blocks-the-location-that-it-tests](doctor-blocks-the-location-that-it-tests.md): `doctor --scratch URL` left a finished job there, for which every later job in that location was refused.
- [dotdot-through-symlink](dotdot-through-symlink.md): `..` after a symbolic link named another directory than it does for every other program.
- [doubled-slash-hides-what-a-location-holds](doubled-slash-hides-what-a-location-holds.md): A job wrote into somebody else's table if its output's URL had a doubled slash.
- [doubled-slash-replaces-input](doubled-slash-replaces-input.md): A job replaced its own input if the output's URL had a doubled slash.
- [dry-run-passes-an-output-that-cannot-be-written](dry-run-passes-an-output-that-cannot-be-written.md): A dry run ended with status 0 for a user who may not write to the output's directory, and the run was refused.
- [dry-run-refuses-a-finished-job](dry-run-refuses-a-finished-job.md): A dry run refused a finished job for `--max-rows`, though a run reports it as done.
- [dry-run-setting-passes-for-a-join](dry-run-setting-passes-for-a-join.md): Python's join returned a result although a setting had made it a dry run.
- [duckdb-array-with-null-is-damaged](duckdb-array-with-null-is-damaged.md): A DuckDB table with a NULL in an array column of a fixed size was refused as damaged.
- [duckdb-before-1-3-misreads-the-default-output](duckdb-before-1-3-misreads-the-default-output.md): DuckDB 0.10 to 1.1 silently read other integers from a chunk in which a plain page followed a delta-coded one, and 1.2 raised an error.
- [duckdb-bignum-and-bit-become-inner-bytes](duckdb-bignum-and-bit-become-inner-bytes.md): A DuckDB relation's `BIGNUM` 10 came out as the bytes 80 00 01 0A, and a `BIT` likewise, where its own file has text.
- [duckdb-enum-is-still-compared-as-text](duckdb-enum-is-still-compared-as-text.md): A query on a DuckDB relation orders an `ENUM` by its text, where DuckDB goes by the order of its values.
- [duckdb-relation-loses-its-types](duckdb-relation-loses-its-types.md): A relation's UUID, JSON, GEOMETRY and TIMETZ columns got other types than its own file has, and the greatest UHUGEINT became -1.
- [duckdb-relation-loses-rows-after-a-peek](duckdb-relation-loses-rows-after-a-peek.md): After `fetchone()`, a relation of DuckDB 1.4 or 1.5 lacked its first 2,048 rows as a table of a call, or in `r.write` and `r.shuffle`.
- [duckdb-variants-are-shredded-apart](duckdb-variants-are-shredded-apart.md): A DuckDB relation of over 122,880 rows was refused if its later variants had another shape than the first.
- [duration-converted-by-hand-is-scaled-again](duration-converted-by-hand-is-scaled-again.md): `ms / 1000 = s` found no rows, because the quotient kept its unit and the other side was multiplied once more.
- [durations-are-still-converted-twice](durations-are-still-converted-twice.md): `ns / s / 1000 / 1000 / 1000` gave 1e-9 where DuckDB gives 1, and `sum(ms) // count(*) // 1000` was written as milliseconds.
- [each-subscript-reads-the-whole-list](each-subscript-reads-the-whole-list.md): A column for each of 500 samples, as `genotypes[i].GT`, took 30 to 41 s for 5,000 sites, where DuckDB takes 0.3.
- [earlier-overwrite-wins-on-two-clocks](earlier-overwrite-wins-on-two-clocks.md): An `--overwrite` that was held up replaced the committed output of a later one from a machine with a slow clock, and both had status 0.
- [early-launches-race-with-a-takeover](early-launches-race-with-a-takeover.md): The race detector failed a test of the coordinator, because signing a ticket copied the whole `Config` just as `Takeover` was cleared.
- [early-resignation-shortens-an-outage](early-resignation-shortens-an-outage.md): A job that had lost all of its workers gave up sooner than it used to if no new one could reach a coordinator.
- [edited-engine-passes-for-the-old-one](edited-engine-passes-for-the-old-one.md): Joins and queries were known by a version that somebody had to raise, so a build with a fix could pass an earlier build's wrong rows as its own.
- [edited-module-not-noticed](edited-module-not-noticed.md): After an edit of a Python program's module, the old answer was reported as the new job's.
- [edited-plugin-gets-the-old-answer](edited-plugin-gets-the-old-answer.md): After an upgrade of a plugin that a Python program loads by its entry point, the same command ended with status 0 over the old answer.
- [edited-zip-library-gets-the-old-answer](edited-zip-library-gets-the-old-answer.md): A program that put a zip or a wheel on `sys.path` got an old or mixed answer, with status 0, after that archive was rebuilt.
- [elastic-job-with-shares-cannot-resume](elastic-job-with-shares-cannot-resume.md): A resume on fewer workers failed with "the plan has 3 shares for 2 ranks".
- [elastic-program-cannot-read-after-a-death](elastic-program-cannot-read-after-a-death.md): An `Elastic` Go program that calls `input.Read` failed for good once a worker died after round 1, or the job was resumed.
- [empty-200-is-taken-for-a-write](empty-200-is-taken-for-a-write.md): A gateway's empty 200 was taken for the store's word that an object was written or removed.
- [empty-dictionary-stops-fastparquet](empty-dictionary-stops-fastparquet.md): With `--codec none`, fastparquet could not read an output with a long run of NULLs.
- [empty-file-blanks-a-nested-column](empty-file-blanks-a-nested-column.md): A file with no rows, and another type inside a list, map or struct, turned the other files' values into NULLs.
- [empty-list-has-a-constant-null-perhaps](empty-list-has-a-constant-null-perhaps.md): `list_contains([], NULL)` was NULL for a constant NULL and false for a column, so a filter that was pushed into a union lost rows.
- [empty-page-lets-an-overwrite-replace-later-work](empty-page-lets-an-overwrite-replace-later-work.md): If each listing began with an empty page, as S3's API allows, an `--overwrite` that was held up replaced a later command's output.
- [empty-pages-are-followed-for-ever](empty-pages-are-followed-for-ever.md): A listing never ends if the store sends empty pages with new tokens without end.
- [empty-part-of-a-sort-has-no-room](empty-part-of-a-sort-has-no-room.md): The empty parts of a divided sort had rounds, and a shortage in one failed the job.
- [empty-partitioned-night-breaks-pandas](empty-partitioned-night-breaks-pandas.md): pandas and pyarrow raise on an empty output of `--partition-by`, and pandas then on the folder of all nights.
- [empty-success-refuses-its-job](empty-success-refuses-its-job.md): A `_SUCCESS` that the store had emptied or cut made its own job's command refuse.
- [empty-table-name-reads-the-root](empty-table-name-reads-the-root.md): A table with no name was taken to be the root of the file system.
- [empty-table-refuses-ordered-categories](empty-table-refuses-ordered-categories.md): Ordered categories cannot be compared beside those of a table with no rows.
- [empty-table-replanned](empty-table-replanned.md): A join against an empty table crashed every worker once its round was planned again.
- [emptyings-use-up-an-inventory](emptyings-use-up-an-inventory.md): On MinIO and versitygw, repeated emptyings can leave an empty location refused.
- [encode_loses_fields](encode_loses_fields.md): Encode dropped exported fields without a word.
- [enum-in-a-list-loses-its-order-in-a-program](enum-in-a-list-loses-its-order-in-a-program.md): A program that copied a Polars table wrote a list of enums as plain categories, and a shuffle gave a list of ordered categories another order.
- [enum-of-an-older-polars-file-is-compared-as-text](enum-of-an-older-polars-file-is-compared-as-text.md): `e > 'low'` lacked `high`, in a file of Polars 1.16 or earlier.
- [enum-of-an-output-has-another-order-in-polars-before-1-32](enum-of-an-output-has-another-order-in-polars-before-1-32.md): Polars before 1.32 silently sorted an enum that had passed through a job by the order in which its values first came, or raised.
- [env-file-settings-are-dropped](env-file-settings-are-dropped.md): A filter in an `--env-file` was dropped without a word, and the unfiltered join committed, if its variable was exported but empty, or its file was named by another.
- [env-file-strips-a-values-own-quotes](env-file-strips-a-values-own-quotes.md): A value in --env-file lost the quotes that it began or ended with.
- [escaped-default-partition](escaped-default-partition.md): An escaped `__HIVE_DEFAULT_PARTITION__` was read as NULL, although the escape marks it as a string.
- [estimate-refuses-a-join-within-its-limit](estimate-refuses-a-join-within-its-limit.md): Daily snapshots with the same keys were refused for an estimate 60 times too high.
- [events-of-two-processes-come-in-either-order](events-of-two-processes-come-in-either-order.md): `workers-wake-to-find-themselves-replaced` failed once on a busy machine, though its job was exact.
- [exact-queries-on-meanings-are-now-refused](exact-queries-on-meanings-are-now-refused.md): Four ordinary queries on old dates, ordered categories and durations, which had been exact, were refused or failed.
- [exchanged-object-that-minio-cannot-return](exchanged-object-that-minio-cannot-return.md): Damage on MinIO's disk to an object of an all-to-all through the store was waited out, and the object was not made again.
- [exchanged-objects-keep-a-full-disk-full](exchanged-objects-keep-a-full-disk-full.md): A job that had sent its rows through a directory and filled the disk could not be resumed there, even with the disk to itself.
- [executable-rebuilt-in-mid-job](executable-rebuilt-in-mid-job.md): In the lab, a replacement ran an executable that had been built again while the job ran.
- [expired-credentials-are-not-renewed](expired-credentials-are-not-renewed.md): Credentials that expired on the way to the store failed a call, though they could be renewed.
- [expired-old-claim-voids-the-new-job](expired-old-claim-voids-the-new-job.md): A rule that removes old files took the first job's claim, and the job that had overwritten it was then no longer found.
- [expired-token-at-a-launch-fails-the-job](expired-token-at-a-launch-fails-the-job.md): A job failed if Lambda found the submitter's temporary credentials expired just as a worker had to be replaced.
- [expiry-that-leaves-an-older-claim-voids-the-job](expiry-that-leaves-an-older-claim-voids-the-job.md): If a rule for old files had taken the claim before a job's and left a still older one, the job was not found, and an unfinished one began again.
- [failed-spark-append-is-read](failed-spark-append-is-read.md): The files of a Spark append that had died between its tasks' commits were read, because the `_SUCCESS` of an earlier write lay beside them.
- [false-count-of-nulls-loses-values](false-count-of-nulls-loses-values.md): A column's values became NULL if its statistics counted only NULLs and its type differed from the table's.
- [far-int96-date-beside-a-wider-file-fails-read](far-int96-date-beside-a-wider-file-fails-read.md): One date in 9999 among 1.5 million INT96 values fails `r.read`, if another file has most of the table's bytes.
- [fastparquet-cannot-open-plain-output](fastparquet-cannot-open-plain-output.md): fastparquet could not open an output that had columns from pandas and a date from elsewhere.
- [fastparquet-misreads-the-default-output](fastparquet-misreads-the-default-output.md): fastparquet silently read wrong values from the default output.
- [fault-runs-starve-each-other](fault-runs-starve-each-other.md): Nineteen scenarios that allow for no lack of CPU ran beside all the others, and could fail though no output was wrong.
- [faults-race-with-each-other](faults-race-with-each-other.md): Faults on one event were injected in any order, and the last events of a killed process could use up a fault, which then hit nobody.
- [few-refused-calls-fail-a-test-by-chance](few-refused-calls-fail-a-test-by-chance.md): One case of `TestRefusalsSlowTheSenderNoMoreThanTheyMust` took 1.46 tries a call, where it allows 1.45.
- [file-cut-short-just-before-success](file-cut-short-just-before-success.md): A job ended with status 0 though one of its files had been emptied between its last listing and `_SUCCESS`.
- [file-lost-just-before-success](file-lost-just-before-success.md): A visible file that is lost just before `_SUCCESS` appears goes unnoticed by the job.
- [file-that-came-and-went-is-counted](file-that-came-and-went-is-counted.md): A Python step that expands its declared glob itself counted a file that was there for only a part of the round, with status 0.
- [file-that-the-store-cannot-return](file-that-the-store-cannot-return.md): A file that the store failed to return stopped the job until it was removed.
- [file-that-was-never-the-tables-fails-its-overwrite](file-that-was-never-the-tables-fails-its-overwrite.md): An overwrite from `TABLE/_staging/tonight.parquet` failed, saying that this is no live file.
- [file-with-carriage-returns-becomes-one-line](file-with-carriage-returns-becomes-one-line.md): A file whose lines end in CR had no rows if a quoted cell had a line feed, or its header was over 16 KiB.
- [file_before_milestone](file_before_milestone.md): A file that a step wrote before a milestone was lost if its worker died.
- [files-of-duckdb-1-3-are-called-damaged](files-of-duckdb-1-3-are-called-damaged.md): Any file of DuckDB 1.3.0 to 1.3.2 with a full row group and a column of few values was refused, with "a page has more values than its levels and the schema call for".
- [files-of-one-table-are-split-differently](files-of-one-table-are-split-differently.md): Two files with one header could get different delimiters or quotes, and parts with no header and only text each lost a row.
- [filled-categories-of-unknown-order-go-by-text](filled-categories-of-unknown-order-go-by-text.md): `max(coalesce(g, 'low'))` over a union of different ordered categories gave `mid`, though `max(g)` was refused.
- [filled-or-united-ordered-category-is-refused](filled-or-united-ordered-category-is-refused.md): A query could not write `coalesce(band, 'adult')` or a union of pandas' ordered categories, though 08eb69c1 gave DuckDB's rows.
- [filter-after-chained-withs-kills-workers](filter-after-chained-withs-kills-workers.md): A filter on a column that 20 WITH steps had recoded grew to hundreds of thousands of terms, and workers were killed for their memory.
- [filter-makes-a-lookup-lose-its-order](filter-makes-a-lookup-lose-its-order.md): A filter could make a lookup shuffle, and lose a sorted table's order.
- [filter-makes-the-larger-table-the-build](filter-makes-the-larger-table-the-build.md): A join that worked failed for want of memory once a filter dropped 5% of it.
- [filter-on-a-lost-partition-empties-the-table](filter-on-a-lost-partition-empties-the-table.md): An overwrite from a dataset of a Delta table's files dropped every row, if it filtered or joined on the partition column that they lack.
- [filter-that-is-not-utf8](filter-that-is-not-utf8.md): A filter in Latin-1 was silently changed on its way to the workers.
- [filter-whose-first-rows-pass](filter-whose-first-rows-pass.md): A join was refused for a table that fitted, because the first rows of its files passed the filter.
- [finished-job-interrupted-again](finished-job-interrupted-again.md): A command that was run again on its finished job had status 1 if it was interrupted, and 2 with a lower --max-cost.
- [finished-job-needs-its-scheduler](finished-job-needs-its-scheduler.md): When no node could be had, the command of a finished Python job under `--launcher` failed without saying that its output was there.
- [finished-overwrite-destroys-a-restored-output](finished-overwrite-destroys-a-restored-output.md): A job that had finished with `--overwrite` replaced a restored output, without that flag.
- [first-log-entry-lost](first-log-entry-lost.md): A takeover took the loss of the log's first entry for an emptied location, and destroyed the job's staged files.
- [first-of-each-ignores-a-sorted-subquery](first-of-each-ignores-a-sorted-subquery.md): `DISTINCT ON`, `any_value` and a correlated `LIMIT 1` over `(... ORDER BY quality DESC)` gave each gene's least id, and not its best row.
- [flag-before-the-command-leaves-last-nights-report](flag-before-the-command-leaves-last-nights-report.md): `lockstep --overwrite join … --report run.json` and `lockstep jion …` exited with 2, and the report still said `succeeded`.
- [flipped-inventory-goes-unnoticed](flipped-inventory-goes-unnoticed.md): Damage to an inventory that left it JSON went unnoticed.
- [footer-across-a-part-ends-a-sealed-file](footer-across-a-part-ends-a-sealed-file.md): `CanSeal` said yes, the seal came out as the file's last, and the next write failed, so joins to S3 on small workers lost healthy ones.
- [footer-of-a-file-without-etag-kills-workers](footer-of-a-file-without-etag-kills-workers.md): Each read of a file without an ETag fetched its whole footer again, outside the memory budget.
- [forecast-with-notes-fails-max-cost](forecast-with-notes-fails-max-cost.md): A map or a struct in a forecast's notes failed `lockstep run`, since the command had begun to ask the program for its forecast.
- [forgotten-report-name-spoils-the-program](forgotten-report-name-spoils-the-program.md): `lockstep run --report program.py` wrote its refusal over the program.
- [four-deaths-before-the-first-hello](four-deaths-before-the-first-hello.md): A job fails if a rank's first four workers all die before their hello.
- [frame-in-memory-loses-its-dtypes](frame-in-memory-loses-its-dtypes.md): pandas read the `Int64` barcodes of a left join's output as floats, which were all one number, if the table was given as a frame.
- [fresh-lists-of-a-table-fail-its-overwrite](fresh-lists-of-a-table-fail-its-overwrite.md): An overwrite failed unless each list among its inputs had every file that it removed, even if the inputs had them all together.
- [frozen-publisher-blocks-a-restored-job](frozen-publisher-blocks-a-restored-job.md): A coordinator that was frozen as it published made files visible in a location that had been restored meanwhile, and the job's command was then refused.
- [frozen-worker-with-auto-workers](frozen-worker-with-auto-workers.md): With --workers auto, one frozen worker stalled a small job for its whole lifetime.
- [full-disk-is-kept-full-by-its-own-job](full-disk-is-kept-full-by-its-own-job.md): A job that had failed on a full disk could not resume, because its own unsaved files kept the disk full.
- [full-disk-keeps-its-unsaved-files](full-disk-keeps-its-unsaved-files.md): A job cannot resume on a volume with no free byte, though removing its own unsaved files would let it finish.
- [full-join-key-loses-its-meaning](full-join-key-loses-its-meaning.md): A full join wrote a key of durations or periods as plain integers, and `verify` passed it.
- [full-join-loses-rows-of-groups-made-twice](full-join-loses-rows-of-groups-made-twice.md): A full join with a condition lost rows if the condition read the sign of a group's zero.
- [full-partition-kills-small-workers](full-partition-kills-small-workers.md): A join whose partition nearly filled workers of 96 MiB lost them while it probed, and could fail.
- [function-keeps-an-old-c-library](function-keeps-an-old-c-library.md): A function's old build is accepted after a change to a C library outside the program's modules, or to the build's tools.
- [function-runs-old-code-that-the-hash-misses](function-runs-old-code-that-the-hash-misses.md): A function's old code ran, with status 0, after an edit that the hash of the source left out.
- [fuzz-fails-at-its-time-limit](fuzz-fails-at-its-time-limit.md): `make fuzz` could fail with nothing wrong, just as a target's time ran out.
- [gateway-404-keeps-the-earlier-success](gateway-404-keeps-the-earlier-success.md): A gateway's 404 to a `HEAD` left the earlier `_SUCCESS` standing over the files that replaced its own.
- [gateways-499-ends-a-job](gateways-499-ends-a-job.md): A gateway's status 425, 460 or 499 failed a job, or refused it if it met the first listing.
- [gather-within-its-limits-kills-the-root](gather-within-its-limits-kills-the-root.md): A gather of 200 MB on workers of 512 MiB killed its root three times and failed the job, though the result fitted the step's half of the memory.
- [gen-interrupted-before-its-first-file-is-refused](gen-interrupted-before-its-first-file-is-refused.md): A `gen` that ended before its first file, or between the removals of its marks, could never be finished, and one that was interrupted during a completion lost its marks.
- [gen-succeeds-without-a-nodes-files](gen-succeeds-without-a-nodes-files.md): If a launcher's node lacked the shared mount, `gen` wrote that node's files into the empty mount point and exited with 0.
- [gen-takes-other-files-for-its-own](gen-takes-other-files-for-its-own.md): If other tables had been copied over an interrupted `gen`'s, its repeat reported a million rows, and the table had 2,000.
- [gen-without-a-worker-blocks-its-place](gen-without-a-worker-blocks-its-place.md): `gen --workers` that failed because the scheduler was down left marks, for which its retry was refused.
- [gen-writes-into-a-finished-output](gen-writes-into-a-finished-output.md): `gen --out` a folder of a finished output added rows to it for every reader that takes all folders.
- [glob-behind-a-linked-directory-gains-a-column](glob-behind-a-linked-directory-gains-a-column.md): After `cd` through a link to `day=2024-01-01`, the glob `*.parquet` has the column `day`, which it lacked in 08eb69c1.
- [glob-beside-a-table-fails-its-commit](glob-beside-a-table-fails-its-commit.md): A job that read `lake/*/monday.parquet` failed with "has changed since the job read it" when another writer committed to `lake/all`, of which it had read nothing.
- [glob-over-links-is-another-job-after-a-deployment](glob-over-links-is-another-job-after-a-deployment.md): A command whose table is `{data,data2}/*.parquet`, where both are links to shared folders, is refused as another job after a deployment.
- [glob-reads-a-failed-spark-append](glob-reads-a-failed-spark-append.md): A glob such as `part*.parquet` or `day*/*.parquet` read the files of a Spark job that had not finished.
- [glob-skips-an-unfinished-night](glob-skips-an-unfinished-night.md): A glob whose wildcard stood for the `=` of a partition left out a night that had not finished.
- [go-values-change-without-an-error](go-values-change-without-an-error.md): An infinite date was read as one in the year 5881580, a -0.0 with `omitempty` lost its sign, and a NaN lost its payload.
- [goroutines-result-is-lost-in-a-round-with-a-replacement](goroutines-result-is-lost-in-a-round-with-a-replacement.md): If a round served calls and had lost a worker, a goroutine's late file or save was dropped while that round's save was written.
- [grants-go-into-a-dead-tunnel-for-ever](grants-go-into-a-dead-tunnel-for-ever.md): If one end of a relayed pair was cut off from the relays, the other kept sending its grants into the dead tunnel, and the job stood still until `--round-timeout`.
- [grid_short_row_hop_limit](grid_short_row_hop_limit.md): On a grid with a short last row, some frames were dropped every time although every route was up.
- [groups-and-unions-drop-what-a-column-means](groups-and-unions-drop-what-a-column-means.md): A column that went through a group, a union or an expression lost its unit, zone, categories or pandas dtype.
- [groups-and-unions-turn-int128-into-bytes](groups-and-unions-turn-int128-into-bytes.md): After a group, a union or `CASE`, Polars read its `Int128` as 16 raw bytes.
- [gtf-attribute-with-two-values-loses-one](gtf-attribute-with-two-values-loses-one.md): `Dbxref "a" "b";` gave `a` and a key `"b"`, and `product "5" UTR x";` was cut short.
- [gzip-file-cut-to-nothing-passes](gzip-file-cut-to-nothing-passes.md): A `.jsonl.gz` or `.bed.gz` of no bytes counted as a file with no rows.
- [half-done-copy-to-s3-is-stuck](half-done-copy-to-s3-is-stuck.md): An unfinished job that was copied from a directory to S3 failed at publishing on every run.
- [handlers-files-and-saves-are-lost](handlers-files-and-saves-are-lost.md): A Go handler that committed a file or saved state after its rank's step had returned was told that this worked, and the job succeeded without it.
- [handover-lost-with-its-coordinator](handover-lost-with-its-coordinator.md): A report did not count handovers that began just before their coordinator was lost.
- [hang-timeout-forbids-resume](hang-timeout-forbids-resume.md): A Python job that failed for its `--hang-timeout` could not be resumed with a longer one.
- [hangup-leaves-a-launchers-jobs-queued](hangup-leaves-a-launchers-jobs-queued.md): After SIGHUP or SIGKILL of `lockstep`, the example `sbatch-worker.sh` cancelled none of its jobs.
- [harmless-goroutines-fail-a-job](harmless-goroutines-fail-a-job.md): A Go step that left a stopped ticker's loop, an idle pool or a debug server failed its job after 10 s if anything kept its `Round`.
- [header-with-a-hash-is-dropped-and-a-row-lost](header-with-a-hash-is-dropped-and-a-row-lost.md): A header such as `# chrom,pos` or `#id` was taken for a comment, and the first row for the header.
- [healthy-workers-of-a-program-are-dismissed-as-choked](healthy-workers-of-a-program-are-dismissed-as-choked.md): An elastic Go program lost the work of three sound workers that shared a gateway and had the last chores of a round.
- [healthy_workers_replaced](healthy_workers_replaced.md): The simulator allowed one wrong verdict on a straggler in 250 seeds.
- [heartbeats-in-pairs-cost-healthy-workers](heartbeats-in-pairs-cost-healthy-workers.md): Workers that were slow alike were replaced, because their heartbeats came in pairs or their lag was old.
- [heavy-key-with-a-condition-fails](heavy-key-with-a-condition-fails.md): An inner join by shuffle with a condition and a heavy build key did all its work and then failed its own count, in every run.
- [heavy-rows-kill-small-workers](heavy-rows-kill-small-workers.md): Keys that are heavy in bytes killed workers while they built.
- [hedges-starve-a-slow-link](hedges-starve-a-slow-link.md): Transfers that shared a very slow link failed, because their own hedges took the link from them.
- [held-table-is-forgotten-between-two-resumes](held-table-is-forgotten-between-two-resumes.md): A chain of joins that ran on 6 workers, then on 4 and then on 6 again panicked in its join step, and no resume got past that.
- [held-up-overwrite-still-replaces-later-work](held-up-overwrite-still-replaces-later-work.md): An overwrite replaced an output that was moved into place after it was given, or that was finished while Python took in its tables.
- [hellos-grow-with-the-ranks](hellos-grow-with-the-ranks.md): Every worker's hello carried a revocation for every rank that had been replaced in its life.
- [hot-key-first-is-refused](hot-key-first-is-refused.md): A join of 37.6 million rows was refused as one of tens of billions.
- [hot-quarter-keeps-a-round-from-ending](hot-quarter-keeps-a-round-from-ending.md): A shuffle with a heavy key failed at its round's timeout while workers kept dying.
- [hot_key_batch_over_limit](hot_key_batch_over_limit.md): A hot key failed every attempt of a shuffle from about 1,008 ranks.
- [hybrid-stalls-on-dropped-shortcuts](hybrid-stalls-on-dropped-shortcuts.md): `--topology hybrid` stalled for up to 40 s behind gateways that dropped a mapping after 2 s.
- [iceberg-bounds-of-a-wide-decimal](iceberg-bounds-of-a-wide-decimal.md): A committed file's bounds for a decimal of over 18 digits could leave out its negative or its positive values, so filters skipped the file.
- [iceberg-column-with-a-dot-breaks-filters](iceberg-column-with-a-dot-breaks-filters.md): After Lockstep's commit, pyiceberg raised for any filter on a column such as `locus.position`.
- [iceberg-decimal-default-is-misread](iceberg-decimal-default-is-misread.md): A default of "1.5" for an Iceberg decimal with two places was read as 0.15.
- [iceberg-file-with-some-field-ids-is-misread](iceberg-file-with-some-field-ids-is-misread.md): A file that had been added to an Iceberg table, and had field ids for only some columns, gave NULLs and other columns' values.
- [iceberg-manifest-raises-a-bare-error](iceberg-manifest-raises-a-bare-error.md): A join from Python raised a bare OSError if an Iceberg manifest or a bucket's region could not be read.
- [iceberg-overwrite-after-a-dropped-partition-column](iceberg-overwrite-after-a-dropped-partition-column.md): If an Iceberg table had once been partitioned by a column that was since dropped, an overwrite ran its whole job and then always failed.
- [iceberg-truncate-leaves-the-type](iceberg-truncate-leaves-the-type.md): Under Iceberg's `truncate`, the least `long` was committed to a partition in which pyiceberg's filters did not find it.
- [ids-with-underscores-become-numbers](ids-with-underscores-become-numbers.md): `1_12345` and `11_2345` were both the double 112345, so a join matched different variants.
- [ilike-lowers-its-escape-character](ilike-lowers-its-escape-character.md): `s ILIKE '5E%' ESCAPE 'E'` ignored the escape.
- [imported-iceberg-files-still-blank-the-partition](imported-iceberg-files-still-blank-the-partition.md): Files that Iceberg had taken over from Hive lack their partition column, so an overwrite from a dataset of them lost it.
- [impossible-name-fails-the-commit](impossible-name-fails-the-commit.md): An output file with a name that a directory cannot hold failed only when the job was published.
- [inner-column-hides-an-outer-tables-alias](inner-column-hides-an-outer-tables-alias.md): A subquery that used `s.id` of an outer table `s` was refused if its own table had a string column `s`.
- [input-restored-within-a-round](input-restored-within-a-round.md): A Python program committed what it read from an input that was replaced and then restored.
- [input-rewritten-same-time](input-rewritten-same-time.md): An input that was rewritten in place with the same size and time passed for the old one.
- [input-without-etag](input-without-etag.md): An input that its server lists without an ETag could be replaced unnoticed.
- [int96-search-outlasts-the-workers](int96-search-outlasts-the-workers.md): A Python program that read a little of a Spark table in each round never got through round 1 if the table had many INT96 columns.
- [interrupted-after-success](interrupted-after-success.md): A command that was interrupted just after _SUCCESS had appeared said that its job had failed.
- [interrupted-gen-leaves-half-a-table](interrupted-gen-leaves-half-a-table.md): After Ctrl-C, `gen` left some of a table's files, which a query read with status 0, and its own command was refused.
- [invalid-line-overwrites-its-query](invalid-line-overwrites-its-query.md): `sql -f q.sql --report q.sql` was refused for `-f`, and its report replaced the query.
- [invalid-line-still-overwrites-its-input](invalid-line-still-overwrites-its-input.md): A refused line overwrote a user's file that it named as `@list` or `-fFILE`, or that followed a `--report` with no value.
- [io-error-on-a-list-is-a-refusal](io-error-on-a-list-is-a-refusal.md): `ESTALE` or `EIO` in reading an `@FILE` or an `--env-file` gave status 2, so a schedule dropped the night.
- [io-error-on-a-module-makes-another-job](io-error-on-a-module-makes-another-job.md): One `ESTALE` while `lockstep run` collected a Python program's modules gave status 2, "helper.py was removed".
- [job-and-its-copy-share-a-rendezvous](job-and-its-copy-share-a-rendezvous.md): A job and its copy can stall each other if both are resumed at once through one rendezvous.
- [job-outlives-a-terminated-python](job-outlives-a-terminated-python.md): When a scheduler terminated a script, its job ran on unseen, and replaced the earlier output.
- [job-takes-replies-from-its-copy](job-takes-replies-from-its-copy.md): A job and a copy of its location, resumed at once through one rendezvous, linked to each other's workers and committed each other's replies.
- [job-without-rounds-is-passed-over](job-without-rounds-is-passed-over.md): A job that was committed without any round could be passed over, and then remove files under `_SUCCESS`.
- [join-beside-its-copy-commits-wrong-rows](join-beside-its-copy-commits-wrong-rows.md): A full join that was resumed beside a copy of its location, through one rendezvous, could write right rows that have a partner as having none.
- [join-function-of-older-build](join-function-of-older-build.md): A function with an older build of the join committed a wrong answer that had been mended.
- [join-that-lets-null-equal-null-tests-every-pair](join-that-lets-null-equal-null-tests-every-pair.md): `ON a IS NOT DISTINCT FROM b` on 300,000 rows was stopped after 23 s, where the same join on a struct takes 0.4.
- [json-column-is-escaped-like-a-blob](json-column-is-escaped-like-a-blob.md): Used as text, a JSON column had `\x22` for each quote, so `=` and `LIKE` found no row.
- [json-in-a-union-with-a-column-of-text-is-text](json-in-a-union-with-a-column-of-text-is-text.md): After such a union, a cast to `BLOB` gives other values than in DuckDB, with status 0.
- [json-in-a-union-with-a-literal-is-text](json-in-a-union-with-a-literal-is-text.md): A JSON column became `VARCHAR` in a `UNION ALL` with a literal that spells JSON, so later casts differed from DuckDB's.
- [json-key-with-a-dot-changes-a-member](json-key-with-a-dot-changes-a-member.md): The key `"info.gene"` made the member `gene` of `info` keep its quotes.
- [json-keyed-by-ids-fails-key-by-key](json-keyed-by-ids-fails-key-by-key.md): `{sample: {gene: n}}` became a struct of thousands of members, and the job failed at each pair that the sample lacked.
- [json-text-with-dots-becomes-a-date](json-text-with-dots-becomes-a-date.md): The string `"2024.1.5"` became the date 2024-01-05.
- [keys-fail-that-duckdb-skips](keys-fail-that-duckdb-skips.md): A key is computed although the join's other side has no rows.
- [killed-doctor-blocks-its-location](killed-doctor-blocks-its-location.md): What a killed `doctor --scratch OUT` left behind refused every job in `OUT`, even with `--overwrite`.
- [killed-host-leaves-a-router](killed-host-leaves-a-router.md): A lab host that was killed left its machine forwarding packets.
- [killed-verify-blocks-location](killed-verify-blocks-location.md): What a killed `verify` left behind made the location refuse every command.
- [lab-host-takes-impossible-sizes](lab-host-takes-impossible-sizes.md): `lab-host` accepted `--memory 0` and `--workers -1`.
- [lab-waits-for-the-metadata-service](lab-waits-for-the-metadata-service.md): With `AWS_DEFAULTS_MODE=auto`, the lab waited for an instance's metadata service.
- [lambda-lets-a-steps-tool-outlive-it](lambda-lets-a-steps-tool-outlive-it.md): Where `prctl(PR_SET_CHILD_SUBREAPER)` is refused, as it is reported to be on Lambda, a process that left a Python step's group ran on into later steps.
- [lambda-memory-is-not-the-functions](lambda-memory-is-not-the-functions.md): A job on Lambda planned for 8 GiB whatever its function had, and its workers were killed.
- [lambda-of-the-position-is-taken-for-one-of-the-element](lambda-of-the-position-is-taken-for-one-of-the-element.md): `lambda x: x > 2` and `lambda x, i: i > 2` counted as one expression in aggregates, unnests, windows, groups and sort keys, and so did a map's keys `m.A` and `m.a`.
- [lambda-outage-fails-a-python-job](lambda-outage-fails-a-python-job.md): A Python job lost its first round and failed if Lambda would not describe the function for some seconds at that round's end.
- [lambda-refuses-a-clock-six-minutes-off](lambda-refuses-a-clock-six-minutes-off.md): No job could start on Lambda from a machine whose clock was more than five minutes off.
- [lambda-runs-old-code](lambda-runs-old-code.md): A function that was not deployed again ran its old code, and the result was logged as the edited program's.
- [large-checkpoint-on-a-slow-link](large-checkpoint-on-a-slow-link.md): A checkpoint that needed more than 10 s to send was sent again and again, and never arrived.
- [large-dictionary-kills-small-workers](large-dictionary-kills-small-workers.md): A dictionary page of tens of megabytes killed small workers, and now and then still does.
- [large-footer-kills-workers](large-footer-kills-workers.md): Workers were killed for their memory while they decoded a large footer.
- [large-pieces-stall-at-every-page](large-pieces-stall-at-every-page.md): After a rank had left, each page of a heavy key could cost 3 s.
- [largest-numbers-overflow](largest-numbers-overflow.md): The largest values of `--rounds`, `--lifetime` and `--nat-timeout` crashed or refused a job.
- [last-round-of-a-sort-is-never-made-smaller](last-round-of-a-sort-is-never-made-smaller.md): The round that writes a sort's rows was never made small enough for its workers' lives.
- [lasting-loss-replaces-every-worker](lasting-loss-replaces-every-worker.md): When all links lost a fifth of their packets for good, the workers were replaced one after another.
- [late-backslash-quote-cannot-be-read](late-backslash-quote-cannot-be-read.md): A file whose first `\"` came after 2,048 rows failed, and no option helped.
- [late-delete-removes-the-next-success-on-minio](late-delete-removes-the-next-success-on-minio.md): On MinIO and LocalStack, a delayed removal of an old `_SUCCESS` can remove a later job's.
- [late-first-claim-refuses-the-next-job](late-first-claim-refuses-the-next-job.md): A delayed copy of a location's first claim could get the next job refused.
- [late-process-leaves-working-files](late-process-leaves-working-files.md): A process that wakes after its job has ended can leave a checkpoint or an upload behind.
- [late-result-while-plan-runs-is-dropped](late-result-while-plan-runs-is-dropped.md): If a goroutine that had outlived its step wrote a file while `Plan` ran, its worker was replaced and the job succeeded without the file.
- [late-rows-pass-the-filter-kill-workers](late-rows-pass-the-filter-kill-workers.md): Workers were killed for their memory if the smaller table was much larger than estimated.
- [late-unlink-removes-the-next-success](late-unlink-removes-the-next-success.md): A job that was paused as it removed a directory's `_SUCCESS` removed a later job's instead.
- [lateness-swallows-a-write-error](lateness-swallows-a-write-error.md): A rank that was found late just after its upload had failed reported neither its rows nor that it had left them.
- [later-releases-statistics-are-trusted](later-releases-statistics-are-trusted.md): A filter skipped row groups by the statistics of any release after one that was known to be sound, and nothing ever compared them with a row.
- [launcher-behind-timeout-hangs-the-command](launcher-behind-timeout-hangs-the-command.md): A launcher's command behind `timeout` got no signal when its job ended.
- [launcher-node-runs-another-library](launcher-node-runs-another-library.md): Under `--launcher`, a Python job committed rows of two versions of a library, and its command reported the old answer after the nodes were upgraded.
- [launcher-that-keeps-a-log-cannot-resume](launcher-that-keeps-a-log-cannot-resume.md): Behind a launcher that passes on no output, an unchanged Python job was refused if the submitter lacked the nodes' libraries, and a changed one got the old answer.
- [launcher-warning-is-a-kill-for-memory](launcher-warning-is-a-kill-for-memory.md): Under `--launcher`, a warning with the words "memory limit" made any later death of that worker count as a kill for memory, and the third failed the job.
- [least-timestamp-hides-minus-infinity-from-a-filter](least-timestamp-hides-minus-infinity-from-a-filter.md): A row group with the least 64-bit timestamp and with -infinity was ruled out for `ts::DATE = '-infinity'`.
- [leftover-keeps-the-old-memory](leftover-keeps-the-old-memory.md): A query that was resumed with less memory in a leftover round had its workers killed for their memory, in every rerun.
- [legacy-calendar-still-misses-computed-dates](legacy-calendar-still-misses-computed-dates.md): An old date in Spark's legacy calendar did not equal the same date if the query had computed that, as in `d = recent - 719162` or `ts = txt::TIMESTAMP`.
- [legacy-date-misses-a-date-cast-from-text](legacy-date-misses-a-date-cast-from-text.md): `d = txt::DATE` lost rows before 1582 if Spark had written `d` in its legacy calendar.
- [legacy-struct-beside-a-computed-date](legacy-struct-beside-a-computed-date.md): Beside a struct of Spark 2 with an old date and an `INT96`, a computed 0001-01-01 was read back as 0001-01-03, and `SELECT *, recent + 1` was refused.
- [legacy-timestamp-beside-an-old-date-literal](legacy-timestamp-beside-an-old-date-literal.md): A timestamp in Spark's legacy calendar kept its stored value beside a `DATE` constant from 1582 to 1899.
- [length-of-a-list-beside-its-unnest-is-quadratic](length-of-a-list-beside-its-unnest-is-quadratic.md): `len(genotypes)` after `unnest(genotypes)` took 0.37 s for 300 samples, and 10.7 s for 3,000.
- [libraries-own-writers-lose-what-pyarrow-kept](libraries-own-writers-lose-what-pyarrow-kept.md): Letting Polars and DuckDB write a table in memory shifted a joined relation's columns, and brought six more regressions, none of which was released.
- [library-changes-unseen-in-mid-job](library-changes-unseen-in-mid-job.md): A Python job committed rounds of two versions of a library, if a new copy hid the old one, or if a file with hard links was edited and put back within a round.
- [library-in-a-latin1-folder-gets-the-old-answer](library-in-a-latin1-folder-gets-the-old-answer.md): An edit of a Python library was not noticed if its path was not UTF-8.
- [lifeline-stops-a-daemons-job](lifeline-stops-a-daemons-job.md): In a script that had closed its standard streams, every call failed as interrupted.
- [lifetime-ends-in-a-long-outage](lifetime-ends-in-a-long-outage.md): Workers that reached their lifetime in a long outage of the store failed the job.
- [like-counts-a-dotted-capital-twice](like-counts-a-dotted-capital-twice.md): Under `UTF8_LCASE`, `'İzmir' LIKE '_zmir'` was false, unlike in Spark.
- [limit-does-not-stop-an-unnest](limit-does-not-stop-an-unnest.md): `SELECT * FROM v, unnest(genotypes) LIMIT 5` makes every row, which took 15 s where DuckDB takes 0.1.
- [limit-gives-changed-values-of-a-damaged-gzip](limit-gives-changed-values-of-a-damaged-gzip.md): With one flipped bit, `LIMIT 200` committed values that the table never had.
- [limit-makes-every-pair-of-a-join](limit-makes-every-pair-of-a-join.md): A query with `LIMIT 10` did not end, because its join still made every pair.
- [limit-over-a-lookup-fails-its-count](limit-over-a-lookup-fails-its-count.md): A join of two large tables with `LIMIT` and no `ORDER BY` failed on every try, with "the keys that were looked up stand for N rows, but M have come".
- [link-claimed-for-a-dead-worker](link-claimed-for-a-dead-worker.md): A live link from a reused address was closed with the dead worker that had had the address, and stayed in the routes.
- [link-into-a-delta-table](link-into-a-delta-table.md): A directory with a symbolic link to a partition of a Delta table was joined with that partition's dead files.
- [link-local-needs-root](link-local-needs-root.md): `+link-local` gateways started no worker without root, so `make test` failed for an ordinary user.
- [links-that-drop-large-packets](links-that-drop-large-packets.md): A worker whose path dropped large packets stalled the job until the end of its life.
- [list-flag-is-cut-at-a-newline](list-flag-is-cut-at-a-newline.md): A list of keys with one on each line was cut after the first, and the join was on that alone.
- [list-in-a-note-gains-an-element](list-in-a-note-gains-an-element.md): A plan's note that pointed into itself was copied wrongly, with or without a fault.
- [list-of-numbers-takes-the-delimiter](list-of-numbers-takes-the-delimiter.md): A CSV file with no header and rows such as `s1,case,12|7|30|4` was split at the bars.
- [list-of-ordered-categories-is-called-plain](list-of-ordered-categories-is-called-plain.md): `list(impact)` was refused with "impact is plain, which a list would lose".
- [list-of-pairs-after-in-is-tested-pair-by-pair](list-of-pairs-after-in-is-tested-pair-by-pair.md): `(chrom, pos) IN (...)` with 200 pairs ran at 447,000 rows a second, where DuckDB takes 0.6 s for 20 million.
- [list-on-the-submitter-fails-a-program](list-on-the-submitter-fails-a-program.md): A program that read `@FILE` with `r.read` failed if the nodes had the listed files and not the list.
- [listed-iceberg-files-still-undo-a-migration](listed-iceberg-files-still-undo-a-migration.md): After a column was renamed and its name used again, an overwrite from a fresh list of the live files moved its values into the new column.
- [listed-iceberg-partition-with-a-space-is-refused](listed-iceberg-partition-with-a-space-is-refused.md): The list of live files that a refusal advises was itself refused, saying falsely that a path contradicts its file.
- [listing-cut-before-its-body](listing-cut-before-its-body.md): A page of a listing that had no body was taken for the last, and files were left out of the join.
- [listing-repeats-its-first-page](listing-repeats-its-first-page.md): A listing never ended if the store sent the same page again.
- [lists-and-arg-max-of-a-window-are-of-different-rows](lists-and-arg-max-of-a-window-are-of-different-rows.md): `arg_max(a, t) OVER w, arg_max(b, t) OVER w` with a tie, and `list(a) OVER w, list(b) OVER w`, gave pairs that no row has.
- [loaded_state_shares_memory](loaded_state_shares_memory.md): Changing what one Load returned changed what another would.
- [localstack-empties-a-committed-file](localstack-empties-a-committed-file.md): On LocalStack a completion that stalled for over 10 s emptied its file after the job had ended with status 0.
- [log-gone-claim-kept](log-gone-claim-kept.md): A job whose log had been deleted ran again under its old id, and swapped the files under its old `_SUCCESS`.
- [long-computed-strings-kill-small-workers](long-computed-strings-kill-small-workers.md): The values between an expression's steps are not counted.
- [long-in-list-kills-small-workers](long-in-list-kills-small-workers.md): A very long `IN` list killed small workers.
- [long-list-kills-workers](long-list-kills-workers.md): Workers were killed for their memory while they decoded one very long list.
- [long-list-on-a-collated-column-kills-small-workers](long-list-on-a-collated-column-kills-small-workers.md): An `IN` list of 110,000 strings killed workers of 128 MiB if its column had Spark's `UTF8_LCASE` collation.
- [long-listing-on-a-slow-link](long-listing-on-a-slow-link.md): A listing was given up as silent while its page was arriving.
- [long-log-outlasts-the-workers](long-log-outlasts-the-workers.md): A takeover could need longer to read the log than the workers wait for a coordinator.
- [long-round-of-one-rank-is-not-planned-again](long-round-of-one-rank-is-not-planned-again.md): With cold starts and no fault, a round that exchanged nothing and was too long for one rank ran until its timeout, where 08eb69c1 planned it again.
- [long-sequence-in-a-gff3-fails-the-job](long-sequence-in-a-gff3-fails-the-job.md): A sequence on one line counted as a row that was too long.
- [long-sort-keys-that-begin-alike](long-sort-keys-that-begin-alike.md): A sort cannot divide keys of many kilobytes that differ only at their end.
- [long-welcome-is-taken-for-a-freeze](long-welcome-is-taken-for-a-freeze.md): A worker that needed more than 3 s to read its Welcome was replaced as frozen.
- [long_round_times_out](long_round_times_out.md): A round that was too long for any worker timed out instead of being planned again.
- [look-and-removal-share-one-silence](look-and-removal-share-one-silence.md): `_SUCCESS` could not be removed from a store whose replies each took 20 s.
- [lossy-broadcast-replaces-healthy-workers](lossy-broadcast-replaces-healthy-workers.md): The rule for links that deliver next to nothing replaced healthy workers, in a broadcast and in a job of two.
- [lossy-worker-found-too-late](lossy-worker-found-too-late.md): A worker on a lossy link was sometimes found only just before its job ended.
- [lossy-worker-stalls-a-program](lossy-worker-stalls-a-program.md): A worker that lost half of its packets stalled a Python program until the end of its life.
- [lossy-worker-taken-for-frozen](lossy-worker-taken-for-frozen.md): A worker that lost a fifth of its packets was now and then replaced as one that had "stopped running".
- [lost-answer-commits-a-delta-append-twice](lost-answer-commits-a-delta-append-twice.md): With no `txn`, deltalake before 1.8 took its own commit for another writer's after a lost answer, and committed the files again.
- [lost-answer-has-status-0](lost-answer-has-status-0.md): `status`, `verify` and `--dry-run` had status 0 when their answer could not be printed.
- [lost-commit-entry-destroys-the-output](lost-commit-entry-destroys-the-output.md): A finished job whose log had lost its last entry destroyed its own output when its command was run again.
- [lost-commit-entry-doubles-rows](lost-commit-entry-doubles-rows.md): If the store lost the entry that commits, the last round's rows were published twice.
- [lost-flags-are-told-other-keys](lost-flags-are-told-other-keys.md): After one pause or death of a worker, a right join by lookup committed thousands of matched rows a second time, padded with NULLs, with status 0.
- [lost-launch-of-a-spare](lost-launch-of-a-spare.md): If the launch of a spare was lost or throttled, the job had one spare fewer for good.
- [lost-order-refuses-a-structs-other-members](lost-order-refuses-a-structs-other-members.md): `WHERE s.n > 5` was refused for a plain integer, because another member of the struct had categories whose order no file can keep.
- [lost-recut-discards-every-saved-round](lost-recut-discards-every-saved-round.md): If the store loses a recut, which is only a faster copy of an input, the job rolls back to round 1 and writes its output again.
- [lost-uploads-fail-the-job](lost-uploads-fail-the-job.md): A job failed at once if the store lost most ranks' unfinished uploads, though no work had been tried twice.
- [manifest-statistics-decide-rows](manifest-statistics-decide-rows.md): A job read deleted rows of an Iceberg table, or missed live ones, if the table's manifests had false statistics.
- [many-collectives-exhaust-memory](many-collectives-exhaust-memory.md): A round of very many collectives had its workers killed for their memory.
- [many-cuts-overflow-a-timeout](many-cuts-overflow-a-timeout.md): After 32 silences in one ranged read, its tries get too little time.
- [many-partitions-kill-workers](many-partitions-kill-workers.md): Thousands of partitions in no order killed small workers, for the files that they had ended.
- [many-rendezvous-leave-python-no-descriptors](many-rendezvous-leave-python-no-descriptors.md): In the largest full mesh, many rendezvous leave a worker too few descriptors to start Python again.
- [many-sums-kill-small-workers](many-sums-kill-small-workers.md): A `GROUP BY` with hundreds of sums killed small workers, where it should have spilled.
- [matrix-uses-up-spare-capacity](matrix-uses-up-spare-capacity.md): A matrix in a note took the capacity of the slices after it.
- [max-cost-does-not-stop-a-recheck](max-cost-does-not-stop-a-recheck.md): Workers that read the output back after the commit ran on past `--max-cost`, and the job was reported as a success.
- [max-cost-forgotten-in-a-takeover](max-cost-forgotten-in-a-takeover.md): Each takeover forgot what the job had cost, so `--max-cost` did not stop it.
- [max-cost-goes-by-less-memory-than-is-billed](max-cost-goes-by-less-memory-than-is-billed.md): With a function of 10 GiB and `--memory 2GiB`, the report gives a fifth of the bill, and a job passes twice its `--max-cost`.
- [max-rows-counts-discarded-files](max-rows-counts-discarded-files.md): A Go program was stopped for the rows of files that its next plan would have discarded.
- [max-rows-refuses-a-small-join](max-rows-refuses-a-small-join.md): A join of 30,000 rows was refused under a limit of a million.
- [max-with-nan](max-with-nan.md): A NaN on one rank made a Python maximum lose other ranks' values.
- [member-that-differs-in-case-gives-the-others-value](member-that-differs-in-case-gives-the-others-value.md): With the INFO keys `AF` and `af`, `info.af`, `info.*` and `unnest(info)` gave the value of `AF` for both.
- [mesh-is-never-noted-after-an-early-death](mesh-is-never-noted-after-an-early-death.md): If a worker died at the start, no worker recorded that the mesh was complete.
- [messages-pass-a-files-escapes-to-the-terminal](messages-pass-a-files-escapes-to-the-terminal.md): A column's or a key's name with a control character reached the terminal as it was.
- [metrics-setting-fails-a-jobs-services](metrics-setting-fails-a-jobs-services.md): A job that started its own rendezvous and relay failed if `LOCKSTEP_METRICS` was set.
- [milestone-leaves-a-stale-cache](milestone-leaves-a-stale-cache.md): After one death, a Go program that keeps a total in `Cached` and passes milestones committed a total that was too small.
- [milestone_forgets_abandoners](milestone_forgets_abandoners.md): A replacement that began at a milestone forgot which sends had been abandoned before it.
- [misplaced-log-copy-hides-the-sound-entry](misplaced-log-copy-hides-the-sound-entry.md): If an object in `log-copy/` held another entry's bytes, the job could not resume, though `log/` was whole.
- [missing-partition-column-is-refused](missing-partition-column-is-refused.md): A result that lacked a table's nullable partition column was refused, though missing columns are promised to be NULL.
- [missing-space-before-a-subquery-gives-other-columns](missing-space-before-a-subquery-gives-other-columns.md): `SELECT n/(SELECT ...), rank() OVER ...` gave the columns of the FROM in place of its results, or panicked.
- [module-edited-in-a-run-gets-the-old-answer](module-edited-in-a-run-gets-the-old-answer.md): An edit during round 1, of a module in a folder that the program computes, gave rounds of both versions with status 0, and hid all later edits too.
- [moment-of-a-full-disk-fails-the-job](moment-of-a-full-disk-fails-the-job.md): A job failed at once if its output directory had no room for two seconds, where the documents give a full store a minute.
- [moment-of-io-errors-refuses-a-job](moment-of-io-errors-refuses-a-job.md): A write to a directory failed with "file exists" if an I/O error hit both its sync and the removal of its temporary file.
- [more-workers-fail-a-moving-sum](more-workers-fail-a-moving-sum.md): A moving sum of 1,000 rows is exact on 4 and 16 workers of 128 MiB, and fails for memory on 32.
- [most-workers-lossy-are-kept](most-workers-lossy-are-kept.md): When most workers lost half of their packets, they were kept until the round timed out.
- [mount-away-for-a-moment-leaves-a-gap-in-the-log](mount-away-for-a-moment-leaves-a-gap-in-the-log.md): A job wrote log entries below the bare mount point while its file system was unmounted, and could never be resumed afterwards.
- [moved-names-still-pass-an-overwrite](moved-names-still-pass-an-overwrite.md): An overwrite from an Iceberg table's files moved or blanked a renamed column in a map, in another case, or in imported files.
- [named-s3-file-needs-a-listing](named-s3-file-needs-a-listing.md): A named S3 file was refused if its bucket allowed reads but no listing.
- [named-s3-file-still-needs-a-listing](named-s3-file-still-needs-a-listing.md): Without the right to list, a Python program's declared file was refused, and so was `verify` of a join of an earlier job's files.
- [named-zone-follows-the-machines-database](named-zone-follows-the-machines-database.md): Noon in Almaty was 06:00 UTC for 07:00 on a machine with old zones, so the workers of one job could disagree.
- [named-zone-follows-the-machines-files](named-zone-follows-the-machines-files.md): Times before 1970 in Oslo or Amsterdam, and any in `UTC+05:30`, were cast to other times than DuckDB's.
- [names-drops-the-rest-of-the-header](names-drops-the-rest-of-the-header.md): With `names=sample` the other columns became `column1` and so on, so files were united by position.
- [names-fold-beyond-ascii](names-fold-beyond-ascii.md): Columns such as `Δ` and `δ` were merged, or one of them was dropped.
- [names_not_utf8](names_not_utf8.md): Partitions, inputs and versions that were not UTF-8 were silently given other names.
- [nat-outside-fastparquets-bounds](nat-outside-fastparquets-bounds.md): A filter kept or lost a row with pandas' `NaT` according to its row group, if fastparquet wrote the column as required.
- [nat-timeout-of-one-second](nat-timeout-of-one-second.md): Behind `--nat-timeout 1s`, healthy workers were replaced as cut off until the job failed.
- [natural-join-after-a-comma-and-an-unnest-takes-more-keys](natural-join-after-a-comma-and-an-unnest-takes-more-keys.md): `FROM t, unnest(l) g(gene) NATURAL JOIN p` also joined by the columns of `t`, and gave 7 rows for 18.
- [nested-arrowdtype-makes-pandas-raise](nested-arrowdtype-makes-pandas-raise.md): If pandas had saved an input's list, struct or map with `dtype_backend="pyarrow"`, it raised on the output.
- [nested-below-a-partition](nested-below-a-partition.md): A job could write below another output's partition, or into one whose `_lockstep` was gone.
- [nested-delta-variant-becomes-its-bytes](nested-delta-variant-becomes-its-bytes.md): A variant within a struct lost Spark's mark once the struct had gained or renamed a member.
- [nested-outputs-at-once](nested-outputs-at-once.md): Two jobs, one in a partition of the other, both succeeded if the inner one was slow to plan.
- [new-release-behind-current-makes-another-job](new-release-behind-current-makes-another-job.md): A command that runs in `/app/current` with a relative input is refused as another job after a deployment, though its files are the same.
- [newest-entry-lost-in-a-takeover](newest-entry-lost-in-a-takeover.md): After the loss of the log's newest entry, a new coordinator and its workers waited for each other.
- [next-job-refuses-a-durations-own-mean](next-job-refuses-a-durations-own-mean.md): The next job refuses a duration's own mean.
- [nights-of-one-query-are-no-table](nights-of-one-query-are-no-table.md): The nights of one query are no table.
- [no-descriptors-to-start-python](no-descriptors-to-start-python.md): In the largest full mesh, a worker had too few descriptors to start Python again, and the job failed.
- [no-receive-function-through-the-store](no-receive-function-through-the-store.md): Through the store, `ManyToMany` failed if a rank that is no receiver gave no receive function.
- [node-with-an-old-copy-of-a-declared-input](node-with-an-old-copy-of-a-declared-input.md): A Python program whose steps open their declared files committed a sum of two nights, or of half the files, if one node had an old or empty disk.
- [node-without-the-inputs-mount-fails-a-join](node-without-the-inputs-mount-fails-a-join.md): If the tables have another mount than the output, one worker on a node without it fails the join, saying that an input was removed.
- [node-without-the-list-uses-its-stale-copy](node-without-the-list-uses-its-stale-copy.md): If nodes lacked a declared `@FILE`, a step could open their stale copy of a listed file, and the job committed with status 0.
- [node-without-the-mount-calls-an-input-changed](node-without-the-mount-calls-an-input-changed.md): If the tables lay on the output's mount, one worker on a node without it failed the join, with advice that threw the saved rounds away.
- [not-exists-over-a-range-tests-every-pair](not-exists-over-a-range-tests-every-pair.md): `NOT EXISTS (SELECT 1 FROM range(300000) r(n) WHERE n = id)` was stopped after 25 s, where a `WITH` table takes 0.4.
- [notes-change-on-the-way](notes-change-on-the-way.md): A plan's notes had other types after a takeover, and the report rounded large integers.
- [nothing-judged-the-order-of-syncs](nothing-judged-the-order-of-syncs.md): No test failed if a directory was synced too early, or one of its syncs was left out.
- [ntz-member-beside-a-legacy-date-fails](ntz-member-beside-a-legacy-date-fails.md): A filter on a struct's old `timestamp_ntz` failed the job if another member was a legacy date.
- [null-maps-of-an-extension-type-cannot-be-written](null-maps-of-an-extension-type-cannot-be-written.md): A Python program's write raised for a column of maps of UUIDs that were all NULL.
- [null-member-changes-the-unit](null-member-changes-the-unit.md): A nested column that was all NULL in one file could make another file's timestamps unreadable.
- [null-member-sets-others-at-odds](null-member-sets-others-at-odds.md): A member that was all NULL in one file could refuse a table, or change what an empty file adds to it.
- [numbers-are-printed-as-their-bytes](numbers-are-printed-as-their-bytes.md): A half float, a decimal of over 38 digits and an interval were printed as blobs.
- [old-executable-ignores-the-run-id](old-executable-ignores-the-run-id.md): `lockstep run` started a Go program that was built with 0.1.0, which took another night's finished job for its own.
- [old-kernel-loses-a-worker-on-a-slow-link](old-kernel-loses-a-worker-on-a-slow-link.md): The coordinator's kernel could wait over 30 s to resend a round's start, and the worker gave up without ever dialling again.
- [old-legacy-timestamp-fails-a-query](old-legacy-timestamp-fails-a-query.md): `extract(year FROM ts)` failed on a timestamp before 1900 in Spark's legacy calendar, though 08eb69c1 had the right year.
- [old-snapshot-blocks-every-iceberg-overwrite](old-snapshot-blocks-every-iceberg-overwrite.md): An overwrite of an Iceberg table from a path failed if an old snapshot's manifests had been removed.
- [old-success-stands-over-a-new-output](old-success-stands-over-a-new-output.md): If a gateway answered the removal of `_SUCCESS` without passing it on, `--overwrite` swapped the files under the old one.
- [old-zoned-partition-of-polars-is-refused](old-zoned-partition-of-polars-is-refused.md): A table partitioned by a timestamp from when its zone's offset had seconds was refused, because the path has that offset in minutes.
- [older-polars-cannot-read-our-delta-partitions](older-polars-cannot-read-our-delta-partitions.md): One commit by Lockstep makes a whole partitioned Delta table unreadable for Polars before 2.2, until its files are rewritten.
- [older-pyarrow-cannot-read-a-null-fixed-size-list](older-pyarrow-cannot-read-a-null-fixed-size-list.md): After an outer join leaves a fixed-size list NULL, pyarrow 22 to 25 raise on the output, which pyarrow 27 reads.
- [older-table-libraries-raise-bare-errors](older-table-libraries-raise-bare-errors.md): With an older deltalake or pyiceberg, a call raised `KeyError` or `ImportError`, or ran its whole job and then failed to commit.
- [omitzero-loses-an-empty-slice-or-map](omitzero-loses-an-empty-slice-or-map.md): An empty slice or map that was tagged `omitzero` arrived as nil if another field of its struct needed special care.
- [one-bad-claim-costs-saved-rounds](one-bad-claim-costs-saved-rounds.md): A job whose claim had lost one bit was refused by its own command, and a finished one whose claim was gone was said not to be there.
- [one-bad-log-entry-costs-saved-rounds](one-bad-log-entry-costs-saved-rounds.md): If the store lost or damaged one object of a job's log, a saved round was run again without a word, or the job could never resume.
- [one-column-with-a-delimiter-loses-two-lines](one-column-with-a-delimiter-loses-two-lines.md): One column of `A|G`, or R's column with row names, lost its header as a title and its first row as the header.
- [one-crash-rations-a-job-into-failing](one-crash-rations-a-job-into-failing.md): After any crash of a worker, a query with one large group failed for want of memory that its workers had, and so did every resume.
- [one-dash-leaves-last-nights-report](one-dash-leaves-last-nights-report.md): After `-how` for `--how` the command exited with 2, and its report still said that it had succeeded.
- [one-death-fails-a-program-that-words-its-errors](one-death-fails-a-program-that-words-its-errors.md): If a Go step returned a file's error with `%v`, one death in a round that is redone failed its job.
- [one-death-makes-steps-that-stop-late-replace-each-other-for-ever](one-death-makes-steps-that-stop-late-replace-each-other-for-ever.md): After one death, a program whose step takes over 10 s to notice that it is cancelled lost a worker every 10 s until its `--round-timeout`.
- [one-flush-evicts-workers-as-they-start](one-flush-evicts-workers-as-they-start.md): A new worker whose gateway forgot its first connection waited 10 s for an answer that could not come, and the coordinator replaced it after 2.5 s.
- [one-host-without-its-mount-ends-a-join](one-host-without-its-mount-ends-a-join.md): A job on lab hosts failed if one of them lacked the shared output folder or had it read-only, and could leave half of its files visible.
- [one-io-error-before-publishing-fails-the-job](one-io-error-before-publishing-fails-the-job.md): One `EIO` in a directory's check before publishing failed the job, and the same command then finished it.
- [one-stale-stat-refuses-an-overwrite](one-stale-stat-refuses-an-overwrite.md): If a command's first look at its output directory got `ESTALE` or `EIO`, `--overwrite` was refused, saying that another job had been run there.
- [one-word-switches-the-shuffles-check-off](one-word-switches-the-shuffles-check-off.md): One value that is no number to Arrow, such as `''`, switches off a shuffle's check for keys that round alike, so DuckDB's join can lack rows.
- [one_sided_route_never_gets_a_relay](one_sided_route_never_gets_a_relay.md): A pair with a route in one direction only never got a tunnel for the other.
- [op-bound-to-a-dict-or-an-object-fails-a-right-program](op-bound-to-a-dict-or-an-object-fails-a-right-program.md): The check for ops in different orders failed right programs, and crashed on two kinds of settings object.
- [op-of-an-object-with-own-state-is-refused](op-of-an-object-with-own-state-is-refused.md): A right Python program failed if it reduced with a method of an object, and an attribute that the method never used went round the ranks.
- [opposite_directions](opposite_directions.md): Ranks that disagreed on who sends and who receives waited until the round timed out.
- [ops-in-other-orders-pass-behind-super-or-a-decorator](ops-in-other-orders-pass-behind-super-or-a-decorator.md): Ranks that reduced with two objects' methods in different orders got wrong values if the method had a decorator or called `super()`.
- [ops-of-slots-or-a-dict-mix-their-values](ops-of-slots-or-a-dict-mix-their-values.md): Ranks that reduced with two objects' methods in different orders got wrong values if the setting was in a slot, a tuple's field or a dict, or the method was wrapped by `functools`.
- [orders-of-two-writers-unite-as-text](orders-of-two-writers-unite-as-text.md): A Polars enum and another writer's categories of the same order lost it in a union or `coalesce`.
- [orders-that-staging-and-partitions-still-lose](orders-that-staging-and-partitions-still-lose.md): `max` went by the wrong order for a DuckDB relation's `BIGNUM`, for an enum that two jobs in a row partitioned by, and for the first of two `ENUM` columns with one name.
- [origin-of-an-imported-source-is-misjudged](origin-of-an-imported-source-is-misjudged.md): An overwrite from a table's imported source could drop another writer's row, and a nightly overwrite from that source and a new file failed.
- [other-exchange-is-taken-for-a-long-round](other-exchange-is-taken-for-a-long-round.md): A Go job that 08eb69c1 resumed with `--exchange store` failed, because its `Replan` was called for a reason that it could not tell.
- [other-outages-are-still-a-round-that-is-too-long](other-outages-are-still-a-round-that-is-too-long.md): A job fails after four lifetimes, long before its timeout, if its workers cannot reach the store or one rank's keep dying.
- [out-not-utf8](out-not-utf8.md): A job whose output location was not UTF-8 wrote to another directory, and succeeded.
- [outage-in-a-recut-round-dooms-the-job](outage-in-a-recut-round-dooms-the-job.md): A job with a row group that is too long for a worker's life failed after an outage of 8 s in its first round, and could not be resumed.
- [outage-is-taken-for-a-round-that-is-too-long](outage-is-taken-for-a-round-that-is-too-long.md): If the rendezvous or all routes were out for four of the workers' lives, the job failed and asked for a longer lifetime, long before its round timeout.
- [outage-of-two-lives-discards-a-broadcast-joins-saved-rounds](outage-of-two-lives-discards-a-broadcast-joins-saved-rounds.md): A query whose inputs were silent for two lives of its workers discarded its saved output, and began again with a costlier plan.
- [outage-says-that-a-delta-table-is-none](outage-says-that-a-delta-table-is-none.md): A short outage of S3 made a call with a Delta table's URL raise `Refused`, so that a scheduler did not try again.
- [outage-while-loading-discards-saved-output](outage-while-loading-discards-saved-output.md): One outage of the store, while new workers loaded their buckets, made a join discard its saved files, spill both tables and lose its order.
- [outage-while-printing-loses-the-query](outage-while-printing-loses-the-query.md): A query without `--out` failed if its `--scratch` on S3 was out for over a minute after the commit, and such a job cannot be resumed.
- [outdated-gets-a-wrapped-plan](outdated-gets-a-wrapped-plan.md): Under `input.Declare`, a Go program's `Outdated` got other bytes in `Common` and `Shares` than its `Plan` had returned, so it refused its own job.
- [outer-join-of-pandas-intervals](outer-join-of-pandas-intervals.md): After an outer join, pandas read invented intervals in the rows that had no partner.
- [output-dated-ahead-cannot-be-overwritten](output-dated-ahead-cannot-be-overwritten.md): `--overwrite` took an output with a date in the future for the work of a later command, and was refused until that date.
- [output-files-with-different-schemas](output-files-with-different-schemas.md): A Python program committed files that readers then rounded or dropped columns of.
- [output-footer-kills-workers](output-footer-kills-workers.md): Workers were killed for the memory that their output's footer took.
- [output-in-a-folder-of-another-output](output-in-a-folder-of-another-output.md): A job could write to a plain folder of a finished output, and readers of that output then counted both jobs' rows.
- [output-inside-input-glob](output-inside-input-glob.md): An output was accepted although the input's glob would find its files.
- [over-1000-uploads](over-1000-uploads.md): A location with over 1,000 uploads could not be listed on versitygw, so `--overwrite` failed after its commit.
- [overlapping-refusals-cost-a-job-its-rounds](overlapping-refusals-cost-a-job-its-rounds.md): Two commands with `--overwrite` that were both refused, and overlapped, cost an unfinished job its saved rounds.
- [overwrite-before-checking-staged](overwrite-before-checking-staged.md): `--overwrite` removed the earlier output before it found that one of its own files was damaged.
- [overwrite-counts-from-after-its-build](overwrite-counts-from-after-its-build.md): An `--overwrite` deleted an output that was made or restored while it built its program or waited for a list of files.
- [overwrite-deletes-a-dated-verify-folder](overwrite-deletes-a-dated-verify-folder.md): An overwrite deleted `_verify-20270109/`, with a user's files in it, and said nothing.
- [overwrite-deletes-through-a-planted-link](overwrite-deletes-through-a-planted-link.md): `--overwrite` deleted files outside its location, through a link that someone had planted there.
- [overwrite-destroys-half-of-a-protected-output](overwrite-destroys-half-of-a-protected-output.md): `--overwrite` removed `_SUCCESS` and some partitions before it met a folder that it could not write to, and left neither output.
- [overwrite-drops-saved-rounds](overwrite-drops-saved-rounds.md): `--overwrite` threw its own saved rounds away if the store refused to return one log entry.
- [overwrite-from-files-loses-what-only-the-table-says](overwrite-from-files-loses-what-only-the-table-says.md): An overwrite from files loses what only the table says.
- [overwrite-from-live-files-blanks-the-partition](overwrite-from-live-files-blanks-the-partition.md): A Delta table that was overwritten from a dataset of its live files lost every value of its partition column.
- [overwrite-from-memory-drops-a-commit](overwrite-from-memory-drops-a-commit.md): A caller read a table into memory and overwrote it from those rows, and another writer's commit in between was lost with no error.
- [overwrite-from-own-files-drops-an-append](overwrite-from-own-files-drops-an-append.md): A job that read a list of a table's files and then overwrote the table removed the rows that another writer had committed meanwhile.
- [overwrite-in-a-versioned-bucket-leaves-no-success](overwrite-in-a-versioned-bucket-leaves-no-success.md): `--overwrite` swapped the files and then failed with "the request's condition does not hold".
- [overwrite-needs-permission-to-abort](overwrite-needs-permission-to-abort.md): On versitygw, `--overwrite` failed with credentials that may not abort uploads.
- [overwrite-of-a-linked-copy-takes-the-original](overwrite-of-a-linked-copy-takes-the-original.md): A job in a directory of symbolic links to another output wrote its claim into that output, which then counted as failed.
- [overwrite-replaces-a-restored-volume](overwrite-replaces-a-restored-volume.md): An `--overwrite` that was still starting replaced the output on a volume that had been mounted in its location's place.
- [overwrite-stuck-without-old-log](overwrite-stuck-without-old-log.md): An overwrite that stopped among its deletions could never be finished if the earlier output had no log.
- [overwrite-that-never-began-arms-a-plain-command](overwrite-that-never-began-arms-a-plain-command.md): A command without `--overwrite` deleted a finished output, if the same command had once failed with it before its first log entry.
- [overwrite-undoes-a-create-or-replace](overwrite-undoes-a-create-or-replace.md): An overwrite of a Delta table from an object that was loaded before a `CREATE OR REPLACE` brought the old rows back and dropped the new ones.
- [overwrite-withdraws-success-before-damage-shows](overwrite-withdraws-success-before-damage-shows.md): On S3, `--overwrite` has removed the earlier `_SUCCESS` by the time that a flipped bit shows.
- [own-partitions-change-type-in-the-next-job](own-partitions-change-type-in-the-next-job.md): A job that read another's partitioned output guessed the partition columns' types from the paths, so the strings `'1'` to `'22'` became numbers and booleans became strings.
- [own-programs-differ-by-one-digit](own-programs-differ-by-one-digit.md): In one build of sixteen, a program that was put together from Lockstep's own functions, under the join's name, passed for the join.
- [page-that-is-skipped-has-no-room](page-that-is-skipped-has-no-room.md): A join on workers of 256 MiB failed at once with "a page that is larger than there is room for", for a page of which the worker wanted no row.
- [pandas-cannot-read-a-fixed-binary-output](pandas-cannot-read-a-fixed-binary-output.md): `pandas.read_parquet` raised on the whole output if a frame in memory had a `fixed_size_binary` column.
- [pandas-cannot-read-the-join-of-a-polars-frame](pandas-cannot-read-the-join-of-a-polars-frame.md): pandas raised on an output that had a Polars frame's list of strings.
- [pandas-dtype-of-one-file-cuts-the-others](pandas-dtype-of-one-file-cuts-the-others.md): pandas' metadata in the output could cut times to seconds, or leave large integers to be rounded.
- [pandas-rounds-a-column-that-a-file-lacks](pandas-rounds-a-column-that-a-file-lacks.md): pandas rounded large integers in a column that one of the table's files lacked.
- [pandas-rounds-integers-of-a-table-with-an-empty-list](pandas-rounds-integers-of-a-table-with-an-empty-list.md): pandas read 2^60 + 1 as 2^60 from a list of a join's output, if that value's file had an empty list and another file a NULL in one.
- [pandas-rounds-integers-with-a-stale-dtype](pandas-rounds-integers-with-a-stale-dtype.md): After a left join, pandas read 2^60 + 1 as a float if the input's metadata still called that column floats, timestamps or durations.
- [pandas-rounds-nested-integers-of-a-join](pandas-rounds-nested-integers-of-a-join.md): pandas read integers beyond 2^53 in a struct or a list as floats, once a join or another file had put a NULL among them.
- [pandas-takes-a-replaced-column-for-booleans](pandas-takes-a-replaced-column-for-booleans.md): pandas could not read an outer join's output if an input's metadata still called a replaced column `bool`.
- [pandas-takes-durations-for-integers](pandas-takes-durations-for-integers.md): pandas could not read a full join's output if one table had its key of durations as a categorical.
- [panic-is-taken-for-goexit](panic-is-taken-for-goexit.md): A plan that panicked could fail its job for having called runtime.Goexit.
- [partition-by-a-period](partition-by-a-period.md): `--partition-by` named a month of pandas by the integer that stores it.
- [partition-by-writes-the-word-null](partition-by-writes-the-word-null.md): `--partition-by` wrote the string NULL as `code=NULL/`, which readers take for NULL.
- [partition-filter-compares-as-text](partition-filter-compares-as-text.md): A filter compared a partition column's numbers as text when the other table's key was a string.
- [partition-folder-in-latin1-fails-a-job](partition-folder-in-latin1-fails-a-job.md): A job failed with "invalid argument" if its location had an empty partition folder whose name is not UTF-8.
- [partition-that-cannot-be-published](partition-that-cannot-be-published.md): A job did all of its work before it found that a partition could not be published.
- [partition-value-not-utf8](partition-value-not-utf8.md): Partition values that are not UTF-8 all became one string.
- [partitions-differ-in-case](partitions-differ-in-case.md): On a file system that ignores case, the partitions `A` and `a` became one.
- [path-that-statistics-contradict](path-that-statistics-contradict.md): A partition's path could contradict its file's statistics without the refusal that is promised.
- [pause-at-the-start-fails-the-job](pause-at-the-start-fails-the-job.md): A job whose machine was paused for a minute, before every rank had had a worker, failed as it woke and blamed the network.
- [pause-of-all-workers-replaces-them](pause-of-all-workers-replaces-them.md): Workers that were all paused for 7 s were all replaced, so a step that was longer than the time between such pauses never finished.
- [paused-overwrite-empties-a-restored-output](paused-overwrite-empties-a-restored-output.md): A paused command with `--overwrite` could remove the files of a restored output.
- [paused-overwrite-replaces-a-later-output](paused-overwrite-replaces-a-later-output.md): A command with `--overwrite` that was held up before its claim replaced the output of a later command with its own older rows.
- [paused-submitter-is-a-kill-for-memory-on-lambda](paused-submitter-is-a-kill-for-memory-on-lambda.md): Three pauses of the submitting machine, of over 30 s each, failed a job on Lambda with the advice to give it more memory.
- [per-mille-of-converted-durations-is-refused](per-mille-of-converted-durations-is-refused.md): `1000 * (ms / 1000) / s` is refused, though 08eb69c1 answers it.
- [piped-list-is-read-twice-for-a-txn](piped-list-is-read-twice-for-a-txn.md): A corrected call with the `txn` of a failed one hung if its input was a list in a named pipe.
- [plain-lab-gives-tickets-to-other-users](plain-lab-gives-tickets-to-other-users.md): Without namespaces, any user of the machine could take a worker's ticket and be sent a rank's data.
- [plain-text-is-sorted-by-first-appearance](plain-text-is-sorted-by-first-appearance.md): An ordered categorical that was written as plain strings was compared in the order in which its values first came in the file.
- [plan-that-hangs-is-taken-over](plan-that-hangs-is-taken-over.md): A plan that hung was run again by up to twenty coordinators.
- [planning-never-times-out](planning-never-times-out.md): A job whose first plan never returned waited for ever.
- [pointer-to-the-zero-time-comes-back-nil](pointer-to-the-zero-time-comes-back-nil.md): A pointer to the zero time was decoded as nil.
- [polars-cannot-read-a-delta-partition-with-a-space](polars-cannot-read-a-delta-partition-with-a-space.md): After Lockstep committed a partition whose text had a space or a letter beyond ASCII, Polars could not read that Delta table on S3.
- [polars-cannot-read-a-programs-output](polars-cannot-read-a-programs-output.md): A Python job committed files of different schemas, on which Polars, DuckDB or the next Lockstep job raised.
- [polars-cannot-read-its-own-nested-categories](polars-cannot-read-its-own-nested-categories.md): Polars panicked on an output that had its categories in a list, an array or a struct.
- [polars-objects-become-addresses](polars-objects-become-addresses.md): A Polars column of Python objects was shuffled and written as the objects' addresses.
- [port-is-taken-before-its-service-listens](port-is-taken-before-its-service-listens.md): A job failed because another process took a port that it had set aside.
- [posted-answer-waits-for-the-launchers-end](posted-answer-waits-for-the-launchers-end.md): With `sbatch-worker.sh` and a `--round-timeout` of a minute, a Python job's command could not be repeated.
- [print-swallows-events](print-swallows-events.md): What a Go program printed without a newline swallowed the next event.
- [printed-answer-waits-for-the-launchers-helper](printed-answer-waits-for-the-launchers-helper.md): A Python job could be neither resumed nor reported if its launcher left a process in the background.
- [printed-tsv-is-read-back-as-other-values](printed-tsv-is-read-back-as-other-values.md): The default printed format, given as a table, had the text `\N` for NULL, text for its integers, and doubled backslashes.
- [printing-a-time-with-a-zone-panics](printing-a-time-with-a-zone-panics.md): `SELECT *` of a Parquet time that is adjusted to UTC panicked after the job.
- [printing-step-fails-after-head](printing-step-fails-after-head.md): A Python step that printed failed its job with `BrokenPipeError` once the command's output had no reader.
- [probe-poisons-location](probe-poisons-location.md): A location that was once refused for a store without create-once stayed refused when the store had it.
- [process-outlives-its-step](process-outlives-its-step.md): A process that a Python step had started in a group of its own outlived the job.
- [profile-endpoint-is-out-of-the-labs-reach](profile-endpoint-is-out-of-the-labs-reach.md): A job in the lab got nowhere if only an AWS profile named its S3 server.
- [program-behind-a-symlink-is-refused](program-behind-a-symlink-is-refused.md): `lockstep run` refused a link to a program's directory.
- [program-s-integers-are-rounded](program-s-integers-are-rounded.md): pandas rounded the large integers of a Python program's output, with status 0.
- [publishing-ignores-the-round-timeout](publishing-ignores-the-round-timeout.md): A job whose files the store would not publish went on for twenty coordinators, whatever its timeout.
- [python-args-that-are-not-utf8](python-args-that-are-not-utf8.md): A Python program's arguments were changed if they were not UTF-8.
- [python-cuts-a-name-at-a-line-break](python-cuts-a-name-at-a-line-break.md): From Python, a column whose name has a line break was taken for two.
- [python-finds-another-server](python-finds-another-server.md): The Python package could read from another S3 server than its job.
- [python-input-behind-links-never-runs](python-input-behind-links-never-runs.md): A Python program failed every time if its relative input was a link out of a working directory that had been entered through a link.
- [python-output-layouts-make-pyarrow-raise](python-output-layouts-make-pyarrow-raise.md): A Python program committed files that pyarrow could not read as one table.
- [python-output-of-mixed-numbers-is-refused](python-output-of-mixed-numbers-is-refused.md): A Python program failed for files whose numbers had different types, though they read back exactly.
- [python-rerun-passes-over-a-failed-night](python-rerun-passes-over-a-failed-night.md): A Python program's command reported last night's result, though a job had since failed in a table that it declares.
- [python-source-pins-the-machine](python-source-pins-the-machine.md): A Python program that touched sys.path had whole folders of the machine hashed as its source.
- [python-takes-an-empty-name-for-the-directory](python-takes-an-empty-name-for-the-directory.md): From Python, an empty name in a list of files added the current directory to the table.
- [python-takes-arguments-apart](python-takes-arguments-apart.md): From Python, a program's arguments were changed if they were bytes or a mapping.
- [python-verify-passes-without-a-status](python-verify-passes-without-a-status.md): From Python, `verify` passed a wrong output in a process that ignores SIGCHLD.
- [python-version-is-not-checked](python-version-is-not-checked.md): `lockstep deploy` packed a function for any `--python-version`.
- [quantile-of-decimals-is-a-cent-off](quantile-of-decimals-is-a-cent-off.md): `quantile_cont(price, 0.95)` was 26.45 for an exact 26.46, and quantiles of far or infinite times differed too.
- [queue-is-not-found](queue-is-not-found.md): A lost Python thread's tasks were dropped, with status 0, if its queue was in a `defaultdict`.
- [queued-data-starves-the-control-connection](queued-data-starves-the-control-connection.md): On links of 350 kbit/s or less, healthy workers were replaced as "stopped answering", and some still are as "cut off".
- [quota-asked-of-one-host](quota-asked-of-one-host.md): A replacement waited for a place on its own lab host while another host had one.
- [range-with-a-float-offset-has-other-peers](range-with-a-float-offset-has-other-peers.md): `ORDER BY x RANGE 1e0 PRECEDING` gave other frames than DuckDB on integers beyond 2^53.
- [ranks-own-value-hides-mixed-ops](ranks-own-value-hides-mixed-ops.md): Ranks that used two ops in different orders got wrong values with status 0, if the op also named `r.rank` or a dict that held a value of the rank's own.
- [ranks-that-had-workers-are-said-to-have-had-none](ranks-that-had-workers-are-said-to-have-had-none.md): A job that gave up on its first workers counted ranks that had had one among those that had not.
- [ratio-of-durations-passes-into-a-table](ratio-of-durations-passes-into-a-table.md): `ms / s` was refused for a directory, and committed to a Delta or Iceberg table as 1,000 times the true ratio.
- [read-misses-a-partition-that-was-away](read-misses-a-partition-that-was-away.md): If a partition was moved out of a table just after a Python job had listed it, and back during round 1, the job succeeded without its rows.
- [read-wraps-far-int96-dates](read-wraps-far-int96-dates.md): `r.read` wrapped every INT96 timestamp outside the years 1677 to 2262, and the job ended with status 0.
- [reading-of-a-freed-morsel-panics](reading-of-a-freed-morsel-panics.md): A worker that was short of CPU crashed on a nil pointer in its scan, and was replaced. The output was right.
- [record-that-minio-cannot-return](record-that-minio-cannot-return.md): A `_SUCCESS`, claim or log entry that MinIO finds damaged is taken for an outage.
- [recursive-unnest-beside-another-pairs-other-rows](recursive-unnest-beside-another-pairs-other-rows.md): `unnest(lists, recursive := true), unnest(labels)` gave each element the wrong label, and another number of rows.
- [redeploy-in-mid-job](redeploy-in-mid-job.md): After a deployment in mid-job, a replacement ran the new code beside the old workers.
- [redo-forgotten-in-a-takeover](redo-forgotten-in-a-takeover.md): A new coordinator dropped a worker's call for a redo, and the job stood still.
- [redo-removes-the-files-of-healthy-workers](redo-removes-the-files-of-healthy-workers.md): In a directory, one death in a round that is redone had all other workers replaced, and three deaths failed the job.
- [reduction-ops-bound-to-other-values](reduction-ops-bound-to-other-values.md): Python ranks that reduced by closures of one function, bound to the same columns in different orders, committed a result that was neither op's.
- [reductions-in-another-order](reductions-in-another-order.md): Python ranks that gave a reduction different ops got neither's result.
- [refusal-keeps-the-location](refusal-keeps-the-location.md): A job that was refused for its links kept the location.
- [refusal-revives-a-void-claim](refusal-revives-a-void-claim.md): After a refusal, a void claim could hide a job, or let its files be removed under `_SUCCESS`.
- [refused-after-saved-rounds](refused-after-saved-rounds.md): A job that had saved rounds could end as refused.
- [refused-deploy-replaces-the-template](refused-deploy-replaces-the-template.md): A `deploy` that exited with 2 had already written its `--template` file.
- [refused-gen-blocks-its-place](refused-gen-blocks-its-place.md): `gen --workers` that was refused left marks, which refused other commands in that place.
- [refused-night-blocks-its-table](refused-night-blocks-its-table.md): A job that was refused after its claim left a folder for which every job on the table around it was refused.
- [refused-overwrite-deletes-output](refused-overwrite-deletes-output.md): A command with `--overwrite` that was refused had already deleted the earlier output.
- [refused-overwrite-displaces-a-job](refused-overwrite-displaces-a-job.md): A command with `--overwrite` that was refused for its links cost an unfinished job all its saved rounds.
- [refused-overwrite-strands-an-earlier-releases-job](refused-overwrite-strands-an-earlier-releases-job.md): After an `--overwrite` had been refused with status 2, no release could finish the unfinished job of 0.1.0 that was in the location.
- [refused-resume-hides-a-failed-night](refused-resume-hides-a-failed-night.md): If a job had failed before it saved a round, and its resume was refused, the table around it was read without that night, with status 0.
- [regained-job-gives-way-later](regained-job-gives-way-later.md): A job that had regained its location lost it for good when the next `--overwrite` was refused.
- [relatives-misreads-its-table](relatives-misreads-its-table.md): The example `relatives` read a DECIMAL kinship of 0.01 as 1, and a NULL as sample 0.
- [relay-drops-a-slow-receiver](relay-drops-a-slow-receiver.md): A relay dropped a worker that was reading steadily, but slowly.
- [relay-keeps-quiet-about-its-clock](relay-keeps-quiet-about-its-clock.md): A relay whose clock was ahead turned every worker away without a word.
- [relay-names-resolved-by-the-rendezvous](relay-names-resolved-by-the-rendezvous.md): Workers were given relay addresses that only the rendezvous could reach.
- [remade-groups-do-not-add-up](remade-groups-do-not-add-up.md): A `GROUP BY` whose morsels were made again in a leftover round, or with more memory, failed for good with "N rows were sent, but M were received".
- [remade-ties-are-sorted-twice](remade-ties-are-sorted-twice.md): An `ORDER BY` with many ties and a large `LIMIT`, resumed with more memory in a leftover round, committed some rows twice and lost as many, with status 0.
- [renamed-columns-skip-a-datasets-partition-check](renamed-columns-skip-a-datasets-partition-check.md): A query that reached a dataset's partition column by another name got the value that the file stored, where pyarrow gives the path's.
- [rendezvous-outage-of-a-minute-fails-the-job](rendezvous-outage-of-a-minute-fails-the-job.md): A job failed with "workers failed 3 times" if its rendezvous was out for over a minute while workers were replaced, whatever its `--round-timeout` was.
- [rendezvous_max_workers](rendezvous_max_workers.md): A rendezvous with `--max-workers 4` served only three workers.
- [repeated-gen-fails-the-one-that-runs](repeated-gen-fails-the-one-that-runs.md): A second, equal `gen` discarded the uploads of the first.
- [repeated-info-key-cannot-be-read](repeated-info-key-cannot-be-read.md): ANNOVAR's key for each allele failed `SELECT *`, with no way round.
- [repeated-txn-gives-a-part-of-its-rows](repeated-txn-gives-a-part-of-its-rows.md): After a compaction, the result of a repeated txn silently gave only those of its files that were left.
- [repetition-written-as-a-boolean](repetition-written-as-a-boolean.md): A file that fastparquet wrote with `has_nulls="infer"` was joined with other values than it holds.
- [replaced-null-partition-keeps-rows](replaced-null-partition-keeps-rows.md): `replace-partitions` left a Delta file in place if the log spelled its NULL partition as an empty string, so its rows were doubled.
- [replaced-worker-gets-its-rank-back](replaced-worker-gets-its-rank-back.md): A worker that had been replaced got its rank back from the next coordinator.
- [replacements-before-the-first-save-are-not-counted](replacements-before-the-first-save-are-not-counted.md): A report did not count replacements for workers that were lost with their coordinator.
- [replacements-call-fails-a-saving-handler](replacements-call-fails-a-saving-handler.md): One death failed a job whose `ServeConfined` handler saved its requests, though the step ended with a barrier as it should.
- [replacements-lost-with-the-store](replacements-lost-with-the-store.md): A job that failed without its log reported no replacements.
- [report-beside-the-inputs](report-beside-the-inputs.md): A join whose report or events lay in an input's directory could not be run again.
- [report-empties-a-programs-input](report-empties-a-programs-input.md): If `--report` or `--events` named a file that a program reads, `lockstep run` destroyed or changed it, and the job committed a wrong count.
- [report-empties-a-table-of-text](report-empties-a-table-of-text.md): A `--report` that named a file of a table of text emptied it, even in a dry run, and the query then succeeded without its rows.
- [report-empties-an-input](report-empties-an-input.md): A `--report` that named an input emptied it.
- [report-forgets-replacements-in-a-takeover](report-forgets-replacements-in-a-takeover.md): A report left out the deaths and replacements that a lost coordinator had not logged.
- [report-inside-the-output](report-inside-the-output.md): A report that was asked for inside an output spoilt that output.
- [report-named-in-bytes](report-named-in-bytes.md): Python's `report=b"x.json"` wrote a file named `b'x.json'`.
- [report-of-an-env-file-stays-last-nights](report-of-an-env-file-stays-last-nights.md): After a refusal, a report that only an `--env-file` named still said that the job had succeeded.
- [report-times-leave-out-the-gap](report-times-leave-out-the-gap.md): The times in a report left out the time without a coordinator.
- [report-to-stdout-empties-the-log](report-to-stdout-empties-the-log.md): `--report /dev/stdout >> nightly.log` cut that log to nothing, with status 0.
- [require-direct-fails-where-it-should-refuse](require-direct-fails-where-it-should-refuse.md): A job that `--require-direct` should refuse could fail instead, and keep its location.
- [rerun-deletes-a-users-converted-file](rerun-deletes-a-users-converted-file.md): If `_SUCCESS` was gone, the same command deleted any `.parquet` file that had the name of one of its text files.
- [rerun-passes-over-an-unfinished-night](rerun-passes-over-an-unfinished-night.md): A command that was run again reported last night's result as finished, although its table now held the output of a job that had failed.
- [reset-delays-a-handover](reset-delays-a-handover.md): A dismissed worker whose connection was reset, and not closed, was waited for as if it might come back, so its successor came 2.5 s after the others.
- [restore-that-was-cut-short-blocks-its-job](restore-that-was-cut-short-blocks-its-job.md): An unfinished job's own file was taken for a stranger's if it had the wrong size, so that its command was refused.
- [restored-log-still-adopts-a-frozen-runs-workers](restored-log-still-adopts-a-frozen-runs-workers.md): If a backup was made during a run that later froze, that run could wake after a restore and go on with workers whose state was of a round in no log.
- [restored-log-takes-a-frozen-runs-entries](restored-log-takes-a-frozen-runs-entries.md): A run that was frozen while its location was restored and resumed could save on top of entries that it had never read, and the join ended with rows missing or doubled.
- [resume-amid-recuts-calls-a-sound-file-damaged](resume-amid-recuts-calls-a-sound-file-damaged.md): A job that was resumed with other memory between two rounds of recutting failed with "a ZSTD page is damaged", and so did every later resume.
- [resume-ignores-exchange-store](resume-ignores-exchange-store.md): A job that was resumed with `--exchange store` still sent its current round's rows between workers.
- [resume-keeps-an-earlier-versions-wrong-rows](resume-keeps-an-earlier-versions-wrong-rows.md): A join that an earlier build had begun was resumed, and committed that build's wrong values with status 0.
- [resume-keeps-the-footers-of-larger-workers](resume-keeps-the-footers-of-larger-workers.md): A join of files with footers of megabytes fails if it is resumed with far less memory, though a new job with that memory is exact.
- [resume-keeps-wrong-pandas-metadata](resume-keeps-wrong-pandas-metadata.md): A join that an earlier build had begun was resumed, and committed with that build's wrong pandas metadata.
- [resume-refused-after-a-rollback](resume-refused-after-a-rollback.md): A job that was stopped after a rollback could not be resumed, since its own visible files were taken for a stranger's.
- [resume-waits-for-the-last-runs-workers](resume-waits-for-the-last-runs-workers.md): After a kill, a resumed job that filled its quota waited 30 s for the last run's workers to give up.
- [resume-with-less-memory-dies-of-its-saved-build](resume-with-less-memory-dies-of-its-saved-build.md): A join that was begun with 4 GiB and is resumed with 256 MiB has its workers killed, though a new job of 256 MiB succeeds.
- [resume-with-less-memory](resume-with-less-memory.md): A join that was resumed with less memory ran the round that was planned for more, and its workers were killed.
- [resumed-copy-of-links-commits-links](resumed-copy-of-links-commits-links.md): A job that was resumed in a copy made by `cp -rs` published symbolic links to the original's staged files, which later went.
- [retried-append-doubles-its-rows](retried-append-doubles-its-rows.md): A script with no `txn` was killed as its commit landed, and its scheduler's retry appended every row again.
- [retried-txn-reads-a-stream-twice-and-commits-no-rows](retried-txn-reads-a-stream-twice-and-commits-no-rows.md): A call that ran the command twice read a DuckDB relation over a stream twice, and committed the second, empty reading under its `txn`.
- [retry-doubles-an-answer-that-has-an-interval](retry-doubles-an-answer-that-has-an-interval.md): A retried append with no `txn` doubled its rows if its input was an `Answer` that it had computed again, and that has a type which Arrow lacks.
- [retry-doubles-rows-that-are-not-compared](retry-doubles-rows-that-are-not-compared.md): After another writer's overwrite, a retried append doubled its rows if a column had a name such as `sample id` on Iceberg, or if all were nested.
- [rewrite-needs-three-times-the-output](rewrite-needs-three-times-the-output.md): While a Python job's files were rewritten, its location held three times the output, where the documents asked for twice.
- [rewrite-of-an-output-kills-workers](rewrite-of-an-output-kills-workers.md): A file of categories that had to become plain text was converted all at once, which killed three workers for their memory and failed the job.
- [rewrite-of-an-output-outlasts-a-life](rewrite-of-an-output-outlasts-a-life.md): The files of all of a Python job's rounds were rewritten in a single round, so a long job failed after its last step and could not be resumed.
- [rewrite-of-repeated-text-kills-workers](rewrite-of-repeated-text-kills-workers.md): Giving one schema to a file with a million copies of a long string killed three workers for their memory, though `08eb69c1` committed that job.
- [rewrite-scrambles-the-order-of-files](rewrite-scrambles-the-order-of-files.md): A rank's eleventh file of a round sorted before its third, so a Python job whose files were rewritten in one schema committed its sorted rows out of order.
- [rewrite-with-the-old-time-and-no-etag](rewrite-with-the-old-time-and-no-etag.md): On a server that has no ETag for it, an input that was replaced by another of the same size and time passed for the old one.
- [right-loops-fail-the-check-of-keys](right-loops-fail-the-check-of-keys.md): A Python job failed for keys in different orders though they named no result, and each step parsed its whole program.
- [rollback-at-a-write-leaves-a-gap-in-the-log](rollback-at-a-write-leaves-a-gap-in-the-log.md): A store that went back to an earlier state between a coordinator's check of the log and its next write got the next command refused.
- [rollback-missing-from-the-events](rollback-missing-from-the-events.md): The events could show saved rounds run again with no rollback to explain it.
- [rollback_with_a_changed_plan](rollback_with_a_changed_plan.md): A Plan that changed what it was given changed the plan that a rollback ran.
- [rounded-peers-share-a-frame-by-luck](rounded-peers-share-a-frame-by-luck.md): `ORDER BY x RANGE BETWEEN 1e0 PRECEDING AND 1 FOLLOWING` counted a row too many on integers beyond 2^53, but only in some runs.
- [rounds-that-are-mostly-loading](rounds-that-are-mostly-loading.md): Rounds that were nearly all loading grew by only 18% each, and each cost another load.
- [rounds-that-write-groups-amid-deaths-count-as-no-progress](rounds-that-write-groups-amid-deaths-count-as-no-progress.md): A query that saved output rows in every round, and lost a worker in each, failed at its `--round-timeout` as one that gets no work done.
- [rounds_shrink_for_ever](rounds_shrink_for_ever.md): Rounds shrank to one row a rank, and the job neither finished nor failed.
- [row-group-numbers-wrap](row-group-numbers-wrap.md): An output file could have more row groups than its footer can number.
- [row-of-24-mib-has-no-room-in-1-gib](row-of-24-mib-has-no-room-in-1-gib.md): With `--memory 1GiB`, a shuffle failed on rows of 20 MiB, below the stated 24.
- [row-or-list-of-collated-strings-is-compared-by-its-bytes](row-or-list-of-collated-strings-is-compared-by-its-bytes.md): Under `UTF8_LCASE`, `(a.g, a.k) = (b.g, b.k)`, `count(DISTINCT (g, k))` and `g IN ['X']` compared bytes, and lost rows.
- [row-over-a-message](row-over-a-message.md): A row that no message or page could hold was tried again by one worker after another.
- [rows-only-calls-another-decimal-storage-wrong](rows-only-calls-another-decimal-storage-wrong.md): `verify --rows-only` called a right output wrong for the way it stored a decimal.
- [run-skips-the-programs-check](run-skips-the-programs-check.md): `lockstep run` never called a Go program's `Check`, so a job that should have been refused ran, and with `--overwrite` replaced an output.
- [run-with-the-race-detector-is-refused](run-with-the-race-detector-is-refused.md): With GOFLAGS=-race, lockstep run refused a directory.
- [s3-with-an-old-disk-leaves-a-gap-in-the-log](s3-with-an-old-disk-leaves-a-gap-in-the-log.md): If an S3 server came back some rounds old, the job went on confirming rounds beyond a gap in its log, and none could be resumed.
- [same-command-behind-a-linked-directory-is-another-job](same-command-behind-a-linked-directory-is-another-job.md): The same command in the same directory was refused as another job, if that directory was reached through a symbolic link.
- [sample-of-a-key-that-grows-kills-workers](sample-of-a-key-that-grows-kills-workers.md): A join on a computed key that is far longer than its column ran out of memory in its sampling round.
- [save-after-its-round-is-dropped](save-after-its-round-is-dropped.md): A goroutine that a step had left running could save state that no later round got, and the job succeeded.
- [save-needs-five-times-the-state](save-needs-five-times-the-state.md): Saving a Python state of half of r.memory killed every worker.
- [saved-copy-of-the-log-is-called-a-gap](saved-copy-of-the-log-is-called-a-gap.md): A `log.tgz` or a `log.bak/` beside a job's log failed `status` and the job's command.
- [saved-go-value-comes-back-changed](saved-go-value-comes-back-changed.md): An `int` in a `map[string]any` came back a `uint64`, and a pointer to a nil slice came back nil, both without an error.
- [saves-before-a-milestone](saves-before-a-milestone.md): State that a step saved before a milestone was lost if its worker died.
- [schema-fuzz-test](schema-fuzz-test.md): The fuzz test of Arrow schemas failed by its own mistake.
- [scratch-variable-of-a-node-refuses-a-resume](scratch-variable-of-a-node-refuses-a-resume.md): A Python job could not be resumed if a step had looked up `SCRATCHDIR` or `NODE_NAME`, and all its workers had had one value.
- [sealed-file-needs-its-room-twice](sealed-file-needs-its-room-twice.md): In a directory with room for 1.2 outputs, one worker's death made publishing fail for good, after `--overwrite` had removed the earlier output.
- [seaweedfs-behind-a-proxy-loses-a-committed-file](seaweedfs-behind-a-proxy-loses-a-committed-file.md): Behind a proxy that replaces the `Server` header, a job passed its recheck, and its file was unreadable after the store's next vacuum.
- [seaweedfs-lost-files-at-a-vacuum](seaweedfs-lost-files-at-a-vacuum.md): Committed files on SeaweedFS became unreadable when it vacuumed, since a hedged completion had deleted their chunks.
- [seaweedfs-stores-a-part-that-it-has-failed](seaweedfs-stores-a-part-that-it-has-failed.md): A part was sent again after SeaweedFS's own 503, or its 500 behind a proxy, and the file could then be completed from the first copy, whose bytes the server had deleted.
- [second-caller-of-a-txn-is-refused](second-caller-of-a-txn-is-refused.md): Of two callers that began one txn at once from different inputs, one was refused, though the same call then succeeded.
- [second-ctrl-c-lets-the-standby-finish](second-ctrl-c-lets-the-standby-finish.md): A second Ctrl-C let a standby finish the job that the first had stopped.
- [second-filter-drops-the-first](second-filter-drops-the-first.md): A second `--left-where` silently replaced the first.
- [second-first-plan-keeps-the-old-constant](second-first-plan-keeps-the-old-constant.md): A Go program on a Lambda function with less memory than the job assumed left 992 of 4,096 items out, with status 0.
- [second-gen-succeeds-with-anothers-rows](second-gen-succeeds-with-anothers-rows.md): A `gen` that began before another had published a file was let in, and one of them exited with 0 over the other's rows.
- [second-refusal-hides-a-job-that-went-on](second-refusal-hides-a-job-that-went-on.md): A job that took its location back for the second time could have its files removed under `_SUCCESS`.
- [seen-without-a-script](seen-without-a-script.md): Independent tests and reviews found these costs, leftovers and misleading messages, which are open and have no test.
- [semi-join-holds-the-larger-table](semi-join-holds-the-larger-table.md): A semi join of a small table with a large one failed for want of memory.
- [series-of-a-row-is-not-named-by-its-alias](series-of-a-row-is-not-named-by-its-alias.md): `FROM t, generate_series(1, t.n) AS c` had no column `c`.
- [server-killed-in-four-completions](server-killed-in-four-completions.md): If versitygw is killed during four completions of one upload, the job needs another location.
- [server-killed-in-two-completions](server-killed-in-two-completions.md): If versitygw was killed during two completions of one upload, every resume failed.
- [services_share_a_port](services_share_a_port.md): Two of a job's services were now and then given the same port.
- [setting-with-a-sessions-name-gets-the-old-answer](setting-with-a-sessions-name-gets-the-old-answer.md): A Python job was reported as finished after a change of a variable such as `FROM_SCRATCH`, `MISSING_TOKEN` or `columns`.
- [settings-that-some-commands-cannot-take](settings-that-some-commands-cannot-take.md): A standby ignored `LOCKSTEP_OUT` and its like, and `verify` refused a file of settings that `join` took.
- [shared-table-object-hides-a-commit](shared-table-object-hides-a-commit.md): An overwrite of a table from itself dropped another writer's commit if a second thread updated the table's object while its files were listed.
- [shuffle-by-a-key-that-was-cast-is-refused](shuffle-by-a-key-that-was-cast-is-refused.md): A step that shuffled by a code such as `'250.01'`, and then by its whole part under the same name, failed although it joined nothing.
- [shuffle-changes-frame-index](shuffle-changes-frame-index.md): A frame lost its index in a shuffle or a write if its labels were evenly spaced.
- [shuffle-corrupts-matrix-column](shuffle-corrupts-matrix-column.md): A Python shuffle gave rows other rows' matrices.
- [shuffle-rounds-decimals](shuffle-rounds-decimals.md): A rank with no rows made a Python shuffle round all ranks' decimals to floats.
- [shuffle-scrambles-ordered-categories](shuffle-scrambles-ordered-categories.md): A Python shuffle put ordered categories in the order of the ranks.
- [shuffle-separates-durations-within-a-microsecond](shuffle-separates-durations-within-a-microsecond.md): Durations that differ below a microsecond went to different ranks, so a join or a grouping in DuckDB was wrong on several workers.
- [shuffle-separates-keys-that-round-alike](shuffle-separates-keys-that-round-alike.md): Two shuffled tables whose keys DuckDB equates only by rounding, such as `'7.4'` and 7, joined to fewer rows on four workers than on one.
- [shuffle-separates-text-of-another-name](shuffle-separates-text-of-another-name.md): `'7.4'` against 7, or a time in text against a date, lacked matches in DuckDB unless both keys had one name.
- [shuffle-splits-widened-keys](shuffle-splits-widened-keys.md): Keys that came out of a Python shuffle equal lay on two ranks.
- [shuffle-still-separates-text-that-rounds](shuffle-still-separates-text-that-rounds.md): Text with an exponent, text too large for a float, and text that rounds to a short `float32` passed the check for keys that round alike, and a join of the two shuffles lacked rows.
- [shutdown-of-the-submitter-stops-its-standby](shutdown-of-the-submitter-stops-its-standby.md): SIGTERM to the submitting command stops the job for its standbys too, which no document said.
- [signal-reaches-a-stranger](signal-reaches-a-stranger.md): The lab, a worker and the fault tests signalled processes by numbers that they had listed earlier, and that could be another process's by then.
- [silent-launcher-with-a-status-cannot-resume](silent-launcher-with-a-status-cannot-resume.md): A Python job could be neither resumed nor reported if its launcher kept a log and ended with status 1.
- [silent-platform-is-blamed-on-the-workers](silent-platform-is-blamed-on-the-workers.md): A job whose platform could not be reached said to check the workers' route to the coordinator.
- [silent-store-outlasts-the-round-timeout](silent-store-outlasts-the-round-timeout.md): A job waited for a silent store for more than twice its `--round-timeout`.
- [single-quotes-stay-in-the-values](single-quotes-stay-in-the-values.md): `'S1'` kept its quotes unless some value had a comma, so a join on it found nothing.
- [six-launches-at-the-quota-end-after-a-minute](six-launches-at-the-quota-end-after-a-minute.md): A job near its quota failed if a replacement could not reach the coordinator for a minute.
- [slow-clock-hides-the-rollback-of-a-txn-in-iceberg-format-1](slow-clock-hides-the-rollback-of-a-txn-in-iceberg-format-1.md): A `txn` that was rolled back was called committed, if its machine's clock was behind the one before.
- [slow-completion-in-an-emptied-location](slow-completion-in-an-emptied-location.md): A completion that was still running outlived the emptying of its location, and landed in the next job's output.
- [slow-completion-lands-after-success](slow-completion-lands-after-success.md): A file that the store was slow to complete was taken for lost, and appeared under the `_SUCCESS` of its replacement.
- [slow-job-is-restarted-again-and-again](slow-job-is-restarted-again-and-again.md): The rule for starved workers undid the work of a slow job that was moving, where new workers could not help.
- [small-sort-after-a-broadcast-cannot-spill](small-sort-after-a-broadcast-cannot-spill.md): A sort above a join failed with "no room for the values of one group or one row" if both had far more rows than the planner expected.
- [small-wrong-verdicts](small-wrong-verdicts.md): Three commands ended with the wrong status.
- [some-of-pythons-surroundings-are-not-compared](some-of-pythons-surroundings-are-not-compared.md): A Python job gives an old or mixed answer with status 0 if its nodes' Pythons differ, a system's C library changes, or a plugin is added that it finds by `entry_points()` with no group.
- [some-ordered-categories-still-compare-as-stored](some-ordered-categories-still-compare-as-stored.md): `max` and comparisons ignored the order of categories that are numbers, that an earlier job had made a partition column, or that differed between the chunks of a table in memory.
- [sort-after-a-growing-join-kills-workers](sort-after-a-growing-join-kills-workers.md): A sort drew nearly every row into its sample when the join below it was badly underestimated, and that killed small workers.
- [sort-cannot-divide-a-rare-key-of-wide-rows](sort-cannot-divide-a-rare-key-of-wide-rows.md): A spilling sort failed on a key that had few rows but many bytes.
- [sorted-arrow-table-gets-other-keys](sorted-arrow-table-gets-other-keys.md): A pyarrow table whose named range index was only in pandas' metadata got a column made up from that range, even after its rows had been sorted.
- [sorted-by-day-loses-its-order](sorted-by-day-loses-its-order.md): A lookup mixed the rows of a sorted table whose first rows did not show the order.
- [sorted-categories-of-two-files-are-refused](sorted-categories-of-two-files-are-refused.md): `max(grade)` was refused if one file had the categories A < B and another B < C.
- [sorted-partitioned-query-fails-for-its-files](sorted-partitioned-query-fails-for-its-files.md): A sorted query with thousands of partition values failed for too many small files.
- [source-not-found-after-a-plain-build](source-not-found-after-a-plain-build.md): A Go program was refused by a function that had been deployed from its very source.
- [spares-fill-a-schedulers-queue](spares-fill-a-schedulers-queue.md): Under a launcher with no room for the spares, they were queued again at a steady pace for as long as the job ran.
- [spark-cannot-read-an-iceberg-commit](spark-cannot-read-an-iceberg-commit.md): Spark with Iceberg 1.9 failed on any query of a column that Lockstep had committed in delta encoding.
- [spark-schema-loses-types](spark-schema-loses-types.md): Beside an interval or a variant, Spark read a geometry as binary and a time as a number.
- [spark-skips-a-copying-partition](spark-skips-a-copying-partition.md): Spark skipped a partition whose value ends in `._COPYING_`.
- [spawned-processes-cannot-import](spawned-processes-cannot-import.md): A Python step could not give its functions to processes that were not forked.
- [staged-success-is-lost](staged-success-is-lost.md): A job failed if the store lost the staged upload of `_SUCCESS`.
- [staggered-lives-are-never-replanned](staggered-lives-are-never-replanned.md): With `--recovery round`, one death could keep a round that was too long from being planned again.
- [stale-claim-refuses-outputs-below](stale-claim-refuses-outputs-below.md): A job that is killed between its claim and its log keeps other outputs out of the folders below it, which is left so on purpose.
- [stale-iceberg-schema-undoes-a-migration](stale-iceberg-schema-undoes-a-migration.md): If another writer renamed a column and added one of the old name, an overwrite from an object that was loaded earlier moved the values into the new column.
- [stale-list-still-drops-another-writers-rows](stale-list-still-drops-another-writers-rows.md): An overwrite from an old list of a table's files still removed a later commit's rows whenever the table's history did not show the list's age.
- [stale-list-undoes-a-row-level-delete](stale-list-undoes-a-row-level-delete.md): An overwrite from a list of a table's files brought back rows that a delete file or a deletion vector had removed.
- [stale-pandas-unit-or-zone-spoils-the-output](stale-pandas-unit-or-zone-spoils-the-output.md): If a table from pandas had a column replaced by one in another unit or zone, pandas misread the join's output or raised.
- [stale-path-of-an-imported-file-drops-a-commit](stale-path-of-an-imported-file-drops-a-commit.md): An overwrite from a file that had left the table dropped another writer's rows, if the file was given by a path, a directory or a glob.
- [stalled-body-is-read-for-ever](stalled-body-is-read-for-ever.md): A ranged read never ended if every reply had its headers and no body.
- [stalled-success-outlives-a-rollback](stalled-success-outlives-a-rollback.md): On versitygw, a `_SUCCESS` from before a rollback could appear over the files that replaced its own.
- [stalled-upload-never-makes-a-rank-late](stalled-upload-never-makes-a-rank-late.md): A rank whose last upload the store never answered did not leave its rows, and held its round up for 93 s.
- [standby-advertises-a-host-with-no-port](standby-advertises-a-host-with-no-port.md): A standby with `LOCKSTEP_ADVERTISE=HOST` and no `--listen` took over at an address that no worker could dial.
- [standby-ends-when-its-mount-is-away](standby-ends-when-its-mount-is-away.md): A standby said that its job had ended, and exited with 0, if the output's mount was away for one look.
- [standby-finds-its-port-taken-too-late](standby-finds-its-port-taken-too-late.md): A standby whose port was taken exited at the moment that it was needed.
- [standby-in-another-directory-fails-a-program](standby-in-another-directory-fails-a-program.md): A standby that took over a Python job with a relative input ended it, saying that the input had no files or had changed.
- [standby-miscounts-the-gap](standby-miscounts-the-gap.md): A standby's takeover counted the time since the log's last entry as 5.5 s, whatever it was.
- [standby-of-a-copy-tells-the-command-of-success](standby-of-a-copy-tells-the-command-of-success.md): A command that had lost its store exited with 0, with no output, when its standby finished a copy of the job in another bucket.
- [standby-of-a-restored-log-waits-for-ever](standby-of-a-restored-log-waits-for-ever.md): A standby neither took over nor ended if its job had been restored and resumed while it was paused.
- [standby-refuses-an-s3a-url](standby-refuses-an-s3a-url.md): A standby refused the `s3a://` URL that its job had taken.
- [standby-restarts-a-job-stopped-in-an-outage](standby-restarts-a-job-stopped-in-an-outage.md): A standby finished a job that Ctrl-C had stopped, if both the coordinator and the store were away.
- [standby-restarts-a-stopped-job](standby-restarts-a-stopped-job.md): A standby ran and committed a job that Ctrl-C had stopped.
- [standby-takes-a-copy-for-its-leader](standby-takes-a-copy-for-its-leader.md): A standby did not take over while a copy of its job ran on its dead leader's port.
- [standby-takes-another-job-for-its-leader](standby-takes-another-job-for-its-leader.md): A standby did not take over while another job's coordinator had its dead leader's port.
- [standby-takes-the-job-from-a-live-coordinator](standby-takes-the-job-from-a-live-coordinator.md): A standby took the job from a coordinator that had just taken over, and the command reported a failure while the job committed.
- [standby-waits-on-a-coordinator-blocked-by-its-paused-command](standby-waits-on-a-coordinator-blocked-by-its-paused-command.md): If only the submitting command was paused, its coordinator soon stood still, and the standby never took over.
- [standby-with-another-secret-takes-a-live-job](standby-with-another-secret-takes-a-live-job.md): A standby whose secret was not the job's took the job from a healthy coordinator again and again, until the command gave up.
- [standby-works-in-the-old-location](standby-works-in-the-old-location.md): A standby on a copy of a job finished it in the original location.
- [starved-worker-found-too-late](starved-worker-found-too-late.md): A worker that was short of CPU could finish its job before it was found.
- [state_name_not_utf8](state_name_not_utf8.md): State under a name that was not UTF-8 was saved, and then not found.
- [status-falls-after-ctrl-c](status-falls-after-ctrl-c.md): After Ctrl-C, `status` could count fewer saved rounds than before.
- [status-finds-no-job-during-an-overwrite](status-finds-no-job-during-an-overwrite.md): `status` said that there was no job in a location that held a committed output.
- [status-misreports-a-finished-job](status-misreports-a-finished-job.md): status gave a job's time wrongly after takeovers, and called a finished job with a gap in its log unfinished.
- [status-of-deleted-files](status-of-deleted-files.md): `status` said that a job had succeeded although its files were gone.
- [status-passes-a-backup-of-two-nights](status-passes-a-backup-of-two-nights.md): `status` said "succeeded" of a location whose `_SUCCESS` stood over the files of two jobs.
- [status-passes-two-nights-of-text-files](status-passes-two-nights-of-text-files.md): `status` said "succeeded" of a backup with two jobs' files under one `_SUCCESS`, if they were not Parquet.
- [status-says-no-job-for-unreadable-aws-settings](status-says-no-job-for-unreadable-aws-settings.md): With a missing AWS profile or CA bundle, `status` exited with 2, which means that the location has no job.
- [step-that-calls-goexit-hangs](step-that-calls-goexit-hangs.md): A step or a plan that called t.Fatal hung the job until its round timed out.
- [step-that-prints-oomkilled-ends-its-job](step-that-prints-oomkilled-ends-its-job.md): Under `--launcher`, three preemptions failed a job whose step had just printed a line of data with that word.
- [steps-log-line-is-a-kill-for-memory](steps-log-line-is-a-kill-for-memory.md): Under `--launcher`, a step that printed "Out of Memory" shortly before an unrelated death made that count as a kill for memory, and the third failed the job.
- [sticky-check-is-void-in-the-lab](sticky-check-is-void-in-the-lab.md): An `--overwrite` removed a part of the earlier output and then failed, at an append-only file or, in the lab, at another user's folder with the sticky bit.
- [stopped-command-stalls-a-normal-users-job](stopped-command-stalls-a-normal-users-job.md): For a user with many labs, a job stood still within two rounds of its command being stopped.
- [store-denies-everything-after-success](store-denies-everything-after-success.md): The command exits with 1 if the store denies every request from the moment that `_SUCCESS` appears.
- [store-exchange-hides-an-abandonment](store-exchange-hides-an-abandonment.md): Through the store, a round was saved although a receiver lacked sends that their rank said it had made.
- [store-hangs-up-rows-skipped](store-hangs-up-rows-skipped.md): A connection that the store closed was taken for the end of the rows, and the round was saved without them.
- [store-model-prints-a-password](store-model-prints-a-password.md): `--cloud aws` printed a password that was in the S3 server's URL.
- [store-of-folders-fails-a-second-job](store-of-folders-fails-a-second-job.md): A job on a store like S3 Express failed with status 1, on which a schedule tries again, unless it was the first job in its location.
- [store-outage-is-a-refusal](store-outage-is-a-refusal.md): An outage of the store at the start of a job had status 2, on which a schedule stops trying.
- [stored-timestamp-wins-over-its-path](stored-timestamp-wins-over-its-path.md): A file under `ts=2024-06-01` that stored `ts` as 2020 gave 2020, where DuckDB gives the path's value and a date would have been refused.
- [storm-outlasts-the-round-timeout](storm-outlasts-the-round-timeout.md): Six replacements that died before their hello failed a job, though a rank may lose ten workers.
- [stray-file-fails-an-overwrite-too-late](stray-file-fails-an-overwrite-too-late.md): `--overwrite` removed the earlier output, and then failed for a file that it could have seen before.
- [stray-quote-makes-a-file-one-column](stray-quote-makes-a-file-one-column.md): A file with tabs or semicolons that had one cell such as `"big" deletion`, or was cut within quotes, was read as one column, so its rows were NULL beside other files.
- [string-of-a-delta-table-is-compared-as-an-enum](string-of-a-delta-table-is-compared-as-an-enum.md): A string column of a Delta or Iceberg table was compared in the order of the categories that its first writer had left in the files.
- [stuck-command-ignores-ctrl-c](stuck-command-ignores-ctrl-c.md): Ctrl-C did not end a command whose lab or terminal was stuck.
- [submitter-answers-for-a-launchers-nodes](submitter-answers-for-a-launchers-nodes.md): A finished Python job was reported with status 0 though its nodes' variable had changed, if the command was interrupted.
- [submitter-deadlocks-in-a-takeover](submitter-deadlocks-in-a-takeover.md): The command hung for good, deaf to Ctrl-C, if many events came while it started a coordinator.
- [subquery-by-a-collated-key-after-a-rollup-panics](subquery-by-a-collated-key-after-a-rollup-panics.md): A correlated subquery by a collated group ended in "lost column 0" after `ROLLUP`, and one by `k + 1` was refused after `GROUP BY k + 1`.
- [subquery-in-the-on-of-two-unnests-panics](subquery-in-the-on-of-two-unnests-panics.md): A subquery over a row's lists ended in "index out of range [-1]" if its `ON` had an `IN` of a table.
- [success-alone-in-an-emptied-location](success-alone-in-an-emptied-location.md): `_SUCCESS` can appear alone in an S3 location that has just been emptied.
- [success-is-not-synced-after-a-takeover](success-is-not-synced-after-a-takeover.md): A job was reported committed although nobody had synced its `_SUCCESS`.
- [successor-uses-up-an-inventory](successor-uses-up-an-inventory.md): On versitygw and MinIO, one emptying just after a takeover could leave a location refused for good.
- [sum-of-durations-overflows](sum-of-durations-overflows.md): `sum(wait) / 1e9` failed for a total above 292 years in nanoseconds.
- [sums-in-a-maps-order-are-mixed-up](sums-in-a-maps-order-are-mixed-up.md): A Go step that calls `AllReduce` for each entry of a map adds different counters together, since each rank has its own order, and this cannot be told from a right program.
- [sums-in-another-order-are-mixed-up](sums-in-another-order-are-mixed-up.md): If ranks make two collectives of the same kind, root and op in different orders, their values are mixed and the job succeeds, which cannot be told from a right program.
- [table-in-memory-with-2-gib-of-nested-text-is-refused](table-in-memory-with-2-gib-of-nested-text-is-refused.md): A pyarrow table with 2 GiB of text in a struct or a list, within 262,144 rows, "cannot be written as Parquet".
- [table-is-read-again-for-each-slab](table-is-read-again-for-each-slab.md): Workers of 256 MiB read a table of 60 columns 12.5 times over, in 20,710 requests, and on S3 such a job did not end for minutes.
- [table-of-several-categoricals-is-refused](table-of-several-categoricals-is-refused.md): A pyarrow table was refused if its batches had more categories together than their index of 8 bits can number.
- [table-on-standard-input-is-another-file](table-on-standard-input-is-another-file.md): `/dev/stdin#format=csv` read the coordinator's own input, and gave no rows.
- [table-takes-durations-as-bare-numbers](table-takes-durations-as-bare-numbers.md): Two waits of 7 seconds were committed to one Delta column as 7 and 7,000,000.
- [table-with-no-columns-spoils-the-output](table-with-no-columns-spoils-the-output.md): One rank's empty data frame made a Python program's whole output unreadable for DuckDB.
- [table-with-only-nulls-in-a-list-is-refused](table-with-only-nulls-in-a-list-is-refused.md): A pyarrow table was refused if a list's elements, or a member of them, had Arrow's null type.
- [tables-copied-to-each-node-are-called-changed](tables-copied-to-each-node-are-called-changed.md): A job whose nodes each had a copy of its tables failed, saying falsely that they had changed.
- [tables-from-a-lazy-mapping-are-mixed-up](tables-from-a-lazy-mapping-are-mixed-up.md): With a mapping that loads each table when it is asked, such as a shelve, a query summed an earlier month's rows under a later month's name.
- [takeover-by-another-version](takeover-by-another-version.md): A coordinator of another version took a job over, and planned for the old version's workers.
- [takeover-charges-old-time-to-the-round](takeover-charges-old-time-to-the-round.md): A new coordinator could fail a healthy job at once, saying that its round had timed out.
- [takeover-forgets-a-dead-workers-seconds](takeover-forgets-a-dead-workers-seconds.md): If a worker dies at a takeover, `worker_seconds` and the cost lose most of its time, which was up to 28% of a job's.
- [takeover-lists-every-exchanged-object-and-loses-its-workers](takeover-lists-every-exchanged-object-and-loses-its-workers.md): After some minutes of a large job through the store, a new coordinator was still listing the output when the workers gave it up, and their round was lost.
- [takeover-puts-the-timeout-off](takeover-puts-the-timeout-off.md): A new coordinator forgot how long the last had waited, so a stuck job ran on well past its `--round-timeout`.
- [takeover_before_roster](takeover_before_roster.md): After a takeover, a first roster that could not fill kept its workers waiting for 20 minutes.
- [telling-a-shuffles-keys-kills-workers](telling-a-shuffles-keys-kills-workers.md): A short outage of one worker got all workers of a shuffled right join killed for their memory, and so did each resume.
- [telling-is-never-made-smaller](telling-is-never-made-smaller.md): A round that sent keys again for lost match flags had all of them, however long that took, and they grew while any bucket lacked some.
- [temporary-file-excuses-a-stray-file](temporary-file-excuses-a-stray-file.md): Where SQLite's files came and went in a declared directory, a stray Parquet file that did so too was counted, with status 0.
- [test-loses-its-port](test-loses-its-port.md): A test failed now and then because another process took the port that it had chosen.
- [tests-that-were-loosened](tests-that-were-loosened.md): Several tests had been given easier work or an excuse after they failed, and one promise had gained an exception that no test of a whole job covered.
- [text-cut-in-its-last-value-is-read](text-cut-in-its-last-value-is-read.md): A cut VCF, BED or GFF3 file gave a depth of 56 for 5678, and lost its other rows.
- [text-with-a-named-zone-cannot-be-cast](text-with-a-named-zone-cannot-be-cast.md): A query failed on `'2024-01-02 10:00:00 CET'`, which DuckDB casts.
- [the-last-owner-with-work-is-never-helped](the-last-owner-with-work-is-never-helped.md): Idle workers did not help the only rank with work left, however slow its link.
- [thread-of-an-earlier-step-is-dropped](thread-of-an-earlier-step-is-dropped.md): The work of a Python thread that an earlier step had left to run was lost with its worker, with status 0.
- [thread-that-ends-with-python-fails-the-job](thread-that-ends-with-python-fails-the-job.md): A Python job that had been exact failed at its end for a thread that had nothing left to do.
- [throttle-silences-a-worker](throttle-silences-a-worker.md): On a busy machine the lab could pause a throttled worker again before it had run at all, so that it was replaced as frozen.
- [throttled-completion-with-status-200-costs-saved-rounds](throttled-completion-with-status-200-costs-saved-rounds.md): `SlowDown` in the body of a 200 made a job abort sound uploads, call them damaged, and run a saved round again.
- [throttled-question-makes-an-arm-job-another](throttled-question-makes-an-arm-job-another.md): If Lambda throttled three questions, a Go program was built for the wrong processor, and its own job was refused.
- [throttling-with-status-400-is-final](throttling-with-status-400-is-final.md): One `400 ThrottlingException` from the store, which is KMS's answer at its quota, failed or refused a job.
- [ticking-thread-hangs-the-last-step](ticking-thread-hangs-the-last-step.md): A Python thread that ticked for ever hung the last step of a job that had been exact.
- [tidying-forgets-a-job-that-went-on](tidying-forgets-a-job-that-went-on.md): A finished job removed the log that kept it from publishing again, and could then lose its files under `_SUCCESS`.
- [time-of-day-is-written-as-utc](time-of-day-is-written-as-utc.md): With pyarrow 21, a time of day that a Python step wrote was read back as one in UTC.
- [too-many-partitions-hides-the-way-that-works](too-many-partitions-hides-the-way-that-works.md): A query with 5,000 partitions fails and advises fewer, though it writes them all with an `ORDER BY`.
- [top-rows-of-each-group-are-taken-for-millions](top-rows-of-each-group-are-taken-for-millions.md): A join of 300 rows with themselves is refused as one of 1,333,333, if they come from `QUALIFY row_number() ... <= 3`.
- [torn-report-refuses-every-later-run](torn-report-refuses-every-later-run.md): After a full disk had cut a report short, `lockstep run` refused to write over it.
- [trickles-add-up-in-a-large-job](trickles-add-up-in-a-large-job.md): In a large job, workers that lost half of their packets were kept for minutes.
- [truncated-duration-passes-for-converted](truncated-duration-passes-for-converted.md): `ms // 1000 * 1000 = s` compared milliseconds with seconds, and was not refused.
- [truncated-mean-of-durations-passes-for-converted](truncated-mean-of-durations-passes-for-converted.md): `(a + b) // 2 // 1000 * 1000 < s` compared milliseconds with seconds, and lost rows.
- [try-cast-of-rare-spellings-differs](try-cast-of-rare-spellings-differs.md): `'08:15:'` and `'2021\03\04'` were NULL as a time and a date, and `'2021-03-04 '` and `'0x2A '` had values, each unlike DuckDB.
- [two-failures-a-minute-apart](two-failures-a-minute-apart.md): Two failures a minute apart failed a long transfer that was making progress.
- [two-gens-at-once-mix-their-tables](two-gens-at-once-mix-their-tables.md): One of two `gen`s that began together exited with 0, and its table also had the other's files.
- [two-iceberg-tables-share-a-txns-files](two-iceberg-tables-share-a-txns-files.md): Two Iceberg tables in one directory got the same files for the same txn, so dropping one destroyed the other's rows.
- [two-jobs-fail-after-a-refusal](two-jobs-fail-after-a-refusal.md): A refused job that went on, and the job that it had given way to, could both fail after the old output had been removed.
- [two-ranks-without-a-way-wait-for-each-other](two-ranks-without-a-way-wait-for-each-other.md): On a small grid with absent ranks, two live ranks had no way to each other, and each waited for the other for ever.
- [two-slow-workers-of-four-are-kept](two-slow-workers-of-four-are-kept.md): Two workers of four on very slow links were never replaced, and the round timed out.
- [txn-is-called-committed-after-a-rollback](txn-is-called-committed-after-a-rollback.md): After a table was rolled back to before a txn, the repeated call returned as a success though the table had none of its rows.
- [txt-beside-txt-gz-is-left-out](txt-beside-txt-gz-is-left-out.md): `night*.txt*` skipped `night2.txt` beside `night1.txt.gz`, `a.csv.gz` beside `a.csv.bgz` doubled its rows, and `format=csv` read a README as rows.
- [type-of-a-stored-interval-is-opaque](type-of-a-stored-interval-is-opaque.md): `typeof` of a column with Parquet's `INTERVAL` gave `OPAQUE`, where DuckDB gives `INTERVAL`.
- [unchanged-job-is-not-resumed](unchanged-job-is-not-resumed.md): A failed Python job was refused after a credential was renewed, or when a variable changed that only shared its name with a column.
- [uncompressed-partitions-fill-short-lives](uncompressed-partitions-fill-short-lives.md): With `--compress off` on a slow link, workers with short lives did little but load their partitions.
- [undeclared-input-resumes-as-a-mixture](undeclared-input-resumes-as-a-mixture.md): A program that declares no inputs was stopped, its files were replaced, and the same command committed a sum of both nights.
- [undeclared-program-that-imports-is-not-resumed](undeclared-program-that-imports-is-not-resumed.md): A failed Python job that declared no inputs and read none lost its saved rounds, because it imported pyarrow to make its output.
- [unedited-go-program-is-another-job-elsewhere](unedited-go-program-is-another-job-elsewhere.md): The same source was refused as a changed program when it was run from another directory.
- [unfinished-overwrite-deletes-a-restored-output](unfinished-overwrite-deletes-a-restored-output.md): An `--overwrite` that had failed or was still running deleted an output that was restored meanwhile, even if it was resumed without that flag.
- [union-with-a-category-loses-the-order](union-with-a-category-loses-the-order.md): The `max` of low < mid < high was `mid` after `UNION ALL SELECT 'low'`.
- [unlistable-hidden-folder-gets-the-old-answer](unlistable-hidden-folder-gets-the-old-answer.md): A Python job was reported as finished after a change of a file that its step opened in another user's hidden folder with mode 711.
- [unnest-of-a-list-that-files-type-differently-has-no-rows](unnest-of-a-list-that-files-type-differently-has-no-rows.md): If two files typed `genotypes` differently, `unnest(genotypes)` gave no rows with status 0, and other uses were refused with false reasons.
- [unread-column-fails-an-overwrite](unread-column-fails-an-overwrite.md): An overwrite from an Iceberg table's files failed for a column that was dropped and added again, though the job did not read it.
- [unreadable-folder-that-is-not-read-refuses-a-job](unreadable-folder-that-is-not-read-refuses-a-job.md): A folder that the user could not open, such as `.hive-staging` or `lost+found`, refused a job even if it was hidden or outside the glob.
- [unsent-bytes-make-a-rank-late](unsent-bytes-make-a-rank-late.md): A rank that was nearly done left its rows, because bytes that waited for their part to fill counted as a slow upload.
- [upgrade-splits-a-table-of-zoned-times](upgrade-splits-a-table-of-zoned-times.md): An upgrade splits a table of zoned times.
- [upsert-from-live-files-still-blanks-the-partition](upsert-from-live-files-still-blanks-the-partition.md): An overwrite from a dataset of a Delta table's files, joined with new rows, made the old rows' partition column NULL.
- [upstream-working-files-cost-a-program-its-rounds](upstream-working-files-cost-a-program-its-rounds.md): A Python program that read a finished output failed, and could not be resumed, after a killed `verify` or a failed `--overwrite` there.
- [usurped-job-goes-back](usurped-job-goes-back.md): A job that had lost its location took its missing checkpoints for damage, and ran its saved rounds again.
- [uuid-of-a-relation-is-refused-beside-text](uuid-of-a-relation-is-refused-beside-text.md): Once a DuckDB relation kept its UUIDs, they could no longer be joined with text, or committed to a table's string column.
- [uuids-of-an-answer-match-nothing](uuids-of-an-answer-match-nothing.md): As the next call's table, an `Answer` had BLOBs for its UUIDs, so a filter or a join by their text found nothing.
- [vacuum-during-a-commit](vacuum-during-a-commit.md): If a vacuum removed a job's file between the reading of its footer and the commit, the call succeeded and the table could not be read.
- [vacuumed-table-is-refused](vacuumed-table-is-refused.md): Once a vacuum had removed a dead file that Lockstep wrote, Lockstep refused to read the table.
- [variable-of-a-python-wrapper-gets-the-old-answer](variable-of-a-python-wrapper-gets-the-old-answer.md): If `LOCKSTEP_PYTHON` was a script that exports a variable, a job was reported as finished after that variable had changed.
- [vcfs-that-htslib-reads-are-refused](vcfs-that-htslib-reads-are-refused.md): An unknown `Type`, a tab after a record, or a Latin-1 byte in a column that was not read refused a file, and no option helped.
- [verify-calls-a-right-geometry-wrong](verify-calls-a-right-geometry-wrong.md): `verify --rows-only` called another engine's right output wrong if it had a column of geometries.
- [verify-calls-a-right-output-wrong-beside-an-unfinished-gen](verify-calls-a-right-output-wrong-beside-an-unfinished-gen.md): It took the files that were there for the table, and called a right output wrong.
- [verify-calls-a-uuid-and-text-join-wrong](verify-calls-a-uuid-and-text-join-wrong.md): `verify` said that the right output of a join of UUIDs with text was wrong, where the manual says that it refuses such a key.
- [verify-calls-a-wider-type-wrong](verify-calls-a-wider-type-wrong.md): `verify` called an earlier version's exact output wrong, for a type that only a file without values had asked for.
- [verify-calls-an-output-wrong-on-a-full-disk](verify-calls-an-output-wrong-on-a-full-disk.md): verify ended with status 1, which calls the output wrong, when its report could not be created.
- [verify-compares-all-column-names](verify-compares-all-column-names.md): `verify` compared each column's name with all the others, several times for every file.
- [verify-expands-shared-prefixes](verify-expands-shared-prefixes.md): `verify` called a sound file damaged, if one of its pages stood for over 4 GiB.
- [verify-keeps-stale-report](verify-keeps-stale-report.md): verify and gen left an earlier --report in place unless they had --workers.
- [verify-long-list-kills-workers](verify-long-list-kills-workers.md): `verify --workers` lost its workers to a page that none could hold.
- [verify-memory-grows-with-the-filter](verify-memory-grows-with-the-filter.md): `verify` needed 8 bytes a row for every comparison in a filter.
- [verify-misses-some-false-metadata](verify-misses-some-false-metadata.md): `verify` passes an output whose nested part has lost its meaning or whose pages have false statistics, and accepts an input that links into a Delta table.
- [verify-passes-swapped-units](verify-passes-swapped-units.md): `verify` passed an output in which two durations in a struct had swapped their units.
- [verify-plans-too-few-rounds-for-small-workers](verify-plans-too-few-rounds-for-small-workers.md): `verify --workers 3 --memory 64MiB` gives up with status 2 on 2 million rows, since a worker "has no room for what it sends".
- [verify-refuses-a-declared-column-of-nulls](verify-refuses-a-declared-column-of-nulls.md): `verify` refused a list that declares a type for a column of NULLs, which the join had taken.
- [verify-takes-infinity-for-another-time](verify-takes-infinity-for-another-time.md): `verify` gave the timestamp `infinity` the hash of the least 64-bit integer, so it could fail a right output and pass a wrong one.
- [very-slow-transfers-are-cut-off](very-slow-transfers-are-cut-off.md): Transfers fail if each gets only about a kilobyte a second.
- [void-claim-comes-to-count-and-hides-a-job](void-claim-comes-to-count-and-hides-a-job.md): Two late claims could hide a refused job that had gone on, which then removed files under `_SUCCESS`.
- [waiting-hides-a-hang](waiting-hides-a-hang.md): A Python thread that was stuck in `r.write` was never found to hang.
- [waiting-thread-loses-its-own-file](waiting-thread-loses-its-own-file.md): A Python thread that was no daemon was ended before it made its file, with status 0.
- [wide-bounds-are-not-counted](wide-bounds-are-not-counted.md): The index of a range join kept a copy of every bound that does not fit 64 bits, outside any budget.
- [wide-decimal-becomes-a-blob-in-a-union](wide-decimal-becomes-a-blob-in-a-union.md): DuckDB read a decimal of more than 38 digits as a `BLOB` once it had gone through `UNION ALL` or `CASE`.
- [wide-keys-overflow-four-times](wide-keys-overflow-four-times.md): A job with many keys that were heavy in bytes failed at its fourth build.
- [wide-row-group-is-fetched-in-turn](wide-row-group-is-fetched-in-turn.md): A join of 140 MB in 100 columns on S3, as pyarrow writes it by default, had not ended after 90 s, where the same rows in small row groups took 8.
- [wide-rows-kill-workers-that-fill-by-pull](wide-rows-kill-workers-that-fill-by-pull.md): Workers of 128 MiB were killed in a second build, since a finished round's handler kept its tables.
- [wide-table-kills-small-workers](wide-table-kills-small-workers.md): A table of hundreds of columns killed small workers, and the job was not refused.
- [window-on-repeated-long-texts-kills-workers](window-on-repeated-long-texts-kills-workers.md): `dense_rank() OVER (ORDER BY text)` on 40,000 rows kills workers of 256 MiB until the job fails, if the column has a dictionary.
- [window-partition-that-overflows-has-no-way-back](window-partition-that-overflows-has-no-way-back.md): A window spills its largest partition a dozen times and fails, if that has far wider rows than the others or the job was resumed with less memory.
- [window-waits-for-a-replaced-worker](window-waits-for-a-replaced-worker.md): After a lossy worker was replaced, a sender could wait half a minute before it sent anything to anybody.
- [woken-command-fails-its-standbys-job](woken-command-fails-its-standbys-job.md): After a pause longer than `--round-timeout`, a coordinator failed the job at once, even if a standby had carried it on meanwhile.
- [woken-worker-is-taken-for-a-crash](woken-worker-is-taken-for-a-crash.md): A worker that was paused, replaced and woken was now and then reported as crashed, and the rest of its job was planned for half of the memory.
- [woken-worker-of-a-restored-log-is-served](woken-worker-of-a-restored-log-is-served.md): After a log was restored and a standby of the frozen run took over, a worker that woke could call the new workers and answer them, with state from a round in no log.
- [worker-in-another-directory-reads-no-input](worker-in-another-directory-reads-no-input.md): A Python program with a relative input committed a total of 0, or that of another folder, if its launcher started workers in another directory.
- [worker-overwrites-an-earlier-output](worker-overwrites-an-earlier-output.md): A worker of the stack could replace a committed file of any earlier job below the output prefix.
- [worker-with-more-to-compute-is-replaced](worker-with-more-to-compute-is-replaced.md): A healthy worker was replaced in a clean run because it had more rows to produce than the others.
- [workers-may-not-list-parts-under-kms](workers-may-not-list-parts-under-kms.md): Under the template's policies and KMS, a late hedge of a spilled part cost a worker, and many of them failed the job with 403.
- [workers-of-a-lost-gen-add-files-to-the-next-gens-table](workers-of-a-lost-gen-add-files-to-the-next-gens-table.md): Workers that outlived their command published their files into the tables that another `gen` had finished there.
- [workers-of-another-user-cost-the-old-output](workers-of-another-user-cost-the-old-output.md): In a directory, `--overwrite` removed the earlier output and only then found that it could not publish the files of workers that ran as another user.
- [workers-replaced-together-keep-their-rows](workers-replaced-together-keep-their-rows.md): `leftover-all-workers-killed-late-inner-join-on-the-grid` failed now and then with an exact output, because no rank had left its rows.
- [workers-that-all-die-again-and-again-keep-little](workers-that-all-die-again-and-again-keep-little.md): If every worker of a lookup is killed every ten seconds, a join of 26 s has not ended after 130. This is still open.
- [workers-that-nobody-can-tell-of](workers-that-nobody-can-tell-of.md): A report can leave out workers that were lost with their coordinator, and what they cost.
- [working-directory-is-a-glob](working-directory-is-a-glob.md): A relative glob could join another directory's files, with status 0.
- [wrapper-script-is-refused-as-another-build](wrapper-script-is-refused-as-another-build.md): A script that starts a Go program was refused as another build.
- [wrapper-that-counts-cores-is-never-resumed](wrapper-that-counts-cores-is-never-resumed.md): An unchanged Python job was refused if its `LOCKSTEP_PYTHON` script made a variable from `nproc` or `$PWD`.
- [wrapper-without-input-loses-the-args](wrapper-without-input-loses-the-args.md): A Go program behind a wrapper that passes on no standard input ran with empty arguments and no `Check`, and committed with status 0.
- [write-from-a-late-thread-is-lost](write-from-a-late-thread-is-lost.md): A file that a Python thread wrote after its step had returned could be lost.
- [write-needs-four-times-the-table](write-needs-four-times-the-table.md): A Python step that wrote or sent a table of half of `r.memory` got its worker killed for its memory.
- [yield-loses-answered-calls](yield-loses-answered-calls.md): A Go program with `Serve` could lose or double work, with status 0, if its job gave its places in the quota back in the middle of a round.
- [zeroed-blocks-in-a-plain-file-lose-rows](zeroed-blocks-in-a-plain-file-lose-rows.md): A hole of zeros whose ends fell in one column became a value, and 2,000 rows were gone.
- [zone-of-a-launcher-or-wrapper-gets-the-old-answer](zone-of-a-launcher-or-wrapper-gets-the-old-answer.md): A Python job was reported as finished after `TZ`, or a variable that a step's command reads, was changed in its launcher or added to the script that starts Python.
- [zone-of-dateutil-gets-the-old-answer](zone-of-dateutil-gets-the-old-answer.md): A job that parsed "12:00 JST" with dateutil was resumed under another `TZ`, and committed a mixture.
- [zone-that-only-the-data-asks-for](zone-that-only-the-data-asks-for.md): A Python job is resumed or reported under another `TZ` if only its data makes NumPy or pandas use local time.
- [zoned-delta-partition-loses-its-zone](zoned-delta-partition-loses-its-zone.md): If a table had one time as a partition both with and without a zone, an overwrite from its own rows spelt both without.
- [zoned-nanoseconds-cast-to-the-next-day](zoned-nanoseconds-cast-to-the-next-day.md): A time with a zone in the last 500 ns of a day became the next day's DATE.
- [zoned-time-minus-months-and-hours](zoned-time-minus-months-and-hours.md): `taken - INTERVAL '1 month 12 hours'` was up to two days off DuckDB's answer near a month's end, if the time had a zone.
- [zoned-times-bc-have-other-centuries](zoned-times-bc-have-other-centuries.md): `date_trunc` and `date_diff` by decades, centuries or millennia differed from DuckDB's for a zoned time before the year 1.
