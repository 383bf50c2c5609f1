# A second independent check, after run ids, receipts and shortcuts

## The problem

After 0.1.0, one merge changed how a job is known, how a lookup asks, how output is compressed and uploaded, and much of SQL. Each part had been tested by its author.
The checker, a model, wrote none of it. It ran jobs while their nodes failed, recorded what the clients sent and got back, and judged that record against [the promises](../test/PROMISES.md).
DuckDB gave the right answers. The recorder shares no code with the project and is not in this repository, so these runs cannot be repeated from here.

The fault runs and the old cases were on the commit "Match constant patterns by an automaton, and try odd calls of every entry". They had 8 cores of a machine whose load average was between 80 and 240.
This entry does not cover later commits, except where it says so.

## What is newly promised

| Promise | How it was judged |
|---|---|
| Only the same run id resumes or reports a program, or a job on files with no ETag (P19, P22, P33, P114) | After a kill, and again at the end, the same command came with another id and with none. At an unfinished job it also came with none and `--overwrite`. Each had to be refused and told the id. Some jobs began with no id, and were resumed with the one from `status` |
| Other joins and queries ignore the id | Each command had another id, or none |
| The new Zstandard encoder changes no row (P1, P97) | DuckDB read the output |
| Shortcuts change no row, and a job can be resumed on another topology (P1, P33) | `--topology hybrid`, under the same faults as the others |
| The new aggregates give DuckDB's answer under faults (P90) | `median`, `quantile_disc`, `list`, `string_agg`, `arg_min`, `arg_max` and `stddev`, the last to four places |
| A lookup's receipts fail no right job | No lookup failed for one. No wrong answer was planted to see them fire |
| 0.1.0's finished outputs stay readable (P94) | See below |
| Only trusted statistics skip rows; credentials that throttle are waited for; a protected output survives `--overwrite`; the new rules for `txn` and for Python's shuffles | Not judged by the fault runs |

## The fault runs

The first 187 runs had 750 faults drawn, of which 505 landed before `_SUCCESS`. They were kills, pauses and cut-offs of every kind of node, outages of the store, and damage to saved state.
Of the runs, 109 had shortcuts, 84 Zstandard, 42 the new aggregates and 30 inputs with no ETag. In 19 a command with the wrong id met an unfinished job.

**No run gave a wrong answer, lost anything or hung.** 185 were exact. Two queries failed, each with a `list` of several hundred thousand values on workers of 128 MiB, and asked for more memory:

- One list needed over an eighth of a worker, which is the limit that [sql.md](../docs/sql.md) states.
- The other had about 225,000 values, or 2 MB. It stood beside a `DISTINCT` aggregate, so a later step read it, and that step had room for a row of 1 MiB. It fails without faults too, passes with 256 MiB, and resumes with 1 GiB.
  The manual had given only the limit of an eighth, so it was misleading. The manual was corrected, and the limit was left as it is.

The judge has rules for 57 of the 146 promises: P1 to P7, P9, P10, P12, P16 to P22, P24 to P30, P32 to P43, P45 to P48, P59 to P62, P64, P79 to P81, P83, P84, P86, P90, P96, P97, P100, P113 and P114.
A rule counts only in a run that reaches it. The other 89 were not judged by these runs. They include scale, Lambda, the formats of inputs, security, and commits to Delta and Iceberg under faults.
No run had more than 17 ranks. To show that the judge can fail, 48 records were falsified in one place each, and it caught them all.

**A wrong guess.** The checker first took a file in a directory for one with no ETag, and so called three right runs wrong. Such a file is known by its inode and times, as [location.md](../docs/location.md) says.
The rule was corrected, files were put behind the S3 server's back in its place, and the same seeds were run again.

**Do small runs take shortcuts at all?** The report's `links` does not count them. But in one lookup on 9 workers the forwarded bytes fell from 5.7 MB to 3.0 MB, so they do.

## Old cases and old outputs

Of 157 scripts that each once showed a wrong or silent result, 152 hold. Six of them were given a run id first.
Two show [equal collectives in different orders](bugs/sums-in-another-order-are-mixed-up.md), which is a stated limit. Two need LocalStack or MinIO, which were not built. One could not bring about its takeover, as at 0.1.0.

0.1.0 finished two joins, a query, a Python program, a Delta commit and an Iceberg commit. The new build read and overwrote each of them rightly, verified the joins, and did not commit either table's `txn` again.
It refuses the same command on those four plain outputs, since another version began them, and leaves them whole.

After scalar subqueries, set operations and grouping sets had come, 28 queries were aimed at their edges, without faults: NULL and NaN keys, empty groups, and outer joins to a grouping that must not be reduced. All gave DuckDB's rows.
