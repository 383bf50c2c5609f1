# Groups

## The problem

`GROUP BY` has to cost about what DuckDB's does, on three kinds of input: a handful of groups in dictionary columns (TPC-H's query 1), runs of
equal keys (query 18: 60 million rows, 15 million groups), and keys that hardly repeat. The half before the exchange has bounded memory, and
must give the same rows on whichever worker a morsel is done.

## Finding a row's group

| Option | For | Against |
|---|---|---|
| Encode each row's key as bytes, as a sort does, and hash those | One path for all types | The encoding goes row by row, with a switch on the type for each value |
| A table for each kind of key | Fastest for one integer | Three or four tables to keep right |
| Hash a column at a time, find a group by 32 bits of the hash, and compare the columns afterwards | Tight loops for every type, and groups are stored as the vectors that are written out | A second pass |

Only the third was built. No two slots have the same 32 bits, so a search never compares values. A row that the second pass finds in the wrong
group tries again with its hash scrambled. Among a million groups that happens to about a hundred, so the path is no rarity that tests miss.
Only structs and lists are hashed through their encoded keys.

Two shortcuts come before the table. If every key reads one dictionary column, and the entries have few combinations, one row of each
combination is looked up for the batch. And a run of equal hashes is looked up once.

`BenchmarkGroups`, with `count(*)` and a `sum`, in ns a row. The 32 cores had a load of 100 to 200, so compare the figures only with each other:

| Keys | Integer | Text | Two dictionary columns |
|---|---|---|---|
| 4 groups | 13 | 32 | 9 |
| Runs of 4 | 21 | 50 | |
| 50,000 groups | 36 | 68 | |
| All different | 43, and 74 to merge | 97, and 125 to merge | |

Without keys it took 4.2 ns, since each row waited for the store of the one before. Summing in a register made that 1.4.

## When combining does not pay

The first idea was to pass rows through. But a key that has half of the rows, among others that never repeat, would then send half of the table
to one bucket, and nothing can divide one group's states. So combining never stops: it goes on in a table of 4,096 groups, which stays in the
cache and absorbs hot keys and runs.

"Rows for each group" is the wrong test for the large table: query 18 has 4, and the small table gets all of that gain. What counts is the rows
that find a group which the small table would have lost. From 32,768 groups on, there must be one for each 40 groups. With keys that are drawn evenly
that holds up to about half a million of them. These thresholds were reasoned, not tuned. They go only by counts, never by time.

## What whole queries showed

We expected the table to cost most. In query 18 at scale 10, over half of the samples were copies into fresh memory: states that were freed at each
flush, and 40 bytes for each partial group at every hop. The times below are single runs under the same load, in which unchanged code varied up to twofold.

| Change | Gain |
|---|---|
| States keep their memory, and an exact sum travels as varints, in about 5 bytes and not 24 (measured together) | Different integers: 51 to 23 ns to combine, 82 to 38 to merge |
| With few groups, one addition updates a sum and its count, in one of four words. This replaced the register | Two dictionary columns: 6.5 to 4.7 |
| `sum` and `avg` of one value share their states | Query 1 updates 6 states, not 8. Not timed by itself |
| A string of up to 7 bytes is hashed and compared as one word | 4 groups of text: 20 to 13 |
| It is kept as that word too, in 8 bytes and not 24 and its text | `alleles.sql`, alternately: 11.9, 11.8 and 11.9 s of user time, then 12.1, 11.2 and 11.4. Kept for the memory |

The goal is not met. Whole jobs on 8 workers took 1.4 times DuckDB's CPU for query 1, 2.2 for query 18 and 2.8 for `alleles.sql`. Much of the rest is still fresh
memory: a table for each morsel, and four copies of each partial group on its way to its bucket.
