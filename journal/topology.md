# Full mesh where links are the limit, the grid where cores are

## The problem

A full mesh moves each byte once, but 1,000 ranks need 499,500 handshakes and send many small packets. A
grid needs 30,532 links and moves nearly every byte twice. Both are policies over one router, and
`--topology` chooses; `auto` has to guess well.

## What we measured

Seconds for a whole join. Medians of three on a quiet 32-core machine, unless it says otherwise.

| Job | Full mesh | Grid |
|---|---|---|
| 32 workers, 60M rows, capped at 625 Mbit/s | 6.3 | 6.3 |
| 256 workers, 60M rows, uncapped | 9.3 | 8.6 |
| 1,000 workers, 5M rows, uncapped | 41.3 | 14.2 |
| 1,000 workers, 100M rows, capped | 51.0 (one run, an earlier commit) | 27.7 |
| 1,000 workers, 6,000M rows, 64 machines | 112 to 124 | 131.7 (one run, an earlier commit, a slower network) |

## The rule

Under 100 ranks, the full mesh: it costs nothing to set up. Over 1,000, the grid: the links would not fit
in 1,024 descriptors. In between, the full mesh only if the links are known to be the limit.

## Again, with one frame a pair and corners that merge

After [few-frames](few-frames.md), `bench/run hops` timed one bare all-to-all. Two runs each on a busy machine, so read ratios.

| Ranks, bytes a pair | | Full mesh | Grid |
|---|---|---|---|
| 64, 1.4 MB, 625 Mbit/s | Share of the link | 78%, 59% | 48%, 38% |
| 256, 90 kB, 100 Mbit/s | Share of the link | 70%, 47% | 35%, 27% |
| 256, 90 kB, uncapped | GB/s | 5.1, 1.6 | 2.8, 1.6 |
| | Seconds to link | 1.5, 4.1 | 0.2, 0.5 |
| 256, 3 kB, uncapped | GB/s | 0.60, 0.55 | 0.69, 0.60 |
| | Workers' CPU seconds, linking included | 41, 46 | 12, 14 |

Merging cannot give back the second hop's bytes: where the link is the limit, one hop is 1.6 to 2 times as fast. Where cores are, the
grid wins by what its links cost, and hardly by its writes. An incast on 1,000 ranks took 843 CPU seconds on the full mesh and 100 on the grid.
That is 0.8 s for a worker with a core of its own, and now overlaps with reading, against 2 s of link for moving the main job's 155 MB twice (a
projection). So the rule stands. It does need `--link-rate` to know that links are the limit.

## Wrong guesses

- **That a capped link is a full link.** The first rule was "capped means full mesh". But 1,000 caps of
  625 Mbit/s add up to 78 GB/s, and 32 cores move about 5. So `auto` chose the mesh, and 21 s of the
  51 went on handshakes. In a lab on one machine it now compares the caps with 150 MB/s a core.
- **That the grid would lose clearly on capped links.** At 32 workers it ties. The compressed shuffle is
  under a third of what a worker sends, the rest being output, and that job kept the cores mostly busy too.
- **That it would lose clearly between real machines.** Their limit was packets, not bytes, and the grid's
  second hop lets many frames share one.

The threshold of 100 is a guess between two measured points, 32 and 256, at which the choice hardly
matters. What we have not measured is the case that the rule is for: a thousand workers that each have
cores to spare and a link of their own.

## At full size

With the lookup plan on 64 test machines, 1,000 ranks took 34 s to punch a full mesh while rows were already being read, and had their build partitions after 38 to 46 s.
On the grid they had them after 13 to 18 s. The jobs took 109 s and 76 s, one run each, though the second also sent fewer parts twice. A full mesh of that size also leaves
six connections to the store. So from 500 ranks `auto` takes the grid whatever the links' rate. The 500 is a guess: we measured 256, where the two were alike, and 1,000. On real
functions, with cores to spare and no tunnel, the second hop should cost about 1.5 s and the mesh less, and `--topology full` may win.

## Shortcuts

The full mesh's rows wait for its links, and the grid's cross two. `--topology hybrid` starts on the grid, and punches the other links beside the work. Nothing depends on one, so
it has no fallback and is never repaired. Only calls take it: a stream drops a frame that overtakes another. The 27 fault scenarios for the grid passed with shortcuts switched on.

| 12M x 1.8M rows, 64 workers at 10 Mbit/s, in turns on 12 busy cores | Seconds | Bytes forwarded |
|---|---|--:|
| Grid | 8.6, 8.5, 8.9 | 78% |
| Hybrid | 6.3, 7.1, 6.0 | 7 to 8% |
| Full mesh | 5.1, 7.5, 6.2 | 0 |

The store was a directory, so the links carried only the exchange, which flatters both. **It was not the default** until [one-hop](one-hop.md). At this size `auto` already takes the full mesh. On 1,000 ranks a worker
has some 800 more handshakes, and nothing is [merged](merged-requests.md), so it must gain more on its link than it loses on its cores. Only many machines can show that.

Where cores are short it loses. With 2M rows on 256 workers, at a load of 400, both of its runs were stopped after 30 s, and one of the grid's two. One had sent 18 requests and replies a pair
where four are needed, presumably for second copies. So requests that are not merged can still feed on load. In two later runs on four busy cores the grid ended, after 43 and 48 s, with under two a pair.
