# The coordinator's own time at the start and the end

We traced every request of a coordinator under the model of AWS, on one busy machine: in real joins, and with 1,000 stand-ins for
workers that each staged a file and saved a checkpoint. A request in a row with others costs about 45 ms.

| Step | Requests in a row | Seconds at 1,000 ranks | What we did |
|---|--:|--:|---|
| Look at the location, then launch | 2 | 0.1 | Kept: a finished job must launch nobody |
| List the inputs, and again for the plan | 5 + 5 for 4,096 files | 0.3 + 0.35 | **Once.** The first footer is read after 0.34 s, not 0.70 (medians of three) |
| Claim, sweep, first log entry of 2.5 MB | 4 | 0.25, of it 0.03 CPU | Kept. A refused job must write nothing, and rule 2 orders the rest. Cold starts hide it if planning takes under 1.5 s |
| Welcome the workers | | 0.2 if all are waiting; 1 ms of CPU each, mostly TLS | Kept |
| Log the commit, 1.3 MB | 1 | 0.07, of it 0.02 CPU | Kept |
| Read the claim, publish the files | 1 + 2 for each 512 files | 0.75 | Kept. 1,024 at once were no faster on our server |
| Read the claim and the log, publish `_SUCCESS`, read the claim | 4 | 0.15 | Kept |
| Delete the checkpoints, store the report | 1, or 4 if checkpoints are left | 0.17 | **0.07**, by deleting 100 keys a request, not 1,000 (medians of seven) |

From the last checkpoint to the end, that is 1.02 s where it was 1.13.

**Listing once** also makes the list in the log exactly what was planned. `Program.Inputs` hands its listing to the first plan.

**Polling** was three requests a second. The claim is now read every 5 s. The log is still read every second, since a coordinator that was replaced
must let its workers go before its successor launches others, after 3 s. A job of 10 s makes 14 such requests, not 30.

## What lost

- **Waiting for the deletion that runs beside `_SUCCESS`**, so that tidying finds nothing: 1.17 s against 1.12. **Deleting our own
  checkpoints without reading the claim:** 1.16 against 1.14. One request for 1,000 keys took 0.1 to 0.2 s, and that was the cost.
- **Reading the claim for `_SUCCESS` while the files are published** would keep the rules and save one request's time. But it would stretch the moment in which
  an emptied location can get a `_SUCCESS` from one request to all of publishing. Not built.
- **Not looking at each published file.** That look is how a damaged file, or a store that answers "done" too early, is noticed. Not built then; [see below](#no-look-at-each-file-on-amazons-s3).

## Footers, and the first download

Planning 5,000 files took 3.5 s on 64 test machines. We had blamed the store's one machine for metadata. But each footer was fetched as the last 64 KiB of its file,
which is 320 MB through one machine's network. A table's files are alike, so each read now asks for a little more than the largest footer so far.

| 5,000 files | Until the round opens |
|---|--:|
| 17 machines, 64 KiB each: from the job's time, 16.5 s against 14.9 | About 3.6 s |
| 17 machines, 11 KiB each | 2.0 s |
| 64 machines, 11 KiB each, four runs | 3.2 to 3.9 s |

So on 64 machines it gained little: the store answers 2,300 to 3,000 of these reads a second there, and answered 2,000 of the larger. A footer of over 64 KiB now takes one request too.

**Footers read by the workers** would end that wait, and is not built. Shares, checkpoints, file names and the final check are all in rows of the table, which only the footers give.
And the union of the schemas would be known only after the job had begun to write. It needs a second way to plan, for the tables whose files are not alike.

A worker also waited 0.5 s for the rendezvous before its first download, since 1,000 register at once. Now only its first collective waits.

## No look at each file on Amazon's S3

After completing a file we read its size and its mark with a HEAD. On Amazon's S3 that is now left out where the listing before `_SUCCESS` shows as much.

| What the HEAD catches | What catches it without |
|---|---|
| The file is missing, or has another size | The listing, which asks for the same rollback |
| Another object of the same size has the key | The completion's `If-None-Match`, if this is its first try |
| A repeated completion is answered "done", although its twin is still at work or the object has been replaced | Nothing, so the HEAD stays: after a hedge or a retry, when the same coordinator publishes again, and for every later coordinator |
| Damage, before the earlier output is removed | Nothing, so it stays with `--overwrite` |

It also stays on other stores, with `--recheck always`, and for `_SUCCESS` and the workers' own objects.

That saves one read for each file. On [the model](the-model.md), on busy cores, publishing took a median of 0.46 s in five runs (0.39 to 0.55), and 0.53 in ten with the HEADs (0.42 to 0.66).
A prototype on 1,000 workers took 0.6 s for 0.77. None of this has run on Amazon's S3 itself.
