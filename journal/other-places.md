# Containers and macOS

**Problem.** In Docker the first command that a new user typed was refused, and told them a flag. On a Mac no job could be submitted,
though its workers were to run on Lambda.

## Without namespaces

The lab tries to build its network, and if that fails the job starts it again with plain processes. Looking beforehand would
mean knowing every cause: seccomp, AppArmor, a limit of zero, a kernel without nftables. A failed try is one short-lived process.

A job that asks for NAT must not silently go without. That includes `--nat cone`, which is the default, so the flags' defaults are now
zero and the lab fills them in. The tests that start a lab directly never fall back.

The first version of the line gave the kernel's reason. With a limit of zero that is "no space left on device", so only the refusal has it now.

## From a Mac

The coordinator, the rendezvous and the relays used three things that only Linux has.

| Use | On other systems |
|---|---|
| `TCP_INFO` tells a dead worker from a frozen one | Every silent worker counts as frozen. Merely skipping the question would count them all as dead after 2.5 s, however loaded the job |
| The rendezvous probes a gateway | An ordinary connection that does not block |
| Services die with the submitter | Each watches its parent's pid |

macOS has `TCP_CONNECTION_INFO`, but we cannot run it, and it lacks the time of the last acknowledgement. These three use only POSIX, so a
test builds them for Linux, and submits, kills and resumes a job with that command. That tries our code, and not Apple's kernel.
