# Naming a store that cannot work

Three stores differ from S3 where we rely on it. We could run none of them. The words of their errors are from other projects' public bug reports,
and the tests use mocks that say the same. For Ceph we have only a report that it once behaved so.

| Store | Why it cannot hold an output | Before | Now |
|---|---|---|---|
| S3 Express | It lists only prefixes that end in a slash. A job lists the uploads of `_SUCCESS` to fence earlier jobs | A failure with a bare 400 | Refused by its bucket's suffix, or by that answer to a listing which the job makes anyway |
| Cloudflare R2 | All parts but the last must be equal. `Flush` cuts a part early to keep the link busy | `InvalidPart` at the very end, which publishing takes for damage and computes again | Refused by its host's name. `doctor` tries unequal parts on any server. At publishing the answer is named, and is no damage |
| Ceph | It ignored `If-None-Match` on completing an upload, by which no `_SUCCESS` replaces another | Not noticed | The first check tries it |

## What every job can afford

| Test | Takes, on loopback | Who makes it |
|---|---|---|
| The name | No request | Every job |
| An upload of six bytes over the key that was tested for create-once | Four requests, and a listing when the job tidies. 10 to 13 ms with the older test | Every job, except on Amazon's S3, which documents the condition |
| Three unequal parts | 10 MiB, since a part has at least 5. 64 to 93 ms, and by arithmetic 4 s from a machine with 20 Mbit/s | `doctor` |

The small upload begins beside the first create-once write, and its part and completion go beside the second write and its read. So the check is three requests deep, as before.
Nobody waits for the abort. A job that may not abort completes the upload instead, and one that dies leaves it to the next tidying.

The verdict goes by the object, since versitygw can say "done" to an upload that has not landed. A store that fails or stalls for 5 s in this test is not blamed: that would
make a refusal of an outage. versitygw and SeaweedFS pass. MinIO and LocalStack were not run again, but the conformance tests ask the same of them.

So a server that wants equal parts, and is not known by name, is found by `doctor` or else only when a large output is published.

We could have had `Flush` do nothing on R2, and listed the folder above on S3 Express. But we cannot test what else differs there, such as checksums of whole objects,
and a store that half works is worse than one that is refused.

Three tests acted on a job's first part or completion, taking it for a file's. They now pass over the key of this test.
