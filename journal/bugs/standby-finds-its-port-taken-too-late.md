# A standby finds its port taken too late

A standby whose port was taken exited at the moment that it was needed.

**Who found it.** An independent tester of the core, on real processes.

**How it showed.** It ended with status 2, and left the job unfinished.

**Cause.** It binds its port at the takeover, and tried once.

**Fix.** It says so, stands by again, and takes over once the port is free.

**Options not taken.** To bind at the start would refuse the standbys of two nights that overlap, of which usually neither needs the port.

**Cost.** None.

**Tests.** `TestAStandbyWaitsForItsPort`.
