# A glob over links is another job after a deployment

A command whose table is `{data,data2}/*.parquet`, where both are links to shared folders, is refused as another job after a deployment.

**Found by.** An independent test of recent fixes.

**How it showed.** Status 2 once `current` had moved, while `data/*.parquet` was reported. Release 08eb69c1 reports both.

**Cause.** The first fix for deployments followed the links in a path's text, and a wildcard hides them.

**Not fixed.** That fix is undone, so this is a case of [the open bug](new-release-behind-current-makes-another-job.md), whose entry has the tries and the test.
