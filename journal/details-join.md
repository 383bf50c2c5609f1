# The join in detail

This is how things stood at 835bd5d0, in more detail than the manual keeps. [join.md](../docs/join.md) says what is true now.

## Keys

[tables.md](../docs/tables.md) says which files and columns an input has.

| Key types | Compared |
|---|---|
| Integers of any width and sign; decimals of any precision and scale | By value, also with each other |
| Strings and binary | Byte by byte, also with each other |
| Times; timestamps, INT96 included | By value across units, in which DuckDB's infinities equal themselves. One with a time zone and one without are refused |
| Dates, booleans, UUIDs | Only with the same type |
| Durations, 128-bit integers and Arrow's extension types, such as pandas' periods | Only with the very same type |
| A column of the null type | With any of these, and matching nothing |
| Structs, lists and expressions | As in DuckDB: a NULL within a struct or a list equals a NULL |
| Columns of floats or intervals | Refused as keys; as payload they pass through unchanged |

A key is a column of both tables, or `LEFT=RIGHT`. Spaces around a name are ignored. A row with a NULL in any key column matches nothing.

What names no columns is read as [an expression](../docs/sql.md), of both tables or as `LEFT=RIGHT`. The output keeps the columns that it reads, and lacks its value.
So `a.b` is a column if both tables have one of that name, and otherwise a member of the struct `a`. Within an expression, an odd name needs double quotes.
A condition, such as `a=a AND b=b` or `a<b`, is refused: put commas between keys, or use [a query](../docs/sql.md).

    --on "replace(chrom, 'chr', '')=chrom,pos"
    --on "locus.contig=chrom,locus.position=pos,alleles[1]=ref"
    --on locus,alleles

