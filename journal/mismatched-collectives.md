# Ranks that call different collectives

## The problem

Operations were known only by their numbers. A `Barrier` and an `AllReduce` run on the same tree, so a rank that called one
while the others called the other put an empty value into their minimum, and the job committed 0. A rank that returned early
left the others waiting for the round's timeout of 20 minutes. The cure must add no round trip, and no frame, to a correct program.

## The options

| Option | Why not, or why |
|---|---|
| Name the collective in every frame, and in the answer to a probe | It finds a rank that waits. If nobody does, as when two ranks each broadcast, the coordinator has to compare the ranks anyway |
| A hash of the calls in each checkpoint | Ranks that wait send no checkpoint, and a hash cannot say what was called |
| Each heartbeat names the rank's latest call | A root can be thousands of broadcasts ahead of the rank that is stuck, so the two never name the same place |
| Heartbeats list every call, and the coordinator compares them | It finds every case. But for up to 400 ms a step would work on wrong data, and mostly fails first with an error that misleads |
| **That, and a stream's digest begins with its call** | **Chosen** |

The digest keeps the answer right, with no byte more in a frame: a batch of another collective is dropped, and its receiver
waits. The heartbeats end the wait and explain it. They carry one number for each call, and the coordinator keeps one list for
the attempt. Over 30 small cases, on both topologies and through the store, the job failed within half a second.

A mismatch fails the job at once, since redoing a round of minutes three times would only say the same later. The exception
is an attempt in which a worker was replaced: a step that is not deterministic can then disagree once, so the round is redone.

## What it does not find

Ranks that call the same collective with different types or `combine` functions, and a rank that never calls anything and never returns.
