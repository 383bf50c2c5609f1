# `+link-local` gateways started no worker without root, so `make test` failed for an ordinary user

**How it showed.** An independent review ran the README's two commands on a fresh clone as `nobody`. `make demo` passed. In `make test`, and in any job
with such gateways, each worker ended with "setting netfilter rules: operation not permitted". `--cloud aws` with shared gateways uses them too.

**Cause.** Such a worker's address is swapped by a rule that rewrites packets, which newer kernels refuse in a user namespace. CI runs as root.

**Fix.** Where that rule is refused, the worker's namespace gets an ordinary source NAT, like those of the gateways, which keeps the ports.

**Test.** `TestAnOrdinaryUserCanJoin` in test/endtoend has a second join, behind such gateways.

**Cost.** None for root. An ordinary user's lab tracks each of those workers' connections twice.
