# An output was accepted although the input's glob would find its files

**How it showed.** An independent review joined `data/*/part-*.parquet` into `data/joined`. The output became a part of the table.

**Cause.** The glob was tried on the one name `part.parquet`, which no output has, and on no partition. The real names are not known beforehand: they hold the job's random id, its rounds, and values from its rows.

**Fix.** After each round the planner tries the inputs' globs on the names of the files that the round wrote, which it gets in `Saved.Files`. If one matches, the job fails, and nothing is published. To spare that work, a job is refused at once if a glob finds some rank's files whatever the id and the round. An output that a symbolic link in an input leads to is now seen to be inside it, too.

**Test.** `TestNoFileIsPublishedThatAnInputsGlobWouldFind` in `test/endtoend`; `TestAnOutputIsRefusedAtOnceOnlyIfAnInputIsBoundToFindIt` and `TestBadInputIsRefusedByName` in `join`.

**Cost.** What cannot be foreseen fails with status 1 after some work, and a dry run does not show it. The directories of a local input are read once more, for their links. A glob such as `*/*2024*.parquet` over the output's location fails the rare job whose id has those digits.

**Review.** The fix had three faults, each now with a test.

- It failed a job whose output was hidden, as `data/_out` is, and so no part of the input: `TestAHiddenOutputMayHaveNamesThatAnInputsGlobMatches`.
- It tried every rank in every partition that it could think of. With 4,000 ranks and four partition columns, a dry run of 3 s had not ended after 60. All ranks are now tried in one partition only: `TestForeseeingAnOutputsNamesDoesNotTakeEveryRankInEveryPartition`.
- A loop of links with long names ends in a path that is too long, and not in too many links, so it was followed every way. The look for links now stops at any error at which the search does: `TestALoopOfLinksWithLongNamesIsNotFollowedEveryWay`.

**Tries that failed.** Trying the glob on made-up names alone, of ten ranks and ten rounds. That missed later ones, and refused `*/*abc*.parquet` for the made-up id. Refusing every glob that could match some name would refuse exact jobs.

**The random id.** `*2024*` matches about one id in 5,000. Two fixes were tried on paper. Ids whose letters and digits alternate escape that glob, but lose 17 bits of what fences a job, and match `*a1*` more often. Drawing ids until one passes needs the inputs' globs where the claim is written, which knows a program's arguments only as bytes: a new hook in `Program`, for a job that fails safely. `TestGapAGlobThatMatchesOnlySomeIdsFailsAJobAfterItsWork` in `internal/data/table` shows it.
