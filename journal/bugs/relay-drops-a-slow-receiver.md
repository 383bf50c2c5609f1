# A relay dropped a worker that was reading steadily, but slowly.

**How it showed.** We found it while looking for relatives of [the checkpoint that never arrived](large-checkpoint-on-a-slow-link.md). A receiver that read 128 KiB a second lost its connection, and with it all of its tunnels, whose frames begin again on the next.

**Cause.** The relay gave each batch 5 s in all. A batch can have 384 KiB, and the kernel wakes a writer only when a good part of its buffer is free.

**Fix.** The relay gives up only when the kernel has taken no byte for 5 s. The rendezvous writes in the same way, with its 30 s.

**Test.** `TestAReceiverIsKeptForAsLongAsItReads` in `internal/net/relay`.

**Cost.** A slow receiver now holds its senders up for as long as it is slow. A frozen one is dropped as before.
