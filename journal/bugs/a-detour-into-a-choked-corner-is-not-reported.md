# A detour into a choked corner was not reported

**Found by** a run of 1,000 workers in slowed time, with [one choked machine](../choked-machines.md).

**How it showed.** The machine was found after 1.3 s, but about 50 sound ranks had their tables only after 4.4 to 5.5 s, where most took 2.4. They were found slow, and got second servers. All were ends of pairs whose corners were both choked, or whose only corner was. It cost time, and no row.

**Cause.** Such a pair takes a detour by a neighbour. A sender that had found its corner slow by pings chose one whose own corner was on the same machine. That neighbour had found its corner slow too, but has no other, so it forwarded the frames there.
Frames are reported lost when their corner becomes avoided. This one was already, so the coordinator's verdict was no news, and callers ask by themselves only after 5.5 s among 1,000 ranks.

**Fix.** The verdict is news even for a corner that was avoided. A forwarder also reports the frames of calls that it has to pass to an absent corner afterwards. The job then took 8.6 s for 9.6, and 8.2 with no slow machine.

**Test.** `TestADetourIntoAnAbsentCornerIsReportedToItsSender` in `internal/net/mesh`, which fails without either half.
