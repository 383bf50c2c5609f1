# An `--overwrite` that was paused at its start replaced a later output

A command with `--overwrite` that was held up before its claim replaced the output of a later command with its own older rows.

**How it showed.** An independent review held the command's first request while another command finished there. Both ended with status 0. We had thought that it [could not be told from a command that is started late](../fenced-removals.md#an-independent-review).

**Cause.** Claims order jobs only from the moment that they are written.

**Fix.** The command knows how long ago it was given, and the store dates the in-use mark that it writes just before its claim. The difference is its start by the store's clock. It is refused if a job that began after that has saved a round, or if `_SUCCESS` is newer and its job is not known to be older, as after a restore. A job that begins later still takes the claim's number, so the command looks again.

| Other options, reasoned only | Why not |
|---|---|
| Remember what the first listing showed | The pause can come before it |
| Keep each command's start in its claim | Two machines' clocks would be compared |
| The store's `Date` header | It may be cached or a gateway's, and need not be the clock that dates objects |
| Refuse any newer `_SUCCESS` | That refuses a later command whenever an earlier one finishes while it plans |

**Within two seconds.** S3 tells whole seconds, and doubt favours the command, so that overwrites in quick succession are not refused. Commands that were given within 2 s could therefore go in either order. A claim now has its command's start, which we had rejected above. It decides only where the store's dates leave the order open, and only if it is not in this machine's future. So a wrong clock can cost one refusal, and never lets an overwrite through that the store would stop. `test_an_overwrite_on_s3_replaces_no_output_of_a_call_in_the_same_second` shows it, at the cost of one more small listing.

**What that left.** Two machines whose clocks differ could still go in either order within those 2 s. That is [now refused](earlier-overwrite-wins-on-two-clocks.md). A process that is stopped before it calls `Run` counts as given when it wakes.

| Ways to narrow it, reasoned only | Why not |
|---|---|
| Refuse in doubt | That refuses an overwrite which follows a short job at once, as in any loop |
| Refuse in doubt, and let no job end within 2 s of its claim | A command that follows a killed one is still refused, and every short job waits |
| Rewrite the mark until the store's second changes, to measure its clock | Every job would have to, for up to a second, since the first cannot know that another will come. A round trip of doubt remains, and a store's servers have different clocks |

**Cost.** Two small listings for an overwrite, and one more for each further log in the location.

**Test.** `TestAnOverwriteReplacesOnlyWhatWasThereWhenItWasGiven` in `internal/location`.
