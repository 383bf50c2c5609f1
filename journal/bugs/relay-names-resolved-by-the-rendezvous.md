# Workers were given relay addresses that only the rendezvous could reach

**How it showed.** An independent review noted that on EC2 a machine's public name stands for its private address inside its network.

**Cause.** The names in `--relays`, and one in `--advertise`, were resolved on the rendezvous's machine.

**Fix.** The greeting has the names too. A worker resolves them, and takes the rendezvous's address only if it cannot. This was not tried on EC2.

**Test.** `TestAWorkerResolvesARelaysNameForItself` in internal/net/rendezvous.

**Cost.** An optional field in the greeting, and a lookup for each named relay at each connection, of 3 s at most in all.

**Review.** Each worker took the first address of a name, and a name server may rotate them, so two workers could wait at different relays and never meet. A worker now takes the rendezvous's address if the name has it, and otherwise the lowest: `TestWorkersChooseTheSameRelayOfANameWithSeveralAddresses`. This was found by reading, and not tried with a name server.
