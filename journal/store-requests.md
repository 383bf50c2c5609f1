# Store requests: retries, slow requests and CPU per byte

**Problem.** A round ends with its slowest request, and a thousand workers make tens of thousands. The SDK's retries
cover a 503, but not a connection that a NAT dropped silently, nor a body that breaks half-way.

This is the first design. [Hedging](hedging.md) has since been added, with the cut-off below as its last resort, and [parts are larger](large-requests.md).

## One loop of our own

The SDK's retries are off. `store/internal/request/call.go` tries again for a minute, with random pauses, and watches each try's *progress*.

| Option | Why not, or why |
|---|---|
| A deadline for each request | A 50 MB checkpoint on a shared link and a 1 kB log entry need different ones, and so does a busy night. Not built |
| Hedging: a second request beside the first | Needs a second buffer and a second connection, and a worker of the full mesh has six. Not built |
| Cut a try off when it moves under 32 KiB in a given time, and send it again | Taken. A ranged read goes on from where it stopped, so little is lost |

A fixed time of silence would turn a busy store into an overloaded one, since every request would be sent several times.
The time is therefore eight times the process's recent usual silence (at least 2 s for a read and 4 s for a write), and
doubles with each stall. On a fake clock, 100 calls to a store that takes 5 s for each need at most 105 tries. On four
machines whose network was saturated, 4 of about 1,900 reads were sent again, and none of about 1,000 parts.

At full size this left rounds waiting for one stuck part, so a finished upload's parts are allowed less; judging by the worst
recent silence instead of the mean was tried and lost. [full-size](full-size.md) has both.

A stall also closes the idle connections: when a NAT has forgotten one, it has forgotten the others, and each would cost another 2 s.

## CPU per byte

Client CPU-s per GB staged, hashing and copying included. `bench/storeprobe`, 4 objects of 384 MiB, versitygw on loopback,
three alternating runs on a shared machine:

| | Runs | Median |
|---|---|---|
| Body signed with SHA-256, as the SDK does over plain HTTP | 2.20, 2.13, 2.26 | 2.20 |
| Body unsigned, with a CRC-32 that the store checks | 1.43, 1.63, 1.41 | 1.43 |
| The same, sent in writes of 256 KiB and not 32 KiB | 1.10, 1.51, 1.29 | 1.29 |

The last gain is within the spread between runs, though it showed in each pair. Reading costs about 0.5, straight into the caller's buffer.

## Memory

S3's least part is 5 MiB. Ours are 8 MiB, collected in 256 KiB chunks, so a small file takes little. Parts in flight are
bounded for the process, not for each upload: half of its connections, which leaves the other half to reads.
