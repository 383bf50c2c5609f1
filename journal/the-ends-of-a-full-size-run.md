# The two ends of a full-size run

**The question.** At 8de52a60 the main job took 53.9 s on 1,000 workers. Its first lookup came after 12.5 s, and publishing took 3.3. Can more requests at once, or more overlap, shorten those?

We found no change that we could measure, and made none.

## Publishing is the CPU of one machine

About 2,000 files took 2.26 s to complete. We staged 2,000 files of one part on a local SeaweedFS, and published them through the store's client. The cores were shared, so only the CPU seconds count.

| At once | The client | The gateway | The filer |
|--:|--:|--:|--:|
| 64 | 2.2 | 2.6 | 2.0 |
| 128 | 2.4 | 3.2 | 2.4 |
| **512** | 2.2, 2.5 | 2.8, 3.0 | 1.9, 2.1 |
| 2,048 | 3.4 | 3.6 | 2.0 |

That is 7 CPU-seconds, and the filer has more to do for a file of many parts. At full size all three run on the coordinator's machine of 8 cores, so they need a second of it at least, and more requests at once only add to that.
The client's 0.55 ms a request are spread over the SDK. Its largest parts are growing stacks and resolving the endpoint, with about a tenth each. Half of the requests are the look at each file, which [only Amazon's S3 can do without](start-and-end.md#no-look-at-each-file-on-amazons-s3).

| Not built | Would gain, by estimate |
|---|---|
| Asking during the round whether the store lists uploads by a prefix. SeaweedFS goes through all of a bucket's uploads for that | 0.3 s there, and nothing on S3 |
| Cutting the two listings at keys that the log names | Two of five requests in a row for each, or 0.35 s |
| Fewer deals. The 1,009 made up to half of the files | Up to 1 s, and a longer tail |

## The start is not idle

Downloads already begin while the job is planned, and go on while links are punched. A footer costs the same machine 1.2 ms of CPU before it is parsed, whether 64 or 512 are read at once, so 5,000 need 6 CPU-seconds.

By calculation, a worker has moved about 250 MB when it has built: its build file, as much as it may read ahead, and the fill over two hops. The network needs about 12 s for those, at the rate that puts the job's limit at 35.

**So it is bytes that stand in the way.** A worker read 329 MB and wrote 357, and sends about 250 to its peers. That needs 44 s, which is all that 0.75 of 493d090c's 58.8 s would allow.
Beyond the least are the second hop, with about 6 s, and the saved buckets, with 1.6. [Shortcuts](one-hop.md) and [not saving](the-main-jobs-seconds.md#not-saving-the-buckets-lost) have both lost before.
