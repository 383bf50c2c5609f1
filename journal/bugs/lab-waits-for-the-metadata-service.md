# With `AWS_DEFAULTS_MODE=auto`, the lab waited for an instance's metadata service

**How it showed.** With that setting and a metadata service that did not answer, a join of two local files, which takes 0.4 s, had not ended after 25 s. Who found it was not recorded.

**Cause.** To find the S3 server, the lab loads the AWS settings for each service that it starts. In that mode, loading them asks the metadata service for the region.

**Fix.** `store.Server` fixes the mode and looks for no credentials, so it sends no request.

**Test.** `TestFindingTheServerAsksNoMetadataService` in `store`.

**Cost.** None.
