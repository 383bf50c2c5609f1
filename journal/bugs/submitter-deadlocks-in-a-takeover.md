# The command hung for good, deaf to Ctrl-C, if many events came while it started a coordinator

**How it showed.** An independent review woke a frozen coordinator just as the command set out to start another. The log then stood still, whatever
`--round-timeout` said.

**Cause.** The loop that reads the coordinators' events waited for the lab to start a process. The lab's answer was behind more events than the queue holds.

**Fix.** That loop never waits for the site. Processes are started and signalled beside it, and a failure to start comes back like any other notice.

**Test.** `TestEventsAreReadWhileTheSiteStartsACoordinator`.

**Cost.** None.
