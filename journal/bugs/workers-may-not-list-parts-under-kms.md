# Workers may not list parts under KMS

Under the template's policies and KMS, a late hedge of a spilled part cost a worker, and many of them failed the job with 403.

**How it showed.** An independent test found it, with a proxy that gives a part a new ETag each time that it is stored.

**Cause.** Completing such an upload takes a listing of its parts. Only the submitter had that right, but workers complete their own large checkpoints and spills.

**Fix.** The workers' role has `s3:ListMultipartUploadParts` under `_lockstep/`. A stack that exists must be updated.

**Test.** `TestTheTemplateLetsWorkersListThePartsOfTheirUploads`. The test of what workers may not do now counts this action among those allowed.

**Cost.** None. Workers could already read those objects.
