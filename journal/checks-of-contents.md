# Checks of contents

Two wrong answers were committed with status 0, though every count added up. [Wrong match flags](bugs/lost-flags-are-told-other-keys.md) leave "matched plus unmatched is all" true, and
[a lost row hid behind a doubled one](bugs/remade-ties-are-sorted-twice.md). So the engine now compares contents too, using hashes that it had computed anyway.

| Compared | How | When | A mismatch |
|---|---|---|---|
| The keys that buckets got, with those that the counted morsels sent | Makers add up the keys' hashes, and buckets subtract them | A pass ends | Begins the step again |
| The pieces that each bucket was given, with those of the making that was counted | The same, with the hashes by which second makers already proved their pieces | A pass ends | Begins the step again |
| The keys that have match flags, with those that found a partner | A sketch of 128 bytes from each side | A step ends | Begins the step again |
| The keys that a morsel tells, with those that it had asked for | Their sum is logged with the morsel | Before its last piece | Fails the worker's step |
| The morsels that a rank has fetched, with the plan's | A sum of hashes of their first places | A fetch ends | Fails the worker's step |

A step begins again once, and the report says why under `notes.mismatches`. The second time, the job fails. Failing at once would be simpler, but the mismatch may lie in a saved round, and every resume would then fail too.
Recovery must not hide a bug, so the tests of joins, queries and faults fail on that note.

## Options that we did not take

None of these was built.

| Option | Why not |
|---|---|
| Hash every value of every row, at both ends | It is the only check that needs no exception, but it reads each row twice more. The pieces' hashes cover all columns for nothing |
| An exact sum for match flags | A key is asked by many ranks, by work that is left, and by second copies, and sets one flag. A sum needs each key once. An owner could keep one for each asker, but the log would then grow with the square of the ranks. A sketch ignores repeats |
| Compare each reply with its morsel in the plan | A rank has only its own share, and would ask the coordinator for every other |
| Read a scratch object whole, to compare it with its logged hash | Readers take small ranges. Each block's sum covers the object's key, and that now names the run, so no other object can stand in for it |

## What they miss

- The sketch finds one wrong flag in 20 about 99 times in 100. It will hardly find one in a million.
- Pieces are not compared through the store, or for a pass that was given smaller sizes. Keys still are.
- A value other than a key that is changed in the same way by every maker, or after its piece has arrived.
- A row that an operator loses or doubles in the same way whenever the morsel is made.

## Cost

A rank's report grows by about 150 bytes for each work that matches keys, and by 9 for each wave of a join with match flags. In a loop over keys in the cache, on a busy machine, a sum took 0.8 ns of CPU for a row, and a sum with a sketch 3.7 ns.
A shuffled probe row pays both, a build row two sums, and a lookup about the latter for each distinct key of a wave. A whole job was not measured.

## Tests

`TestAStepWhoseCountsAddUpButNotItsContentsBeginsAgain` changes keys in replies, makes a morsel otherwise, and drops saved flags. `make mutants` sets flags wrongly, tells another morsel's keys, and sends one row in place of another.
With the first bug put back, the job ends with "a morsel has told other keys than it had asked for".
