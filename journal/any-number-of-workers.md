# Any number of workers

## The problem

A job needed exactly its ranks. With 19 places for 20 workers it failed after a minute. With one frozen worker at a full quota it waited for that
worker's life to end. And jobs that started together each got a part of a quota, and all waited for the rest.

The figures are from `test/faults/testdata/chores`, whose work is sleep, on a machine with a load of 80 to 100 on 32 cores. Each variant is the same build with one line changed.

## A rank is closed, and never renumbered

The first design gave the next round fewer ranks, numbered anew. We did not build it, because of what a rank's number is part of:

| The number is in | Renumbering would need |
|---|---|
| A worker's certificate and ticket | New ones for all, and so new TLS sessions |
| Its row and column of the grid | Most links punched again, in the middle of a job that has just lost workers |
| The log's floors, and the revocations that workers carry | A translation for each change, which a takeover must get right too |
| Who serves which bucket | Nearly every bucket loaded by another worker, where closing moves only the absent rank's |

All of that would happen again when a place becomes free. So a rank without a worker is merely *absent*. A save gives it an empty checkpoint, the next plan
gives it nothing, and it works again when a worker comes. The cost is holes in the grid ([absent-corners](absent-corners.md)). The number of ranks changes only when a
command resumes the job. Then every worker is new anyway, and one comparison decides all cases, a rollback to a round of the old size too: a plan
that was made for another number is made again before its round opens.

Ranks are closed only at the moment of the save. Closing each as it fell vacant would have made its successor a replay of a checkpoint that nobody made.

A takeover used to wait for every rank, because only a full roster fenced the replaced workers. Now an absent rank's floor stands in the roster for its worker.

## What each rule gains

Two rounds of a second on 8 workers, in seconds, three runs each. The fault comes 0.1 s before the last round would end. A clean run takes 2.5, 2.6 and 3.0.

| Fault | With the detector's usual 2.5 and 3 s | With 1.5 s for a worker that alone holds the round up | Replaced |
|---|---|---|--:|
| A silent death | 4.7, 4.8, 5.4 | 3.8, 3.9, 4.3 | 1 |
| Three of them | 5.4, 5.9, 6.0 | 4.1, 4.2, 4.2 | 3 |
| A freeze | 5.2, 5.3, 5.4 | 3.8, 4.1, 4.2 | 1 |
| A freeze at a full quota | 6.2, 6.3, 6.3 | 4.8, 4.9, 5.4 | 0, closed |
| 5% loss everywhere | 2.6, 2.7, 3.0 | 2.5, 2.7, 2.7 | 0 |
| 20% loss everywhere | 3.0, 3.2, 3.5 | 2.8, 3.5, 3.5 | 0 |
| Its NAT forgets the control connection | 3.6, 3.7, 3.8 | 3.5, 3.6, 4.0 | 0 |

The last row is why it is not shorter: such a worker dials again only after 1 to 1.2 s. The price is that a pause of 1.5 to 3 s at a round's end now costs a worker.
At a full quota, one second is the wait for a successor. We keep it, since with a successor the next round has one more worker.

Round 1 waited 12 s for links to every neighbour. With a worker frozen at its start and a full quota, the job took 15.9, 15.9 and 16.1 s. Without that wait, once a rank is missing: 4.4, 4.5 and 4.9.

With 14 places, on the grid:

| The platform | Asking for 14 | Asking for 20 |
|---|---|---|
| Refuses | 4.9, 4.9, 5.0 | 5.1, 5.3, 5.4 |
| Queues, with cold starts | 6.5, 6.7, 8.7 | 7.1, 7.5, 8.3 |

## Sharing a quota

Jobs do not know of each other, and a lock in the store would only serve those that share a bucket. So a job that has too few workers gives them back and asks again, after random waits, as
Ethernet does after a collision. Four jobs of 6 workers start together on 12 places, 20 times:

| Each needs | The platform | All four finished | Median and worst, s | Tries in which one yielded |
|---|---|--:|---|--:|
| All 6, and never yields | Refuses | 10 | The other 10 ran into a timeout of 70 s | |
| All 6 | Refuses | 20 | 4.8, 11.2 | 8 |
| All 6 | Queues | 20 | 5.3, 16.3 | 5 |
| One | Refuses | 20 | 4.1, 4.9 | 0 |
| One | Queues | 20 | 5.3, 8.9 | 0 |

Since waiting now costs little, it lasts until `--round-timeout`, and not a minute. A job that has had all its workers can be caught too, at a handover. It has work to lose, so it yields only after two to four minutes.

## Smaller decisions

- An object's key says in which attempt it was put. Our first thought was to log the posted objects, but a takeover forgets the posts of a dead worker, whose object a report may still name.
- The log's revision was not raised, since that would refuse every program's unfinished job. Only one that began without `Elastic` is refused by a program that has it. The format's version was, because an earlier release would take a discarded file for output.
- Lambda gives a place that a handover frees to an absent rank's queued invocation. That worker takes the rank which has the work.

## What went wrong

- The judge's check that a closed rank is barred could not fail: it ran after the save itself had raised the floor. A doctored record showed that.
- The simulator first asked for the bar when the save reached the store. Seed 193 admitted a rank's first worker in the 40 ms between, which is harmless. It now asks when the rank is closed.
