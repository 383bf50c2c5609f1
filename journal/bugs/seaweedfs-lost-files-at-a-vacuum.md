# Files on SeaweedFS became unreadable at a vacuum

**What we saw.** On 64 machines with SeaweedFS 4.53, `lockstep gen` wrote the scale model's tables, and nine joins read them. About twelve minutes later the store vacuumed their volumes.
Its gateways then got 404 for chunks of those files, for good. Nothing gave a wrong answer, but committed files were lost.

## Wrong guesses

We suspected the recheck, whose scratch copies are the garbage that starts a vacuum, and then the vacuum itself. Forced vacuums lost nothing on one machine (8 and 400 files)
or on five (1,024 files, with the recheck and without). Those runs could not have shown it: their store was not overloaded, so hardly a request was sent twice.

## The cause

The gateways also read chunks that are deleted, until a vacuum removes them. So we asked the volume servers directly, straight after `gen` on 64 machines.
**84 of the 9,092 chunks were already deleted.** The filer's log of changes told the same story for each of the three files that we followed:

| Second | |
|--:|---|
| 0.0 | A part is stored |
| 0.5 | A second copy of it is stored. This was our hedge, which had lost and been cancelled |
| 0.9 | The first copy is deleted, with its chunks |
| 1.2 | The upload is completed, with the first copy's chunks |

This server keeps every copy of a part. A completion lists them, deletes all but the newest, and then commits, with no lock around the three steps.
We hedged completions too. By the server's code, the first listed one copy, the second listed both and deleted the older, and the first committed.
That is a bug of the server's, since S3 allows each of these requests. But our defaults brought it about, and no recheck can notice it.

## Options

| | |
|---|---|
| Never hedge a part | Parts are where S3 stalls, and a part that is cut off and sent again lands twice as well |
| Never hedge a completion | Simplest. But the slowest of thousands of completions would then set the time of every job |
| Give each try its own part number | Checksums of whole objects need consecutive numbers |
| Have the worker wait for the losing part's answer | That undoes the hedge |
| **Do not hedge the completion of an upload that has an unanswered part** | Chosen. The upload's handle says so, since another process completes it. Amazon's S3 is exempt |

With the change, two more runs of `gen` on the same machines lost 0 and 0 of 9,092 chunks. Without it, both runs on 64 machines had lost some. The vacuum is on again.

**What that left.** Two completions can still overlap if the first is silent for 10 s and is sent again, or if a second coordinator takes over. A loss then also needs a part that lands
between their listings, and the older completion to win. We thought that only the server could close that. We have not run the released version on this store at this size, but it hedges both requests too.

An independent review found that any error reply counted as the part's refusal, though a copy can still land after a gateway's 504. Now only throttling does.

## No part is sent twice

A later review pointed out that the loss needs two copies of a part, which is ours to prevent. SeaweedFS names itself in the `Server` header of the reply that begins an upload.
There a part is now never hedged, and gets 30 s of silence. If the server may have got the whole of it and has neither taken nor throttled it, the upload is given up, and the file is written anew under another name.

**Cost.** On that server a slow part holds up its round, and an unanswered one costs its worker's step. We have not measured this on many machines. A proxy that replaced the header [undid this](seaweedfs-behind-a-proxy-loses-a-committed-file.md).

**Test.** `TestSeaweedFSIsNeverSentAPartThatItMayHaveAlready` in `store`. We read the header in the source of 4.53, and ran `gen`, two joins and `verify` on 4.18.
