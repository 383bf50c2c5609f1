# A job that was refused for its links kept the location

**How it showed.** An independent review ran a join with `--overwrite --require-direct` behind symmetric NATs. After its status 2, the finished job's own command was refused. An empty location likewise refused every other command.

**Cause.** Links can be tried only once the claim and the log are written, and nothing took those back.

**Fix.** A command and `status` pass over a job whose report says that it was refused, if it saved no round and nobody has taken it over since. They find the job that had the location before, or a free location. The claim stays, since a late removal could take a later job's.

**Review.** An unfinished job that the refused one was told to overwrite [lost its saved rounds](refused-overwrite-displaces-a-job.md). A job that was refused between its claim and its log still kept the location, and any refused job kept the locations in its partitions and above it. The first now removes its `in-use` mark, and all are passed over in one place. A report that the store does not return is an error, and no longer taken for none. The tests are in `internal/location/refused_test.go`.

**Test.** `TestAJobThatIsRefusedForItsLinksDoesNotKeepTheLocation` in `internal/location`.

**Cost.** Two more reads for a command that finds a claim.
