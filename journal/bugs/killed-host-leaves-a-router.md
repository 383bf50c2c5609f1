# A lab host that was killed left its machine forwarding packets

**How it showed.** An independent review compared a machine's devices, routes and settings before and after a lab host. After SIGKILL, forwarding
stayed on for the machine's device, and the rules that had confined it to the lab were gone.

**Cause.** The lab needed that setting to get packets from other machines. The host's child, the supervisor, restored it, and the kernel killed it together with the host.

**Fix.** The setting is not touched. A rule sends the lab a copy of each packet for its ports, and drops the original. The kernel removes that rule with the process, however it ends.

**Test.** `TestAHostThatIsKilledLeavesItsMachineNoRouter` in internal/lab. `TestALabSpansMachines` runs on machines that do not forward.

**Cost.** A lab host's kernel needs `CONFIG_NFT_DUP_IPV4`. Packets for the lab pass the machine's output rules, not its forwarding rules. This was tried between
namespaces only. Forwarding also turned a network card's LRO off: if an old driver's merged packets are dropped, turn it off by hand.

**Tries that failed.** Giving the supervisor SIGTERM at the host's death, so that it could restore the setting. SIGKILL or SIGINT to the supervisor itself still left it on, and so did a death while the lab started.
