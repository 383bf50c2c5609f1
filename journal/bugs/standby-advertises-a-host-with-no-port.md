# A standby advertises a host with no port

A standby with `LOCKSTEP_ADVERTISE=HOST` and no `--listen` took over at an address that no worker could dial.

**Who found it.** An independent tester of the core, on real processes.

**How it showed.** The job stood still after the takeover. The release before ignored the variable, and finished.

**Cause.** The fix that had standbys read the variable added the port of `--listen`, before there was a listener.

**Fix.** The host gets the listener's real port.

**Cost.** None.

**Tests.** `TestAnAdvertisedHostGetsTheListenersPort`.
