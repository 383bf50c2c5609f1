# Shuffles whose keys an engine equates by rounding are refused

## The problem

A program shuffles two tables and joins each rank's shares with an engine of its choice. That is exact only if the keys that the engine calls equal are on one rank.
[No placement does that](shuffle-places-text-by-its-value.md) for keys that are equal only after a cast. So the job must fail, though a shuffle never learns what it is joined with.

Our first check compared the values of keys that had one name, in one step. It missed four kinds of program, each of which gave about a quarter of its matches on four workers, with status 0:

- keys of two names, as in `calls.depth = limits.value`;
- a table that is shuffled in one round, saved, and joined in the next, as in our own `examples/alleles`;
- a time with a zone against one without, which DuckDB moves to its session's zone;
- text with [one word among its numbers](bugs/one-word-switches-the-shuffles-check-off.md).

## Options

| Option | Outcome |
|---|---|
| All shuffles with equally many keys must have keys of the same kinds, or name a group | Prototyped, and the simplest. It fails a program that shuffles by a word and then by a count, and one that joins `'007'` with 7, both of which are right |
| The same for floats against all other numbers, and for local against zoned times | It fails a shuffle by an id and then by a score, and the join of ids with those that pandas has made floats. Neither rounds anything |
| That, but not where the float holds the other key's values | Chosen |
| Compare call sites, or demand a tag on every shuffle | A loop defeats both, and tags break every program |

Keys are compared by their position and type, whatever their names. One fact about values is used, the largest size of an exact key:
a float32 holds the integers below 2^24, and a double those below 2^53. A decimal with fewer digits than that is placed as its nearest double, which is what a cast gives.

`group=` is the way on for tables that are not joined. It changes no placement, so a wrong group cannot change a result that was right.

**Rounds.** A shuffled table reaches a later round only through `r.save`. So a step that both shuffles and saves also saves what is known of its keys, beside its state. That needs no change to the plan, and is restored with the state after a failure.
Steps that save nothing leave nothing behind, and so fail no later one.

**Text.** A type cannot tell `'7.4'` from a word, so text is still judged by its values, and only against numbers of the same name. Its words are passed over, and no longer excuse its numbers.
The price is that codes such as `'250.01'` and `'V70.0'`, and then integers under the same name, need a group if the step has loaded DuckDB.

## What was left

[Text of another name](bugs/shuffle-separates-text-of-another-name.md) and [durations](bugs/shuffle-separates-durations-within-a-microsecond.md) were mended later.

Text against a key of another name is not checked, nor is text that spells a time against a date or a zoned time. To check them would fail every program that counts words.
`test_text_is_not_compared_with_a_key_of_another_name` shows the limit.

An independent test tried 14 more pairs of types, and one lost rows: durations in nanoseconds against microseconds, whose join in DuckDB gave 9 rows of 40.
DuckDB 1.4 and 2.0 cut a duration to microseconds as they read it, though they keep the nanoseconds of timestamps and times. That pair is refused if the step has loaded DuckDB.
Two durations that are both in nanoseconds are not: they have one type, and other engines join them exactly.

## Cost

Milliseconds to judge a million keys on one core, the best of three, on a busy machine. A whole shuffle of them takes 130 to 400.

| Key | Before | After |
|---|---|---|
| `int64` | 6 | under 1 |
| `decimal(22, 2)` | 13 | 5 |
| `sample-123` | under 1 | 9 |
| `1:123:A:G` | under 1 | 12, and 65 while a pattern looked at every value |
| `123.25` | 376 | 344 |
