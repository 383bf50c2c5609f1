# A completion that sent white space was given up, and landed under `_SUCCESS`

A slow completion was cut off and its file made again, and the first then landed too: 75,000 rows for 50,000, with status 0.

**Found by** an independent test against S3's API reference, which says that a completion can take minutes and meanwhile sends 200 and white space. A review of the design added the takeover, which a later test showed on real processes.

**Cause.** The reply's bytes did not count as life, so the try was cut off after 10 s and forgotten. Its hedge had been told `NoSuchUpload`, and that was believed. A new coordinator knew of no earlier try at all. The SDK also takes a 200 that ends in white space for a success.

**Fix.** "No such upload" is believed only if no completion can be under way (`store/internal/s3store/underway.go`). `Publish` and `Discard` share the rule.

| Sign | Then |
|---|---|
| White space in the reply | The try gets no hedge, and only 30 s of silence end it |
| A try of this process ended without the store's answer | The upload is not gone for five minutes |
| An earlier coordinator or job may have been publishing | The upload is not gone while the store lists it. After six minutes the job fails, and can be resumed |
| The same for a commit that was taken over, on any server but MinIO, versitygw and LocalStack | It is not gone for five minutes, since no server says whether it lists such an upload |

**A first fix** waited so only on Amazon's own endpoint. An independent test of it hid the upload from another server's listing, and had its rows twice again.

**Not chosen.**

| | |
|---|---|
| No hedge once the 200 has come | Amazon may send that at once to every completion, and the slowest of thousands would then set every job's time |
| An empty object under the key, on which the late completion's condition fails | It would have to stay among the output's files |
| To make the file again under the same name | A round that is run again makes other files |
| The listing before every verdict | A first coordinator whose tries were all answered needs none |

**What it rests on.** A completion that shows no sign for over five minutes, and is in no listing, can still land. Amazon states no bound.

**Cost.** No request in a run without faults. On such a server, a resumed commit whose uploads have really gone waits five minutes before it makes them again.

**Tests.** `TestACompletionThatSendsWhiteSpaceIsNeitherHedgedNorCutOff`, `TestAnUploadIsNotGoneWhileATryThatWasGivenUpMayComplete` and `TestAnotherProcesssCompletionIsWaitedFor` in `store/internal/s3store`.
