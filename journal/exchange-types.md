# Named fields for frames, and the exchange in small types

## The problem

An independent review found that a frame's `Seq` could be a batch, a rank, a count of hops or a tunnel, and that
`exchange.Machine` had fifty methods in four files, any of which could move any cursor.

## Frames

| Option | Why not, or why |
|---|---|
| An interface, with a type for each kind | An allocation for each frame, also at a worker that only forwards it |
| One struct with every kind's fields | Every queue would copy half as much again, and nothing would say which fields go together |
| A layout of its own for each kind | It saves at most 28 bytes of 67, on frames that are rare. The reader would no longer know an envelope's length beforehand |
| **Three private slots, and a struct for each kind that packs and unpacks them** | The bytes and the size of `Frame` are the same, and the compiler inlines the packing |

We built only the last. Its cost is that nothing stops `f.Grant()` on a frame of another kind.

## The machine

It is now a sender and a receiver, which share only who the rank is and the output. The package's comment has the parts.

**How we know that it does the same.** Tests show that a protocol is right, not that it is unchanged, and a changed order of
grants would have passed them and cost a third of the link (see [few-frames](few-frames.md)). But a seed decides the whole of
a [simulation](simulator.md). So we hashed every frame's envelope together with the step at which it was sent. On 10,000 seeds, before
and after, there were 11,708,863 frames and the same hash.

**What we did not expect.** `Meet` took the address of its argument for an event that it records once in a worker's life, and so it
allocated for every frame that arrived. `BenchmarkStream` went from 9
allocations a batch to 4, and from 1.7-2.2 µs to 0.9 on a busy machine. No job is faster for that: a batch is tens of kilobytes.

## Memory

The replay buffer was 30% in the worker and a quarter in the planner's tests, and the join knew the runtime's parts only from a comment.
`internal/limits` now has the fractions, and the join takes its rooms out of `lockstep.ProgramMemory`. No size changed.
