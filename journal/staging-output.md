# Staging output so that no worker can make a file appear

**Problem.** A frozen worker can wake at any time, also after the job has been committed and cleaned up.
`OUT/*.parquet` must be the result for good, so a worker must be unable to put a file there, and the
coordinator's publishing must be safe to repeat, since it too can die or freeze half-way.

## On a directory

An upload goes to `_lockstep/staged/<random>`. `Publish` reads it again, checks the hash, and gives it its name.

- *Rename* was the plan. It replaces whatever has the name, so we link and then unlink. `Create` uses a link for the same reason.
- Reading everything again looked costly and is not while the file is in the page cache: 0.23 CPU-s per GB, against
  1.8 for writing and syncing it (`bench/storeprobe`, 4 files of 384 MiB, one run on a shared machine).
- An upload holds no descriptor between parts. If it did, more open uploads than the limit on descriptors would
  deadlock. It also reopens its file without `O_CREAT`, so a worker that wakes after `Discard` gets an error.
- Syncing only the directories that a process made itself is not enough. Of a thousand workers one makes
  `_lockstep/state`, and the others find it there before that one has synced it. Every write syncs each directory up to the root.

## On S3

| Option | Bytes moved at commit | Taken |
|---|---|---|
| Put under a staging name, `CopyObject` at commit | All of the output, inside the store | No; not built |
| An unfinished multipart upload under the final name, completed at commit | None | Yes |

Completing 16 uploads of 64 MiB on SeaweedFS took 0.01 to 0.13 s, where writing them took 4 to 9 s.
The copy was to be a fallback for stores that lose unfinished uploads. We cut the power of all four machines of a
syncing SeaweedFS with four uploads unfinished; all four could be completed afterwards, with the right bytes. So
there is no fallback. If a store does lose one, `Publish` fails and says so.

The answer to `CompleteMultipartUpload` cannot be taken at its word. After a lost reply the second try may get "no such
upload", or 412 from its own object. So each upload carries a random mark in its metadata, and `Publish` succeeds
only if a `HEAD` finds that mark and the right size. That is one more request a file. `If-None-Match: *` on the
completion keeps a second upload of the same key from replacing the first.

versitygw copies the parts when it completes an upload (2 to 6 GB/s here), so on it the commit is not free.

`test/conformance` holds both stores to these claims, S3 also with a quarter of its requests refused or their replies lost.

## What S3 does not check

An independent review flipped a byte of a staged part on versitygw's disk, and the job committed it. Our documents said that
the hash would catch that, which was true only of a directory. We then damaged parts in every way that we could think of, on
both servers; [docs/store.md](../docs/store.md#damage) has the results.

| Option | Result |
|---|---|
| Send the whole file's CRC-32 with the completion | Useless. Both servers compare it with the parts' *recorded* checksums, not with their bytes, and accepted the flipped byte |
| Ask for a full-object checksum instead of a composite one | Taken. It costs us nothing, since the store joins the parts' CRCs, and AWS's SDKs check it on a whole download. The composite one they skip |
| Send the size with the completion | Taken. A part that had lost its end used to be noticed only after the file had appeared. SeaweedFS ignores it |
| Read every file back, or have the store copy it to get a fresh checksum | Not built at first, and [built later](bugs/bit-flipped-in-a-staged-part.md). It is the only way to catch the flip on versitygw, but it moves the whole output again between the commit and `_SUCCESS`, and a byte that flips a second later is missed all the same. `lockstep verify` does it for whoever wants it |
