# Files on SeaweedFS became unreadable at a vacuum

**What we saw, once.** On 64 machines with SeaweedFS 4.53, `lockstep gen` wrote the scale model's tables, and nine joins read them. About twelve minutes later the store vacuumed their volumes.
Within that second its gateways began to get 404 for chunks of those files, on at least three volumes, and answered 500. That had not changed nine minutes later. The `verify` that was running waited,
and so did the next join, whose progress named the file. Nothing gave a wrong answer.

**Why there was a vacuum.** `gen` rechecks its output by having the store copy it into a scratch upload. Those copies become garbage. On five machines they were 40% of each volume, and the store vacuums from 30%.
With `--recheck never` there was none. (That `gen` also took 8.5 s, and 28 with the recheck.)

**The cause is not known.** Either the vacuum dropped live chunks, or something had deleted them before, which does not show until a vacuum since the gateways read deleted chunks too.
So we cannot rule out that one of our requests, such as a copy or a completion that was sent twice, makes this server delete a file's chunks.

| Tried, with a forced vacuum | Readable afterwards |
|---|---|
| One machine, 8 files, written by this version and by 767092a9 | All, with the same sums |
| One machine, 400 files | All |
| Five machines, 1,024 files with the recheck and 1,024 without, read during the vacuum | All. One read during it failed or timed out |

**For now** `seaweed.sh` turns the automatic vacuum off. That is not a fix, and we have not shown that it helps. Next: on 64 machines, compare each volume's deleted
chunks with the files' own straight after `gen`, with the recheck and without.
