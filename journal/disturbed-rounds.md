# Disturbed rounds

## The problem

The planner draws conclusions from how long rounds take. Four of them cannot be undone: failing a job as hopeless, dividing a join that is slow to load, giving a broadcast up, and giving recutting up.
It was never told that a round had had a fault, so an outage or a few deaths could trigger each of them. Independent tests showed all four.

## The rule

The coordinator adds up, for each rank, the time that faults have cost it in the open attempt: without the store or the rendezvous, without a worker, the work of a worker that died young, and the coordinator's own pauses.
`Saved.Disturbed` is set if that is over a tenth of the attempt, or if another coordinator may have opened it. After such a round the planner may plan less, and decides nothing else from its times.

A round that outlasts its workers counts as disturbed only if the faults hit that rank, or ranks that the round needs. It is planned again up to three times for that, besides its three ordinary tries.

## Options

Only the last was built, so the others have no numbers.

| Option | Why not, or why |
|---|---|
| Workers leave silent time out of what they report | It mends one verdict of four, and the dead report nothing |
| No new plan after a life with a fault | A round that really is too long would never shrink on a store that throttles now and then. And a new plan puts the timeout off, which at 20 minutes is little more than one life |
| Any fault disturbs a round | Among thousands of workers, some request is always failing |
| Disturbed tries count among the three | An outage would use them up, and the first sound life would fail a job that could have given its broadcast up |
| **A tenth of the time, and tries of their own** | Chosen. A round aims at three quarters of a life, so less than a tenth explains no overrun |

A disturbed round that is saved does not make the next one smaller. Smaller rounds would meet the same deaths, and shrink without end.

## What it costs

A job in which some worker dies in every round is never called hopeless, and is not divided for a loading that only proves slow as it runs. It goes on slowly.
An outage of under two seconds is not noticed.
