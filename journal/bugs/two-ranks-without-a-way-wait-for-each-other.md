# On a small grid with absent ranks, two live ranks had no way to each other, and each waited for the other for ever.

**How it showed.** The first run of `ranks-are-closed-on-the-grid` did not end. It freezes 0, 4 and 7 of 8, with no place in the quota for others:

    .  1  2
    3  .  5
    6  .

The only way from 1 to 6 has four hops, and [a detour](../absent-corners.md) has three. For some rounds that cost half a second each, since the two found each other late and asked second servers.
But neither heard the other's keys, so a last round had only those two tell each other. A request is late only once most of its siblings are answered, and a rank only once most others have finished, so nothing was.
The failure detector saw two healthy workers with all their links.

**Cause.** Three hops were shown to be enough for 500 and 1,000 ranks with 30% absent. On a small grid they are not, and what is left of one may not be connected at all.

| Option | |
|---|---|
| Longer detours | Mends this grid, and none that has fallen apart |
| Punch a link for such a pair | Mends all. But a rank's neighbours are fixed in the dialer, the roster and the rendezvous |
| The coordinator dismisses workers until the rest are connected | Gives up healthy workers just when there are few |
| **A rank with no way to it counts as missing** | Each worker can tell from the list that it has. Askers then go to the next server at once, and in the end to themselves |

**Figures.** With no two of the three live ranks connected, the six rounds after the build took 1.5 s. Each rank then holds all buckets, so this needs the memory for that.

**Test.** `TestReachesSaysWhetherAFrameArrivesWhoeverIsAbsent` compares the rule with the routing tables, for every set of absent ranks of up to 11. `ranks-are-closed-*` run both grids.
