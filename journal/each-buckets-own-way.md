# Asking each bucket in its own way

A job had one region and one identity for all buckets. A lab's reference tables are often in a public bucket of another region, or in one
whose readers pay. Two mocks showed the result: a refusal with a bare 301, and one with a bare 403. Nothing here has run on Amazon's S3.

## The region

| Option | Costs | |
|---|---|---|
| Ask every bucket for its region first | A serial request in every process, also where there is one region | Not built |
| Every process follows the 301 | Nothing at home. Otherwise a wasted request and a pause for each of 1,000 workers and each bucket | The fallback |
| The same, and the coordinator tells the workers what it has learned | 2 to 8 redirects a job, for two buckets, with 4 workers or with 16 | Chosen |

The region goes in through the SDK's endpoint resolver, which then also signs for it. So no call has to change its client, and presigned
deletes follow too. A redirect is a failed try like any other. A call follows three at most, so two servers that name each other end in a message.
A region must be one label of a host's name, and `Location` is never followed, so a reply cannot lead a request to a server of its choosing.

A coordinator that takes over lists no input. It knows the regions that the command knew, and its new workers find the others themselves.

## Credentials and payment

We did not try an unsigned request after a 403. It would hide a role that is wrong, and the credentials would have gone out already. Paying can never be a guess.
So both are flags, and a 403 names them. They belong to the process's `store.Client`, so whatever a program opens obeys them. They are no part of a job's identity.
A value such as `s3://open-data` is refused: it would match no bucket, and the bucket would be sent credentials.

The flags were not enough for Python, which looks for a Delta log before the command starts. It now goes by the same flags, variables and file. Neither pyarrow
nor deltalake is left to follow a redirect, so Python asks each bucket for its region once, unsigned. pyarrow 27 has no option for paying, so there deltalake looks for the log.
A `DeltaTable` or an Iceberg table that the caller has opened reads its own metadata with its own settings.

A standby has no such flags until it has read the log. So it cannot stand by for an output in somebody else's requester-pays bucket.

The template had room for two input buckets, and let its key be used only through S3 in the stack's region. It now has `MoreInputArns`, and allows S3 in any region. Only cfn-lint has judged that.

## What it costs

`lockstep join`, on versitygw behind the proxy of `test/stores/access_test.go`. The three were run in turn, three times, on 32 cores with a load of 130 to 280 from other work.
So the counts are sound, and the times show only that nothing is large.

| Rows, workers | Version | Seconds | Requests | Redirects |
|---|---|---|---|---|
| 60,000 x 9,000, 4 | Before | 0.85, 0.90, 1.01 | 160, 160, 160 | |
| | After, one bucket | 0.84, 0.93, 1.17 | 165, 165, 165 | |
| | After: one input unsigned, the other paid for, and that and the output in another region | 0.98, 1.09, 1.13 | 179, 179, 178 | 8, 8, 7 |
| 10 million x 1.5 million, 16 | Before | 5.10, 8.61, 8.68 | 659, 673, 672 | |
| | After, one bucket | 6.65, 9.03, 8.04 | 669, 685, 685 | |
| | After, three buckets | 7.91, 8.38, 8.00 | 691, 709, 692 | 8, 8, 2 |

Five of the new requests are the coordinator's [test of the store](stores-that-cannot-work.md). The large job's count varies by 14 from run to run, and we did not trace the rest.

## An independent review

It found nothing wrong. On a mock, a 301 with no region, a malformed one, the one just tried, or two that name each other was refused within 2 s, with advice.
A list of files in a public, a paid and an ordinary bucket was joined under `--launcher` and verified by workers, and a public one was read with no credentials or region.
