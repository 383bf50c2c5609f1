# The store in detail

This is how things stood at 835bd5d0, in more detail than the manual keeps. [store.md](../docs/store.md) says what is true now.

Package `store` puts a directory and an S3 bucket behind one interface; [`store/contract/contract.go`](../store/contract/contract.go) has the contract.

`make test` holds a directory and versitygw to it. `make stores` installs MinIO and LocalStack, and runs on them the same tests, `--overwrite`
and the reuse of a location; on MinIO also a join with late hedges, under KMS and the policies of [the template](../docs/lambda.md).
LocalStack is for tests only: it leaves an empty object if two requests complete one upload at once, as a hedge on a busy machine may.

## Slow requests

A round ends with its slowest request, and among a thousand workers' requests some always take seconds. So every request
to S3 is **hedged**: if it falls behind, a second try is sent beside it, and the first answer counts. A directory is not hedged.

| Question | Answer |
|---|---|
| What is measured? | A try's *lag*: the time that has passed, less what its bytes would take at a third of its share of the recent throughput. Waiting, stalling and crawling all add to it. A long transfer on a full link does not |
| When is it hedged? | At three times the upper quartile of the last 24 waits of its kind, and at least 100 ms, plus half the time that its bytes take at its share of the link. For a part of 52 MiB that is alone, that is half a second |
| What if the store is merely busy? | The threshold rises with it. A hedge also takes one of three tokens, or two to copy a large body. One comes back every 2 s, and for every ten answers |
| What does it cost? | A read's hedge asks only for what is missing, and takes over the same buffer. A write's hedge sends the body again, until its twin keeps pace and is ahead. A hedge closes the idle connections, which a NAT may have dropped too. It is first in line for another, and never exceeds the limit of the process's `store.Client` |
| What if nothing answers? | A try is cut off after 4 to 30 s of silence. After a failure there is a random pause of up to 50 ms, doubling to 1 s. After a minute [without progress](bugs/two-failures-a-minute-apart.md) the call fails, unless a job [waits the outage out](#outages). One whose tries have stalled four times within their bodies sends [no more hedges](bugs/hedges-starve-a-slow-link.md) |
| What if the store refuses (503)? | Reads and writes each have a **window** of requests that may await an answer. A refusal takes one off, and an answer adds a half. A closed window lets one probe through every 100 ms, and for a second no pause is longer. Once in 10 s, an answer that ends the refusals opens it as before, to 24 at most. A worker's windows start at two |
| What if the caller gives up? | It returns at once, and the connection is reset, so that nothing more is sent. An upload is aborted in the background, or else by the job's clean-up |

A worker has 16 to 32 connections, by its memory. A slow link or a full mesh of 1,000 leaves it as few as six. If the link's rate is known, Linux holds each one's
[bytes in flight](bytes-in-flight.md) to what the link carries in two round trips and 10 ms, or a few packets if that is more. More would overflow the link's queue, which costs the exchange its packets
and can [leave a download crawling](bugs/crawling-download-costs-a-healthy-worker.md).

A listing of over 3,000 keys is [cut into stretches](many-files.md#listing), which are followed side by side.

S3 may still carry out a try that has lost:

| The loser | What is done |
|---|---|
| Created the object first, so that its twin is refused | The object is read back. The same bytes mean success |
| Could undo a later write or removal of the same key | That later call waits for the loser's answer. Another process cannot know of it, so keys that two processes write are create-once, and `_SUCCESS` and the output's files are removed [behind a fence](../docs/location.md#removing-files) |
| Writes a checkpoint after the clean-up | It stays under `_lockstep/`, where nothing reads it |
| Began a second upload | It is aborted. If the process has ended, it stays, empty, until the clean-up or the next job there |
| Replaced a part, under a new ETag | Publishing takes the new ETag if the part's checksum is still the same. That needs `s3:ListMultipartUploadParts` |
| Writes a claim after the location was emptied | [It is void](../docs/location.md), or the next job passes over it |
| Is still completing an upload when its twin is answered | Publishing looks at the object, and waits for the loser before it reports a failure |

## Outages

A job's calls to S3 go on trying until its [`--round-timeout`](../docs/protocol.md#failures). Those of other commands get a minute. So do a job's before the store has
first answered the command, since a wrong endpoint looks the same, and those that find the store full (507). `store.WithPatience` sets the time, and a step's and a plan's context have it.

## What counts as an answer

Only a whole and final answer says anything about data. Whatever else comes is asked for again, until the call fails. It never reports an end, an absence or damage.

| The reply | Is |
|---|---|
| Is a 503, or does not come, until the call fails | `ErrUnavailable`. It fails a job, and never refuses one |
| Breaks off, or the connection is closed before it | `ErrSilent`, which wraps no `io.EOF`. Only the store's own word that an object is too short is `ErrShort` |
| A page of a listing that does not say whether more follows, or leads back to an earlier page | No answer |
| Has another range than was asked for | No answer |
| Says that the credentials have expired | Final, unless they can be renewed. Then they are, and the request is sent again |
| A 404 without S3's body or request id, a 200 to a read without an object's headers, a 2xx without them to a write, one without XML to the removal of several objects, or an HTML page to any request | A gateway's, and no answer. A 400, 403 or 404 to a `HEAD` never has a body, so a `GET` must confirm it |
| "Done" to a completion, while the object is absent | A completion that is still running. It is waited for, and on versitygw [begun again](bugs/slow-completion-lands-after-success.md) after 30 s |

## Getting the most from it

| For | Do | Because |
|---|---|---|
| Reading | Keep two large reads in flight, or up to five on a link that has a burst or is faster than 625 Mbit/s. Fetch neighbouring ranges as one: `ReadParts` gives each as it arrives | One connection carries about 80 MB/s. More at once overrun a slow link's queue. A prefix takes 5,500 reads a second: five for each of 1,000 workers |
| Writing a file | Write steadily to one `Upload`, and call `Finish` at once after the last byte | `Stage` does not wait for S3, and parts go up while you write. `Finish` waits for what is still queued and for one request |
| Writing something small | `Put`, up to two parts | It is one request. A larger object takes four requests in a row. A staged file takes two, and publishing it two more, before it is [rechecked](#damage) |

A part is what the link carries in 0.7 s, from 5 to 52 MiB, and 16 MiB if the rate is not known. It is at most a third of the
[memory for uploads](../docs/protocol.md#memory). `Flush` sends a part that is a third full. A file can have 10,000 parts. [The journal](large-requests.md) has the measurements.

## Damage

Checkpoints and log entries carry a hash that is checked whenever they are read, on every store. An output file is **rechecked**
when it is published: in a directory before it appears, and on an S3 server afterwards, before `_SUCCESS`. What is noticed is
[computed again](../docs/protocol.md#rollback).

| `--recheck` | Rechecks |
|---|---|
| `auto`, the default | On every store but Amazon's S3, which is documented to check and repair what it holds, and the model of it under `--cloud aws`. We have not tested Amazon's |
| `always` | On every store |
| `never` | Nothing. Sizes are still compared, and on S3 the checksums that were taken as the parts arrived |

It is `Recheck` in a `lockstep.Job`, and `recheck=` in Python. It may be changed when a job is resumed.

| Who reads the file | When |
|---|---|
| The S3 server | First. It copies spans of 96 MiB into an upload at `_lockstep/scratch`, which is then aborted, and must answer with the MD5 that the writer took. No span is a part or the whole file, so it cannot have that sum on record |
| Workers, which are started again for it | In a directory. On S3, if the server gives another sum or none, as under KMS, or the job may not abort uploads, or the file was written without a recheck |
| The coordinator | In the workers' place, for an output of up to 64 MiB, a file of up to 256 KiB, and a directory if all workers run on its machine. Also if three workers in turn have failed or not come, and at once when that has happened for every rank |

[The journal](recheck.md) has the costs. The report counts the workers that read, but `--max-cost` does not stop them. This is what a recheck finds:

| What happens to a staged file | A directory | versitygw | SeaweedFS |
|---|---|---|---|
| A bit changes on the way to the store | Noticed | Refused by its CRC-32, and sent again | The same |
| It is gone | Noticed | Noticed | Noticed |
| It loses its end | Noticed | Noticed before the file appears | Noticed if the store shows the shorter size; the file has appeared by then |
| A part is overwritten with other bytes | Noticed | Noticed | The right part is kept and used |
| A bit changes on the store's disk | Noticed | Noticed by the recheck; the file has appeared by then | The store refuses to return the damaged part, so after some minutes it is [made again, or fails the job by name](bugs/file-that-the-store-cannot-return.md) |
| The store answers its completion with 500, but not another's | | After a minute it is aborted, and counts as damaged | Not tried |

MinIO breaks off its reply at a damaged part, as a faulty link might. So it is asked to copy that range, and if it says that it cannot read it, the file is made again. That takes three or four minutes. A file that a store fails on without saying why is tried by three workers and the coordinator, and fails the job by name after eight. A damaged checkpoint takes a worker two. A claim, a log entry or a `_SUCCESS` [counts as damaged](bugs/record-that-minio-cannot-return.md) if for a minute MinIO calls it unreadable and yet returns its headers. Every read of it takes that minute.
Against damage that comes later, give versitygw
a file system with checksums, or run `lockstep verify`, which reads every output file and compares its hash with
the one in `_SUCCESS`. Every Parquet page that the join writes also has a CRC, which a reader may check.

## The packages

`store` was one package of 40 files, in which a bucket, a directory and the retries could all reach each other's fields. It is now the public names, over `contract` (the interface), `internal/request` (limits, retries, hedges), `internal/backend` (uploads in parts, rechecks) and the two back ends.

The interface could not stay in `store` itself: the back ends need its types, and `store.Open` needs the back ends. Having them register themselves would break every program that calls `Open` with no further import. So `store` has aliases of `contract`'s types. The cost is about 300 lines that only pass calls on.
