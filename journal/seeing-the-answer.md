# Seeing a query's answer

**Problem.** `SELECT count(*)` printed "Committed 1 row", and not the number. Each edit of a query needed a new `--out` or `--overwrite`.

## How the rows come back

| Option | Verdict |
|---|---|
| Workers send rows to the submitter | A second way to commit, with its own rules for deaths and repeats. Rows would be printed before the job is known to be exact |
| **The job commits to a temporary location, and the command reads that** | No change to the engine. Nothing is printed unless the job has succeeded |

`SELECT 1` takes 0.3 s from start to end. Five million rows of eight columns, 530 MB of TSV, took 2.2 s on a busy machine, job included.
Batches are spelled on up to eight cores and written in order. One core was not timed.

## Who removes a killed query's location

| Option | Verdict |
|---|---|
| A lock on a file | Works only in a local directory, and we wanted one rule for buckets too |
| A lease that the owner renews | More writes, and nothing can be removed until the lease is over, even by the user who has just killed the query |
| **The name has the machine, the process and the time** | The same machine knows at once. Others wait for seven days. A reused process id only delays the removal |

A wrong guess cannot give wrong rows: the job finds its location emptied, or the reader finds a file gone, and the command fails.
"The machine" is its name, its boot and its namespace of process ids, since containers share the first two.

Python needs the location before the job, to name the files of tables that are in memory. Instead of a second copy of these rules, it starts a hidden command that holds a place until Python ends.

## Spelling

- Flat values go through the code of `CAST(x AS VARCHAR)`, which is already held to DuckDB. That spells 0.99 of `DECIMAL(2,2)` as `.99`, which is not JSON, so JSON gets one more digit.
- DuckDB's own spelling of lists is for people. JSON can be parsed back by any script, so nested values have it in every format. A map is a list of pairs, since its keys can have any type.
- Go's JSON encoder replaces bytes that are not UTF-8 without a word. That is a changed value, so we fail and name the column.
- pyarrow gives pandas a float for an integer column with a NULL, which rounds 64-bit keys. `.df()` uses pandas' nullable integers there.
