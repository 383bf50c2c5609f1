# Behind `--nat-timeout 1s`, healthy workers were replaced as cut off until the job failed.

**How it showed.** In an independent review, rounds that need 2.5 s took 15 s and more. With `2s` the same job finished in 11 s.

**Cause.** The kernel's keep-alives come a whole number of seconds apart, and so did the heartbeats of the rendezvous and the relays. None could hold a mapping that is dropped after one second.
So a worker lost its idle links, and with them both of its means to mend them.

**Fix.** The rendezvous and the relays send their heartbeats twice a second. And a worker whose links die although the kernel's keep-alives are as frequent as they can be pings its idle links itself, three times a second.
In eight runs of the review's job, the first round took 6 to 9 s, and all but one of the others under 3 s. No worker was replaced.

**Test.** `TestAnIdleMeshWorksBehindATimeoutOfOneSecond` in `test/links`, and `TestAWorkerPingsOnlyIfLinksDieAtTheShortestKeepAliveInterval` in `heal`.
`TestEvenALateHeartbeatHoldsAMappingOfOneSecond` in `rendezvous` holds the heartbeats' interval, as a test in `relay` does.

**Cost.** One more small message a second to each worker from the rendezvous, and from each relay that it is connected to. Behind such a gateway, a job pays some seconds after its first pause.
A worker with up to 16 links also begins to ping if some fall silent for another reason.

**Tries that failed.** At first the lab refused the setting. That also refused the jobs that were never idle for a second, which had been exact, and did nothing for a real gateway.
With the heartbeats alone, idle links were lost in every pause. Rounds took 6 to 14 s, and now and then one passed the review's limit of 15.

**Review.** The kernel sends no keep-alives while a ping is unacknowledged, and the monitor ignored such a link. So an idle link that died was found only when it was next needed, or when the kernel
stopped retransmitting: after about 15 s from Linux 6.15 on, and by default after a quarter of an hour before that. It is now given up after 10 s, as keep-alives would: `TestAnUnansweredPingEndsAnIdleLinkWhenKeepAlivesWould` in `heal`.
A link that is needed while its ping has long been unanswered is given up at once.
Without the pings `TestAnIdleMeshWorksBehindATimeoutOfOneSecond` failed in only two runs of five, since the kernel's keep-alives sometimes just hold the lab's mappings.
So `TestAWorkerWhoseLinkDiedInSilenceKeepsPingingTheNext` in `mesh` looks at the pings themselves, and always fails without them.
