# A replacement waited for a place on its own lab host while another host had one

**How it showed.** In an independent review, a worker on a host that was not its own was evicted and ended. Its rank waited "for the quota" until the round
timed out.

**Cause.** After a throttled launch nothing is launched until the platform says that there is room, and only the rank's own host was asked.

**Fix.** Every host that answers is asked, and the next launch goes to the one with room: its own might queue it.

**Test.** `TestAPlaceOnAnyHostIsRoomInTheQuota` in internal/platform/launch.

**Cost.** While all are full, each host gets one call a second.
