# A job failed because another process took a port that it had set aside

**How it showed.** Of about 250 jobs on lab hosts, run ten at a time on a busy machine, one failed at once: its coordinator found its port in use. The command blamed the executable. Who found it was not recorded.

**Cause.** `Local.Address` asks the kernel for a free port and closes it. Until the service listens, the kernel may offer it to any other process.

**Fix.** On Linux the command keeps a socket bound to each port, without listening. The kernel then offers the port to nobody, and the service can still listen on it. That also covers the later coordinators' ports, and a service that is started again. On macOS the ports are not held.

**Test.** `TestAPortIsKeptForItsServiceUntilThatListens` in `internal/platform/submit`.

**Cost.** A descriptor for each port, which is eight by default.
