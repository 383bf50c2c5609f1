# The template let a worker overwrite an earlier output

A worker of the stack could replace a committed file of any earlier job below the output prefix.

**How it showed.** An independent review gave workers the template's policy on MinIO. A step put an object under the name of last night's file, and was allowed to.

**Cause.** Workers and the submitter shared one statement, which allowed `s3:PutObject` on the whole prefix.

**Fix.** Workers write freely only to checkpoints and the recheck's scratch key. Elsewhere they may send the parts of an upload, and create an object with `If-None-Match`. The unconditional right has moved to the submitter's policy.

**Not shown.** MinIO rejects these conditions, and nothing has run on AWS. So the tests evaluate the policy themselves, by our reading of AWS's condition keys. A worker can still add a file to an earlier output, and harm an unfinished job's uploads and checkpoints, which are then made again. Credentials for each job would stop that too, and were not built.

**Cost.** A program that writes objects of its own below the prefix must use `Create` or `Stage`, and not `Put`.

**Test.** `TestTheTemplateLetsNoWorkerReplaceAnEarlierOutput` in `test/lambda`. `TestTheTemplateAllowsEveryWriteOfAJoinsWorkers` there holds real workers' requests against the policy.
