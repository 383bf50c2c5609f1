# Reading ahead gives way to the build, on a link that is slower than told

**Problem.** When a download is overdue, the fetcher takes the store to be slow, and begins another. If the link is what is slow, it so has up to 16 under way, all for later waves.
They take the link from the build table and from its exchange, for which every rank waits. On the congested stand-in half of the ranks had built after 32 s, where the bytes need 14. With two starved workers it was 46 to 49 s.

## The rule

If a download is overdue while the round's fill is under way, no other is added. The rest are fetched one at a time until the fill is in, and beyond the first wave only once two thirds of the makers have been fetched.
On a link that is as fast as told, downloads are seldom overdue, and nothing changes. [Pauses gained nothing there](small-waves.md).

## What we tried

All have [the quorum](agreeing-who-is-slow.md), and were verified. Each figure is one run on 36 workers, with two or three at once on five cores. Repeats differ by 3 to 5 s.

| Later waves are fetched | Clean: built, the job | Starved: built, the job |
|---|---|---|
| As before | 31, 103 | 49, 129 |
| When the fill is in | 19, 103 | 31, 117 |
| The same, and the first wave too | 18, 106 | |
| All at once, when two thirds of the fill are in | 28, 105 | 42, 122 |
| One request at a time, from then on | | 38, 117 |
| **By the rule** | 20, 101; 22, 105 | 37, 119 |

**A quicker build is not a quicker job.** The clean stand-in needs its downlink for 72 s and its uplink for 76, so what is not read early is missed later: the uplink then sags to two thirds from 30 to 55 s.
The gain is with slow workers. Their own fill is late, so they keep their link for making, answering and forwarding.

We did not wait for the whole fill, since the downlink then idles behind a late maker. On 136 workers that share 17 machines' links and have only two waves, that took 49.5 s for 48.3.
There the rule took 45.9 s, and with one slow machine 52.2 for 57.9. While it looked only at the build table's own download, which is too small there to be overdue, that was 59.0.

Fetching only one or two waves ahead of the lookup, or never more than one request, gained nothing that we could see: 83 to 85 s after the build, for 84. Those runs were short of CPU.

## What stands in the way of 95 s

[Keeping to two downloads](two-downloads.md) has since gained 3 s.
In the run of 101 s, the uplink is at least 87% full from 27 to 94 s, but for one sag of 7 s. The rest:

| Seconds | |
|--:|---|
| 3.6 | Planning |
| 8 | The build table's download, with nothing to send |
| 16 | The fill and the first wave, with the downlink full and the uplink at two thirds |
| 7 | The last deals and publishing, at a third |

**Buckets are still saved after the fill.** With the rule that falls into the third row, where the uplink has room. To save them during the fill needs an object in several parts, and we did not build it. Leaving the save out altogether had gained 4 s without the rule.
