# Rounds that run on

**Problem.** A round of lookups was wound up after a minute, so that a killed submitter loses no more. On a full network [the end of a round](the-end-of-a-round.md) idles every link for about 15 s, and the main job, which needs 90 s there, paid that once.

**Decision.** A round may run for up to three minutes, as long as that may finish its step. Promise 2 is about saved rounds and promise 3 about their order, so neither changes. A killed job loses up to three minutes where it lost one.

## Options

| Option | For and against |
|---|---|
| A minute, as before | [It costs the congested stand-in about 7 s](#what-it-gains) |
| Three minutes for every round | The plainest. But a job of an hour would put three times as much at stake in every round |
| Run on if the pace since the first seal finishes within three minutes | A study's prototype: 112 s for 118 on the congested stand-in. It did not fire with starved workers, since one look at an early pace decides for good |
| **Rows earn time** | The round may last a minute, and two more times the part of the step's remaining rows that it has sealed or begun. No pace is estimated |

A step that goes on steadily and ends within three minutes is always ahead of that clock. One of five minutes is wound up after 100 s, and one of half an hour after about 65.

Four bounds keep what a minute gave:

- Only a round's first attempt runs on, under the coordinator that planned it. We had missed that, and an independent review found it: with `--recovery round` and a death every 105 s, or a command that was interrupted as often, a step of 160 s began anew for ever.
- A round never runs on beyond a third of `--round-timeout`. Otherwise a job with a timeout of two minutes, which ran before, would fail.
- A round that has had no seal for two seals' time, and 15 s at least, is stuck. Its links are idle anyway, so it is wound up as before.
- Workers' lives end a round as before.

`TestARoundRunsOnOnlyWhileThatMayFinishItsStep` has each case.

## What it gains

Seconds of verified runs at 21d81eb3, with only `LongestRound` changed.

| | A minute | Running on |
|---|---|---|
| The congested stand-in | 103.9, in two rounds | 97.4 and 94.8, in one |
| With two starved workers | 110.8, in three | 102.5 and 106.2, in two |
