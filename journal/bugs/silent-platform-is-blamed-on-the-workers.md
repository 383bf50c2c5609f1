# A job whose platform could not be reached said to check the workers' route to the coordinator

**How it showed.** With `--hosts` naming a port on which nothing listened, three runs of three failed with "check that workers can reach", followed by the coordinators' addresses. Who found it was not recorded.

**Cause.** A launch is tried for a minute, and the job waits a minute for its first worker. The second ran out just before the first had returned its error.

**Fix.** If no launch has been accepted and no worker has come, the reason says so and names the platform.

**Test.** `TestAPlatformThatAcceptsNoLaunchIsBlamedAndNotTheWorkers` in `internal/coordinator`.

**Cost.** None.
