# Recheck without reading back

A file that is damaged on the store's own disk must never be committed. To keep that promise the coordinator read the
whole output back: 17 s of the slice's 32, and 400 GB through one machine at full size. Two inventories took 1.7 s more.
Now the store sums the file where it lies. Where it cannot, workers read it. `--recheck never` leaves both out.

## Who reads

A staged upload cannot be read or copied, and damage may come at any time until it is published. So the check follows the completion, as before.

| Option | Figures | Verdict |
|---|---|---|
| The coordinator reads | 17.1 s, and 92 requests a file | Kept for an output of up to 64 MiB, where no worker could start in time |
| Complete with a checksum | Free | Neither versitygw nor MinIO looks at its disk for that |
| Copy the whole object under CRC-32C | 1.1 s in a prototype, before the model charged a copy for its bytes. At 80 MB/s it is 4.8 s | versitygw returns its recorded sum if the algorithm is the object's own, so the scheme hangs on one server's habit. MinIO refuses to copy into an upload that has any checksum |
| Take a copy that succeeds for proof, as MinIO checks what it reads | Not built | It needs the server's name, and MinIO's checksums lie inside a part's file, so they say nothing of one part written over another |
| Compare the ETag of each part's copy with the part's | Eight writes a file, which is 2.3 s of the slice's share | A server that copies by reference could echo it |
| **Compare the ETags of copies of spans that are no part** | Four writes a file, and an MD5 in the writer | Chosen |

The writer takes the MD5 of the first byte, and of each 96 MiB after it. It never tells the store, and no such span is a part or the whole
object. So a server can give the right sum only by reading, and nothing need be known about it. A wrong sum or a refusal proves nothing, and the file is
then read. That is what happens under KMS, where an ETag is no MD5. The first byte is read, since a prefix takes more reads than writes.
Tests flip a bit, and write one part over another, on the disks of versitygw and MinIO, and run against a mock that echoes the sums it has.

The MD5 costs about 0.6 CPU-seconds for a worker's 380 MB (an estimate), beside the sending. It is not taken without a recheck.

A span is a compromise. The model copies 80 MB/s a request, and the slice has 56 writes a second, of which publishing takes 26. By arithmetic, 64 MiB
would add about 2.3 s, 96 MiB 1.8 and 128 MiB 2.2. So under this model no size reaches the 1.5 s that we aimed for, and the model's stalls, one in 12 GB, come on top.
A copy that names no range is free in the model, and would have met the aim only there.

Three runs of the slice each way, on an overloaded machine, so only a rough guide. Publishing took 2.0 to 2.2 s without the recheck. With it, it took 4.0 s
in the run without a stall, and 7.0 and 11.0 s in those with three and four. A stalled copy is hedged only after about 4 s, three times the usual, so a lower
threshold for copies is the next thing to try. A worker's share was 34 to 36 requests without the recheck, with the polls of jobs that took 25 to 33 s, and 40 to 41 with it.

On a fake clock, 1,000 files of 400 MB take 5,002 writes, 2,000 reads and 12.6 s at S3's rate for a copy, bound by the coordinator's 512 connections.
The store gets 64 copies at once, and one more for each that takes under 4 s. A server that copies 1 GB/s in all was given 107 at most, and four copies were repeated.

What went wrong at first:

- A file's short last span taught the hedging that a copy takes 0.3 s, so whole spans were hedged. They are now measured apart.
- The cancelled twins went on in versitygw, and the abort failed with 500. It would also have kept a part that came after the abort. The abort now waits up to 2 s for them.
- Each copy had its own part, and the first abort of 2 GB took 0.5 s. All now go to part 1, so the store keeps only the last.
- One scratch upload for each file would be two more writes a file. All share one, under a key that is known, since MinIO lists by nothing else. A job that may not abort uploads begins none.

## The workers that read

Workers are dismissed at the commit, and a resumed job may have none. Keeping them would bill every job for its publishing, and give the state machine another phase
with deaths and takeovers of its own. A round of reading would come after the entry that commits, which the log does not allow. So a **reader** is a worker that is
started on demand, with a ticket for no rank. It is sent a key, a size and a hash, and answers with one word. It writes no object, so it needs no fence, and a
coordinator that takes over simply asks again. On a function platform it should get the warm process of a worker that has just ended.

The coordinator still reads in three cases:

- The output is small, or the file has 256 KiB at most.
- The output is a directory and all workers run on the coordinator's machine. They would use the same disk and cores, and have to start first. On lab hosts, readers do read a directory.
- Three readers in a row have failed, or none has come. A job that is committed should take longer, and not fail, if its quota has been taken meanwhile.

## The inventory, and other requests in a row

The inventory could not be dropped. It is all that tells a later job of uploads that MinIO does not list, or that versitygw is completing, whatever `--recheck` says.
It names the uploads' parts, so it cannot be written before the last worker has finished. It is now taken once, for the files and `_SUCCESS` together. Its copies are staged side by
side, and it is removed by the ids that its writer has, beside the last look at the claim. A coordinator that has taken over still takes two.

The sweep before the claim had come to follow the plan, so that a refused job destroys nothing. It now looks beside the plan, and waits for that only if it has something to destroy.

A twentieth of the slice with `--recheck never`, in turns on a busy machine. Medians and ranges:

| | b816a44, 5 runs | Before, 3 runs | Now, 8 runs |
|---|---|---|---|
| Publishing, seconds | 0.48 (0.42 to 0.56) | 2.01 (1.91 to 2.39) | 0.93 (0.86 to 1.31) |
| Until the first round opens | 1.01 (0.99 to 1.23) | 1.32 | 1.18 (0.94 to 1.48) |

So publishing on versitygw is still 0.45 s slower than at b816a44: seven requests in a row take the inventory, and two remove it. Amazon's S3 needs neither.
What could still go is the marker, which could be staged while the last round runs, at the price of an upload that every failed job must clear away.
In the test of a job's requests, the coordinator's fell from 182 to 102.

## An independent review

It ran about 60 joins, mostly of 170 MB, damaged a file on the store's disk or disturbed the recheck in most, and verified the output. No damaged file was committed.
The damage was a bit in the first byte, the second, the last and on each side of a span's edge, a lost end, swapped pieces and a lost file or part, spread over
versitygw, MinIO with and without KMS, and a directory with and without readers. The coordinator was killed and frozen, and so were readers. The command was
killed and interrupted, and resumed with another `--recheck`. Whoever took over still had the sums, and no scratch upload outlived a job that finished.

It found one fault twice: every file learnt by itself that waiting was of no use. The tests had had five files, and a partitioned output has thousands.

| What fails | Before | Now |
|---|---|---|
| No reader comes: 1,000 files on 3 ranks, on a fake clock | Over 2 hours, at 30 s a file for each rank | Under a minute |
| Frozen readers fill a quota of 2: 48 files | Stopped after 5 minutes | 41 s |
| Copies get no answer: 640 spans, on a fake clock | 10 minutes, at one for 64 spans | One minute |

The coordinator now stops asking for readers after three failures for each rank with no finding between. To stop after one file's three would have let one bad host
send it the whole output. A copy that is unanswered for a minute ends the copying, as a wrong sum does. A refusal does not, since it costs no time.

One thing is slower and was left. On MinIO behind a proxy that refuses copies, nothing says why a damaged file cannot be read. Three readers and the coordinator
each try for two minutes, and the job fails by the file's name after 484 s.

`make stores` failed once on LocalStack, under a load of 200, with an object that could not be read after its completion. Its log had the line that two completions
at once give, also at 767092a9. So we take it for that known fault, set off by a hedge, but have no record of the requests.
