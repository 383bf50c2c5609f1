# A report that stays readable at 1,000 ranks

## The problem

`lockstep report` has to answer "why was tonight slow?" in one file. A timeline with a line for each of 1,000
ranks either scrolls for ten screens or gives each a third of a pixel, and the one straggler that matters vanishes.

## Options

Only the last was built; the others were ruled out on paper.

| | Why not, or why |
|---|---|
| A canvas with zoom, drawn by a script | Finding the straggler becomes the reader's job, and a Go test cannot see what was drawn |
| A rectangle for each rank and round | 400,000 elements for 4,000 ranks and 100 rounds |
| Ranks sorted by finishing time | Hides that slow ranks are neighbours, which points to a shared gateway or machine |
| **At most 125 lines, each showing its fastest and its slowest rank** | One late rank colours its whole line. Two SVG paths, and no script |

A real run of 1,000 ranks and four rounds makes a page of 59 kB. A test holds 4,000 ranks and 100 rounds under 1 MiB, and
checks that a single straggler among them is named. The traffic charts likewise show the largest rank of each bar.

## What the real pages changed

- A worker's replacement comes so soon after its death is noticed that the second dot hid the first. They now differ in size.
- "Slowest rank minus median rank" does not measure a death. With two workers killed silently among 64, the round took 4.0 s
  against 0.9 to 1.6 s for its neighbours, but its last rank trailed the median by only 0.06 s: everybody waits for the
  replacement's batches. So rounds with a death are a cause of their own in the breakdown.
- Workers link up inside the first round, which made it look like work. That time now counts as starting.

## What it cannot tell

For the same reason as with a death, a rank whose *sending* is slow delays all ranks alike, and is not named as the
last to finish. Naming it needs each receiver to record whose stream ended last, which the report does not have yet.

## Words that broke

Every cell could break anywhere, so that a long URL would fit. A browser then also narrows the other columns, down to one digit. Only
cells of over 40 characters may break now. `lockstep report OUT` puts its page beside the location: inside, the next run would refuse it.
