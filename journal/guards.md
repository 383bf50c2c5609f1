# Guards for a join that nobody watches

## The problem

Calls with `chr1` joined to a catalogue with `1` gave an empty output and status 0. A catalogue with a key twice doubled calls as quietly.
The options below were weighed by reading the code. Only the chosen ones were built, and none was timed.

## How to know

Every join already counts each table's rows with and without a partner, once each under faults and spilling. That decides `--min-matched`.
The comparison is in fractions, since in floats 0.07 times 100 is above 7.

| For `--expect many-to-one` | |
|---|---|
| Look for a key that the right table repeats | Wrong: no left row may have it |
| Count a matched key's rows where its bucket is decided | Wrong: a grid, or a spill that cuts a key by rows, leaves one row in each of two places. It also needs the right table to be held |
| **Compare the rows written with what the counts account for** | Chosen. There are more exactly if a left row has two partners. Workers do nothing new |

A semi or anti join writes nothing for a second partner. Running it as an inner or left join would be quadratic on a wrong key. So it gains a branch that groups the
right table by key, and gives the left rows whose key has a count above one. Those make the output too long, and the same rule fails it. The price is a second reading of both tables.
Groups compare as SQL does, which drops an INT96's nanoseconds, so such keys are refused there.

The verdict comes after the last round. A spill may write pairs before it has counted their rows, so an earlier one would need a second rule.
Keys for the message are read only then, by opening the tables again.

## Reruns

`--max-rows` is no part of a job, so raising it resumes the job. Guards could be the same, and a looser one would then commit without more work. But three more paths would have to apply them:
the report of a finished job, a job whose commit is logged but not published, and a command whose job another has taken over. A semi join that began without `--expect` could not be judged at all.
So guards are among the arguments. No command can then succeed without its own guards having passed, and the price of a change of mind is one more run.

## Tests

`TestGuardsAreExactToTheRow` passes each kind, plan and held table at its exact bound and fails it by one row, with two workers killed. `TestGuardsAreExactWhenATableIsSpilled` does so
with too little memory. `TestAGuardFailsTheJobAndNoRerunGetsPastIt` goes through the reruns.

## An independent review

About 100 drawn joins had `--expect`, and a `--min-matched` half a row above or below DuckDB's count. They drew the kind, the plan, filters, partitions, the store's exchange, empty tables,
and keys that were lists or expressions, repeated as NULL, or repeated with no partner. Each got the right verdict, and none of those that failed had `_SUCCESS`.
