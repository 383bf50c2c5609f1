# Checks of contents

Two wrong answers were committed with status 0, though every count added up. [Wrong match flags](bugs/lost-flags-are-told-other-keys.md) leave "matched plus unmatched is all" true, and
[a lost row hid behind a doubled one](bugs/remade-ties-are-sorted-twice.md). So the engine now compares contents too, using hashes that it had computed anyway.

| Compared | How | When | A mismatch |
|---|---|---|---|
| The keys that buckets got, with those that the counted morsels sent | Makers add up the hashes of the keys that are due, bare ones too, and buckets subtract them | A pass ends | Begins the step again |
| The pieces that each bucket was given, with those of the making that was counted | The same, with the hashes by which second makers already proved their pieces | A pass ends | Begins the step again |
| The keys that have match flags, with those that found a partner | A sketch of 128 bytes from each side | A step ends | Begins the step again |
| The keys that a morsel tells, with those that it had asked for | Their sum is logged with the morsel | Before its last piece | Fails the worker's step |
| The keys that an owner has heard of a telling, with those that were told | A morsel's last page has their sum for the buckets that were asked for | A telling ends | Fails the worker's step |
| The keys that an owner has heard of a wave, with those that were asked | Each request has the sum of the wave's keys for that owner, whether it comes directly, through a corner or the store, or after a second server has answered | The wave's last key comes | Fails the worker's step |
| The rows that a wave holds for each key, with those that servers have found | [Receipts](receipts.md) | Before the wave is joined | Fails the job |
| The match flags that were loaded, with those that were saved | The sum of their keys is saved with them | They are loaded | Fails the worker's step |
| The rows that a lookup gives, with what its keys stand for | A count. With a condition, it is of the rows that it takes | A reading ends | Fails the worker's step |
| The morsels that a rank has got, with the plan's, also through the store | A sum of hashes of each one's maker, number and places | A fetch ends | Fails the worker's step |
| A scratch object, with its logged hash | The writer appends that hash, and each block's sum ties it to the object | A worker's first read in a round, and each of a coordinator | Rolls the job back |

A worker whose step fails is replaced. Its match flags go with it, and are told again.

A step begins again once, and the report says why under `notes.mismatches`. The second time, the job fails. Failing at once would be simpler, but the mismatch may lie in a saved round, and every resume would then fail too.
Recovery must not hide a bug, so the tests of joins, queries and faults fail on that note.

## Options that we did not take

None of these was built.

| Option | Why not |
|---|---|
| Hash every value of every row, at both ends | It is the only check that needs no exception, but it reads each row twice more. The pieces' hashes cover all columns for nothing |
| An exact sum for match flags | A key is asked by many ranks, by work that is left, and by second copies, and sets one flag. A sum needs each key once. An owner could keep one for each asker, but the log would then grow with the square of the ranks. A sketch ignores repeats |
| Compare each reply with its morsel as it comes | A rank has only its own share, and would ask the coordinator for every other. The sum says the same before anything counts |
| Balance a telling in the coordinator, as a pass is | Only some buckets take it, so the makers' totals are of no use |
| Read a scratch object whole, to compare it with its logged hash | Readers take small ranges. A spill of 256 parts would be read up to 256 times |
| A hash tree over a scratch object's blocks | It would also stop a forger, whom we do not expect in the job's own location. Each reader would fetch and hold 0.2% of every object that it touches |

## What they miss

- Keys are compared exactly on their way to an owner, and flags on their way through the store. But only the sketch sees a flag that goes wrong in an owner's memory, or saved flags that a plan leaves out. It finds one wrong flag in 20 about 99 times in 100, and hardly one in a million: `TestGapASketchMissesTheLossOfOneKeyInAMillion`.
- Pieces are not compared through the store, or for a pass that was given smaller sizes. Keys still are.
- A value other than a key that is changed in the same way by every maker, or after its piece has arrived.
- A row that a filter, a broadcast, a grouping or a sort itself loses or doubles, in the same way whenever the morsel is made. In a lookup, one that is lost beside one that is doubled.

Makers first counted the rows that they had routed. A row that the routing itself lost was then in neither count, and only a join with no filter missed it, by its table's rows. They now count what comes out of the filter.

## Cost

A rank's report grows by about 150 bytes for each work that matches keys, and by 9 for each wave of a join with match flags. In a loop over keys in the cache, on a busy machine, a sum took 0.8 ns of CPU for a row, and a sum with a sketch 3.7 ns.
A shuffled probe row pays both, a build row two sums, and a lookup about the latter for each distinct key of a wave. [The slice](cost-of-the-fixes-since-08eb69c1.md) did not show that.

The exact checks of keys and flags came later, and the slice was not run with them. They add up to 5 bytes to a lookup's request, 16 to a page of rows, an addition at each end for each key that is asked,
and a pass over a wave's key numbers for each reading. A scratch object is 39 bytes longer. A large one is hashed once more, and costs a worker one more request in each round in which it reads that.

## Tests

`TestAStepWhoseCountsAddUpButNotItsContentsBeginsAgain` changes keys in replies, makes a morsel otherwise, and drops saved flags. `make mutants` sets flags wrongly, tells another morsel's keys, and sends one row in place of another.
Its mutants whose names begin with "drawn" run under [the jobs that make rare paths meet](rare-paths-meet.md), none of which may then commit wrong rows.
With the first bug put back, the job ends with "a morsel has told other keys than it had asked for".