Keys that are expressions, structs or lists are not sampled, so a shuffle does not spread the heavy ones, and a [runaway](#limits) is stopped but not refused. `verify` refuses them, with status 2.

## The result

A row's *partners* are the other table's rows with an equal key.

| `--how` | Gives | A key that both tables name alike comes from |
|---|---|---|
| `inner`, the default | Each left row with each of its partners | The left table |
| `left` | Those, and the left rows that have no partner, with NULL in the right columns | The left table |
| `right` | The same for the right table | The right table, with its name and type |
| `full` | The same for both | Whichever has it, in a type that holds both |
| `semi`, `anti` | The left rows that have a partner, or that have none. Each comes once, with no right columns | The left table |

The output has the left columns, then the right's other columns, whichever table is held in memory. A name that is taken
gets a suffix. So does `δ` beside a left `Δ`, unlike in DuckDB, since Spark could not read both. A `LEFT=RIGHT` key keeps both columns. Columns that an outer join can leave NULL become nullable.

A full join's key has the type that DuckDB gives it: the wider integer, a decimal with enough digits, or the finer unit of time.
An unsigned 64-bit integer and a signed one give `DECIMAL(20,0)`, since Parquet has no 128-bit integer. Structs or lists that are stored differently, strings with binary, INT96 with other
timestamps, and decimals that would need over 38 digits are refused, and a timestamp that the finer unit cannot hold fails the job.
`--on k=k` avoids all of these by keeping the two columns apart.

With `--left-columns` or `--right-columns`, that table gives only those columns, in that order. A key need not be among them. One that
both tables name alike still comes once: among the left columns if it is there, and otherwise where `--right-columns` has it.
No byte of the other columns is fetched, apart from what lies in the end of a file that is read for its footer, at most 512 KiB, files in S3 of up to 128 KiB, which come whole, and gaps of up to 256 bytes between chosen ones. A semi or anti join
fetches only the right table's keys, and if they repeat, a rank sends each once with a count. Only the columns that are read count when deciding which table is the smaller.

For every kind, the summary and the report's `notes.unmatched_rows` say how many rows of each table found no partner.

## Filters

`--left-where` and `--right-where` leave a table only the rows for which a SQL expression is true, before the join. It means what it does in DuckDB:
NULL passes no comparison, and NaN equals itself and is above every number.

    --left-where "filter = 'PASS' AND chrom IN ('chr21', 'chr22') AND NOT (qual < 30 OR day >= DATE '2024-02-29')"

An expression compares columns, quoted or not, with literals by `=`, `<>`, `<`, `<=`, `>`, `>=`, `[NOT] BETWEEN`, `[NOT] IN` and `IS [NOT] NULL`, and has `AND`, `OR`, `NOT`
and parentheses, up to 50,000 of them within each other. A boolean column can stand alone. If the flag is given twice, both expressions must be true. Anything else is refused with its position. So is a literal that DuckDB would cut to fit its
column, and one without a zone for a timestamp that has one: write `'2024-02-29 12:00:00+00'`.

Partitions and row groups that cannot match are not read, apart from their files' footers. Statistics say nothing of NaN, so `>` rules out no floats.
The report's `notes.passing_rows` counts the rows that passed. [The journal](filters.md) has the design.

## Partitioned output

`--partition-by A,B` writes `OUT/A=value/B=value/*.parquet`, without those columns, under the same promises as a flat output. The names are the output's, and
the columns must be strings, integers, dates or booleans, and not periods, durations or the like, which are only stored as integers. NULL is Hive's default partition, and an empty result is one file there. Each partition keeps a sorted table's order.

A worker writes a file for each value that it meets, and more if its memory is short. The job fails if one worker meets over 4,096 values in a round, or over 200,000 divided by the
number of workers. If one worker would write more files in a round than about 80 for each MiB of its memory, or 85,000, the rest of the output is [spilled](#spilling) and sorted by partition, and loses its order.
Only a query with an `ORDER BY` cannot do that, and fails at 330 for each MiB. The job also fails on a value that a directory's name cannot hold, such as the empty string: Spark refuses to read `A=`. The word NULL is written `%4EULL`, so that no reader takes it for NULL. Readers guess a partition column's type from the names, so tell them if a
string looks like a number; Python's `dataset()` does. [The journal](partitioned-output.md) has the design.

## Limits

A wrong key can give trillions of rows. So the output is estimated from the pilot sample, in a dry run too, and the report has that as `notes.expected_rows`.

| Limit | The job is refused if | and fails once |
|---|---|---|
| With no flag: 100 times the rows of both inputs, or a billion if that is more | The rows that were sampled give more than that by themselves | The output passes it |
| `--max-rows N`, in its place | Likewise | Likewise |
| `--max-cost DOLLARS`, for workers and requests at list prices, and for [data transfer](../docs/lambda.md#what-data-transfer-may-add) with `--transfer-price` | A dry run's cost is above it | The job has cost that, earlier runs included |

The limits are no part of what a job is, so the same command with a higher one resumes it. In Go they are fields of `lockstep.Job`.
[The estimate](runaway-jobs.md) can be far too high for sorted tables, so it never refuses a job by itself. While it is above the limit and the sample
is not, a larger sample is drawn, of up to 17 million keys of each table.

## Guards

| Flag | The job fails, with status 1 and nothing committed, if |
|---|---|
| `--expect many-to-one` | A left row has more than one partner. The right table may repeat a key that no left row has |
| `--min-matched 1%`, or `0.01` | A smaller part of the left rows has a partner. Rows with a NULL key count, and those that a filter rejects do not. With no left rows, it passes |

Both are exact for every kind of join, and are judged after the last round. The message has the counts, and keys from a sample:

    0 of the 1,000 left rows have a partner, which is 0%, and --min-matched is 1%. A sample of the left keys has "chr1", "chr9"; one of the right keys has "1", "9".

Unlike limits, guards are a part of what a job is. The same command fails again. One with other guards, or none, needs `--overwrite`, also after a job has succeeded.
They cost nothing, except that `--expect` has a semi or anti join read both tables twice, and refuse keys of INT96 or of over 38 digits. [The journal](guards.md) has the design.

## Two plans

The table that needs less memory is the *build* table and the other the *probe* table. Each is cut into one *split* for each rank, evenly by bytes,
and a round's part of a split into *morsels*. Both plans divide the build table by key into one *partition* for each rank, of 16 *buckets* each.
The rank that holds a bucket is its *owner*. The plans differ in how probe rows meet the buckets.

| | `--plan shuffle` | `--plan lookup` |
|---|---|---|
| What crosses the mesh | Every probe row, to its key's owner | A rank's distinct keys, and the matching build rows back |
| Where a row is joined | At the owner | Where it was read |
| A sorted table | Loses its order | Keeps it, unless `--any-order` is given and it does not look sorted: the files in order of name, and their rows. [A file is named](../docs/location.md) by the row that it starts from |
| A key that is hot in the probe table | Needs the sampling round to spread it | Costs one lookup a rank and wave |
| Is the slower plan when | Probe rows are wide or sorted | Build rows are wide and seldom asked for twice, or one key has much of the build table |

A lookup writes a row where it was read, so ranks write unevenly where matches cluster. [Evening that out](even-writing.md) was built and deleted.

A lookup's morsels are its *waves*. One is written while the next is fetched and asked for, so the link is busy both ways. A wave does not ask for the keys that the one before had, if both fit.
A job has as many waves as its memory needs, one for [24 to 64 MiB](small-waves.md) that a rank reads from S3, and more while each saves 1.5% of the time. The first and the last are halved if they are large. The report's `notes.stages` says when each stage last ended:

    once       store -> build rows -> their owners                         built
    each wave  store -> rows -> a number for each distinct key             keys read
               distinct keys -> their owners
               matching build rows <- their owners                         answered
               match by the key's number -> row groups -> upload           matched
    once       the rank's file is durable                                  written

A lookup writes the rows in the table's order. In a shuffle, or with `--any-order`, each batch of matches is *regrouped* unless the table looks sorted: rows with one partner are put side by side. That makes the main job's output about 14% smaller.

A row group holds each partner's values once, in dictionaries. On a slow link it has up to 48 MiB in place of 16, if keys repeat enough for that to save 1%. A column of strings that repeats neither in its table nor through the join is plain
in every file, and any other has a dictionary in every file. The planner decides that from the footers and its samples, and a wrong guess costs only bytes or time. [The journal](partner-dictionaries.md) has the design.

In both plans a rank fetches its rows from S3 once, in order, in *pieces* of up to about 128 MiB that take one request each. It reads column by column instead, as it needs them,
if the table is local or only some columns are wanted, and where a row group is too large to hold or mostly another rank's. A lookup then reads the keys twice.

[One cost function](../internal/engine/planner/cost.go) gives a round's bytes and CPU time, from the footers and a *pilot sample* of 262,144 keys of each table, and
[a model of the platform](../internal/platform/estimate/estimate.go) turns those into seconds. The plan, the waves, the rounds, `--workers auto` and `--dry-run` all go by it.
`--plan auto` takes the lookup unless that needs over 1.2 times the shuffle's time, or 3 times for a sorted table, and chooses again after a sampling round.
The summary's `plan` line and the report's `notes.plan` and `notes.plan_reason` say what it chose and why. The journal has [the lookup](lookup.md) and [its waves](waves.md).

## The codec

`--codec auto`, the default, writes Zstandard if the workers' links are clearly the limit, and otherwise Snappy. Zstandard's output is about a fifth smaller, for [no more CPU](cheap-pages.md) unless it has prose.
The same cost function decides, from the link's rate and burst and a worker's cores, which Lambda's functions need not be told. A link of unknown rate gets Snappy.
All of a job's files have one codec, also if it is resumed elsewhere. The summary, `--dry-run` and the report's `notes.codec` name it. [The journal](output-codec.md) has the measurements.

## Rows that are left

Any rank can read any morsel and serve any bucket, and gives the same rows. So late work gets a *second copy*, and no worker is replaced for being slow.

| What is late | Then |
|---|---|
| A request, if its rank is missing, or most others like it were answered and it has waited twice as long and half a second more, or 0.1 s for each that is still open. One for rows also waits as long as reading them again would take, and among eight ranks or more the quickest one's time is not doubled. If only some others were answered, it waits over four times as long | A second server is asked too, and the first answer counts. Each of a rank's buckets has another, which loads it from the store or fetches its rows again, if it has room |
| A rank, if two thirds have finished and at its recent speed it needs longer than they would for its work. If fewer have, down to an eighth, it must be behind them by four times what they would need for all that is left. If they had fewer rows, their time counts for more, up to what was planned | It *leaves* that work, discards its files, and goes on answering |
| A new worker that comes far into a round that is not short, or [none that comes at all](../docs/protocol.md#any-number-of-workers) | Its work is left too |

A rank also leaves its rows if one wave's keys or answers do not fit in [its memory](#memory).

A **leftover round** spreads each share that was left over up to 16 other ranks: its rows in a lookup, and its buckets in a shuffle or a build. A late rank gets nothing for one round,
and for twice as many each time that it is late again. After two rounds in a row in which nothing counted, no work may be left to save time, so every job ends.
With `--exchange store` all ranks are needed, and there are no second copies. A [slow worker](../docs/protocol.md#who-is-too-slow) is replaced instead. Only in a lookup can a late rank leave its rows, once it has all their partners.

The report's `notes.second_copies` has the requests that were `asked` twice, how many of those a second server `won` and their `bytes`, and the `rows` and `buckets` that were left. Its `work` lists up to 100 causes, by round and rank.
The summary says this under `twice` and `why`, and names the ranks that had no worker under `missing`. The page of `lockstep report` lists each cause, and who won.

A round needs only as many workers as can hold the build table, and a job can be resumed with any such number. Its buckets stay those that it began with, and a rank does one range of rows in a round,
so far fewer workers take many short rounds. [The journal](schedule.md) has the alternatives.

## Rows without a partner

Every kind works with both plans, whichever table is the build table. Each row is *decided* once, by one rank, as having a partner or not.

| Row | Is decided | If the output has the row without a partner beside it |
|---|---|---|
| A probe row in a lookup | Where it is read, after its wave's answers | It is matched with a row of NULLs where it stands, so a left join keeps a sorted table's order |
| A probe row in a shuffle | By its key's owner, as it arrives | Likewise |
| A build row | By its owner, once it has seen the keys of all probe rows, from a *match flag* for each key. Until then each round saves the flags. If some are lost, the next round sends those keys again | It goes to a second file of that round |
| A row with a NULL key | Where it is read, if the output does not have it | A probe row stays there. Build rows are spread evenly, and held to the end |

A [heavy key's](#heavy-keys) rows are copied to several partitions. Only one copy of each row is decided, and whoever reads that key in the other table tells its owner.
[The journal](kinds-of-join.md) has the alternatives, and what this costs.

## Rounds

While the workers start, the coordinator lists both tables, pins each file's version, reads every footer and draws the
pilot sample. Whatever can be refused is refused here. A job then has these rounds, of which [the main job](../docs/protocol.md#words) needs only one:

1. **Sample**, unless the job is a lookup that fits in one round and no build key was drawn twice. Each rank samples
   the keys of its splits. 32 ranks count a part of the sample each, and one gives each heavy key a grid. They do without a rank that is late.
2. **Join**, if everything fits in one round. Otherwise:
   - **Build**, usually one round. Each owner saves its buckets.
   - **Probe**, in as few rounds as the limits below allow. Each takes the next slice of every split.
3. **Leftover**, if any rank has [left work](#rows-that-are-left).
4. **Commit.** The planner checks that every row and every bucket has counted exactly once. If the result is empty, one more round writes a file with no rows.

After every round it checks the ranks' results: rows read equal those with a key and those without, rows sent equal those received,
rows joined equal rows written, and no row was done twice. Each answer is checked against its request.

A round gives a rank at most 512 MiB to read and 2 GiB to write, and about a fifth of its memory to send, or less in the shuffle of a [wide table](#memory), or if the partition leaves a small worker little room.
`--rounds` sets the least number of probe rounds and lifts the limit of 512 MiB.

A round is also planned to take at most 75% of the life that a new worker has left after *loading*: getting its partition, which only probing needs, and reaching its first row.
The cost function's time is multiplied by one factor, which begins at 3 and then follows the rounds that have been timed. A round that outlasts its workers is planned again at half the size: with half of the buckets, if others have its rows already.
If rounds have shrunk to about half and are still too long, or bit by bit to a sixteenth, and over 20 would follow, the job fails and says how long workers need to live. The time left is shown once a probe round has been timed.

Rows between ranks are compressed if the link is known to be under 1.6 Gbit/s. On such a link a saved partition is compressed even with `--compress off`. On a slow network of unknown rate, pass `--compress on`.

## Heavy keys

A key's *load* is its rows in either input or in the output, whichever is most, divided by the rows that an average rank has.
From a load of 1/64 it gets a *grid*: some partitions, arranged in lines and columns. (This is not the mesh's grid.) A build row goes to all partitions of one line and
a probe row to all of one column, so each pair meets once.

| The key is heavy in | Its grid |
|---|---|
| The probe table | One line. If copies on every rank pay, probe rows stay where they were read, unless that is uneven, as in a sorted input |
| The build table | One column |
| Both, or only the output | The size that its output needs, in the shape that copies the fewest bytes |

Routes are fixed for the whole job. Lighter keys are copied to every rank too where that saves traffic, which it
does on few ranks. Any grid gives the right answer, so a bad sample costs only time. The report's `heavy_keys` lists the 20
heaviest, with rows estimated from the sample.

The sampling round reads every key of a split of up to a million rows, and eight windows of a longer one. It can miss
a key whose rows all lie together in under an eighth of a long split, and a key's repeats in the build table
when they are too few to be drawn twice. Such a key is hashed like any other. At most 32,768 keys get grids.
If sampling outlasts a worker's life, it is tried again with one window, and then left out.

## Memory

[The planner](../internal/engine/planner/memory.go) divides the program's share of a worker's memory. [protocol.md](../docs/protocol.md#memory) says how large that
is, and what the runtime does with the rest.

| Part | Has, of that share | When it is full |
|---|---|---|
| The partition, held as a table and as it is saved | What it needs, up to all less 16 MiB, and at most 3/8 more of the share than was planned | The join [spills](#spilling) |
| The pipeline: windows, batches, frames, row groups | About a quarter, and less for a rank with few rows | It streams, also the copies of one row and its matches |
| Pieces that are fetched ahead | Half of what those two leave | The next fetch waits |
| The keys and answers of the waves under way | The other half | A wave waits for earlier ones. If it does not fit alone, the rank leaves its rows |
| The keys that one owner is asked for, with `--exchange store` | At most half | It answers none, and the ranks that asked leave their rows |
| The input's open pages, compressed and expanded, with each column's windows and decoders | Half, less 8 MiB, shared by the readers | Columns are read one at a time, and then one page may take half as much again. A larger page fails the job |
| Footers | An eighth of the worker's memory for each table's small ones. Large ones are read one at a time, and take what more they need from the partition | If those would fill the partition's room, the job is refused |
| The footer of a file that is being written | A sixteenth of the worker's memory, and 32,767 row groups | The file ends, and another begins |
| The names of a round's output files | 3 KiB of the worker's memory are counted for each, of which about half is used. They may have a quarter | The output is sorted by partition |
| Copies of the largest row | The pipeline's part, and what the planned partition leaves of its own | The job fails |

After rows have been left for want of room, waves get an eighth of their rows. If 64 to a round are still too large, or one key has more partners than fit, the rows that remain are shuffled, and lose their order.
Pages and large rows are limited apart from the rest, so the bound on the whole is tested and not proved. `make memory` runs both plans on tables made to break it.

**An estimate that is too low.** What the planned partition leaves is given to fetches and waves. So a partition that passes its planned size by 3/16 of the
worker's memory makes all ranks give the round up. If it would fit, the planner divides the memory by the size that it turned out to have, and builds again. Should waves then lack room, one at a time gets what all had before, and if that is too little the join spills.

**Wide tables.** With more than one column for each 4 MiB of memory, dictionaries and row groups are smaller, so the output is larger, and a job may be much slower. With more than one for each 16 KiB, or 3,011 on workers of 64 MiB, it is refused.

**Workers under 128 MiB** need 48 for themselves, so all parts shrink faster than their memory. With 64 MiB a partition has 9.

**Large rows.** A row is held about 7 times by each matcher, and 17 times more if it goes to another rank. With a small
build table and one matcher, the limits are:

| `--memory` | A row that goes to another rank | A probe row in a lookup |
|---|---|---|
| 128 MiB | 1.3 MiB | 9 MiB |
| 256 MiB | 4.7 MiB | 20 MiB |
| 1 GiB | 24 MiB | 89 MiB |

With any amount of memory, a row or key that goes to another rank must fit in a message of 256 MiB, and one value of the output in 2,016 MiB. A column of a row group has no limit.

## Spilling

A join spills if its smaller table does not fit, uncompressed, in about a fifth of all workers' memory. Each rank writes its rows of both tables to the store, in parts by the hash of their keys, and the parts
are joined one after another, each by all ranks. A part that is still too large is divided again, and one key's rows are cut into pieces. The result is the same, but **the larger table's order is lost**,
and both tables cross the links twice more. The spilled rows lie among the job's checkpoints, and are removed with those.

The planner spills from the start if its estimate says so, after it has counted what a filter leaves in 64 windows from all over the table. Otherwise it spills when a rank is denied memory,
as for a key that is heavy in bytes, or after a resume on fewer workers. The files of that step are then discarded.
A lookup that keeps the order first tries to do without: up to three times it gives grids to the keys that took over 1/64 of a rank's room, and then it holds the other table, if that should fit.

| Where | What it says |
|---|---|
| The summary and `--dry-run` | The rows and bytes that are spilled, and whether the order is kept. A dry run also lists the steps, with their rows, bytes and seconds |
| The report's `notes` | `spilled`, `order_kept`, `builds_given_up`, and in a dry run `steps` |

A job that has no room for one row fails with a message that says so, and the same command with more `--memory` resumes it. [The journal](planning-steps.md) has the design.

## A new kind of join

A kind is two methods in the planner's [`kind.go`](../internal/engine/front/join/kind.go): `Pairs`, whether the output has rows together with their
partners, and `Unpaired`, which rows of each table it has by themselves. A kind that those can describe, such as a right semi join, needs no
change in a worker.

| For | Change |
|---|---|
| Its rows | `planner/kind.go`, the list of valid kinds in `planner/join.go`, and its public name in `join/program.go` |
| Its columns, and which may be NULL | `planner/layout.go` |
| Asking for it | `--how` in `cmd/lockstep/join.go`, and `How` in `python/src/lockstep/_api.py` |
| Verifying it | `kind.go` and `layout.go` in `internal/programs/verify`, which must share no code with the join |
| Testing it | `internal/engine/kind_test.go`, `internal/engine/tables_test.go`, `test/duck/duck.go` and `test/endtoend/kinds_test.go` |

A join on anything but equal keys would need a new plan, since both plans route rows by the hash of their key.
