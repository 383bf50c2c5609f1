# A shutdown of the submitter stops its standby

SIGTERM to the submitting command stops the job for its standbys too, which no document said.

**Who found it.** An independent tester of the core, on real processes.

**How it showed.** The command and its coordinator got SIGTERM, as in an orderly shutdown. The standby ended, and the job was left to be resumed.

**Cause.** The command treats SIGTERM as Ctrl-C.

**Fix.** The behaviour is kept, and the manual now gives it. SIGTERM is also how `timeout` and schedulers cancel a job, and the command cannot tell that from a shutdown. A cancelled job that goes on to spend money and replace an output is worse than a stopped one, which loses no saved round.

**Tests.** None was added.
