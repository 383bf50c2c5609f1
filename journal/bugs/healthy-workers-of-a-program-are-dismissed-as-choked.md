# Healthy workers of a program were dismissed as choked

An elastic Go program lost the work of three sound workers that shared a gateway and had the last chores of a round.

**Found by** an independent review of [the rule for choked machines](../choked-machines.md).

**How it showed.** On 18 workers behind 6 gateways, all read a large object in round 1. In round 2, three workers of one gateway read small objects for 15 s, and the others had nothing to do. No link was slow.
After 9 s the three were evicted, and round 3 did their chores again. The job took 34 s, against 21 with two such chores that were not judged.

**Cause.** Many small requests move few bytes, and the idle gateways kept the rates of round 1. So the gateway looked choked, and the round waited for nobody else.
The dismissal was made for workers whose dealer has already given their work away, and who are only slow to say that they have stopped. In a round with no dealer, the others finish without that work.

**Fix.** Only a program that has a `Deal` has its choked workers dismissed. In any other they count as missing, which is a hint, and are waited for.

We first asked for a dealer in the round itself, but a join's rounds of samples would then wait for a choked machine.

**Left.** Sound workers can still be called choked in this way. That costs a program without a dealer nothing, unless it heeds the hint.

**Test.** `TestChokedWorkersAreWaitedFor` in `internal/coordinator/machine`, in its case without a dealer.
