# Only the join may abandon its sends

**Problem.** Once a rank has abandoned its sends, two workers of another rank may rightly send different things, so the round's totals cannot all be compared.
That [hid a step that was not deterministic](bugs/abandonment-hides-a-step-that-is-not-deterministic.md) in 23 of 842 runs. Two fixes narrowed it, and that entry shows why no third can close it for every program.

**Decision.** `Abandon` and `Round.Lost`, which served only to decide on it, are now in `internal/abandon`, which no other module can import. No example and no other program of ours used either.

Moving them was not enough. Reading the code showed two more ways for a program to get a round excused:

| Way | Closed by |
|---|---|
| The exchange knew an abandonment by `errors.Is`, which asks the send function's error. One whose `Is` always says yes passed | Comparing with `==`. `TestNoErrorOfAProgramPassesForAbandonment` |
| `join.Program.Step` is public, so a step can call it and then collectives of its own, which were excused with the join's | The join vouches for the collectives that it calls. A worker fails the job if its step has abandoned, and has called any others. `TestAProgramCannotHaveItsOwnCollectivesExcusedWithTheJoins` |

**Did the issue concern the join?** We expected not, since a lookup counts every key and answer. But an answer names a key by its position in the request, and the request may have come from an earlier worker of the rank.
Had the two workers ordered their keys differently, every count would agree and rows would get wrong partners. We know of no way for that to happen, but after a round's first abandonment nothing would have shown it.
So the last message of an answer now has a CRC-32 of the request, and the asker fails the job unless that is its own: `TestALookupTakesNoAnswersToAnotherRequest`.
It costs a byte in each message of answers, four more in the last, and a CRC of the keys at each end. The time was not measured.
[Receipts](receipts.md) later replaced this checksum and its test.

A lookup's round now has these checks:

| What is sent | Is checked by |
|---|---|
| The build rows, before any request | The ledgers, since nothing is abandoned until the first request |
| A request | Its count at the owner, and its checksum at the asker |
| An answer | Its count. It is all from one worker of the owner, or the stream's digest shows that a second continues it alike |

**The ledgers stay.** Deleting them would save about 130 lines. But a round can both build and look up, and the join's own checks of the build only count rows. Without the ledgers nothing would compare those rows' contents in a round that is excused.
With the checksum, one sum for each stage would do in place of eight. That would save about 35 lines and loosen two tests, so we left it.

**An independent review** read the checksum's path for a false alarm, as after an owner that is swamped or a rank that has abandoned, and found none: only a complete request is answered. It ran no faults of its own here.

## Since then

The join asks by [calls](calls.md), which are in no total, so nobody abandons. The flag, the ledgers and the excuses are deleted, and every round must add up.
