# Where the slice's seconds go

**Problem.** The slice took 32.8 s at 767092a9, where b816a44 took about 11.5 and the uplink needs 6.6. Three changes were made before the new engine:
[the model of AWS](cloud-model.md), [the recheck](recheck.md), and the output's [dictionaries](partner-dictionaries.md), [codec](output-codec.md) and [copied chunks](copied-chunks.md).
This is what they add up to. [Every run](../bench/results/slice-against-b816a44.txt) is kept.

## Against 767092a9

Medians of three, in turns, on a flat link, at 32b2719.

| | Seconds | Before the round | The round | Publishing | MB a worker | Workers' CPU, s | Requests a worker |
|---|--:|--:|--:|--:|--:|--:|--:|
| 767092a9 | 32.8 | 2.2 | 10.5 | 20.0 | 392 | 180 | 152 |
| No recheck, and the new dictionaries, with Snappy | 13.0 | 2.3 | 9.7 | 1.4 | 368 | 135 | 34 |
| The same with Zstandard, which is the default here | 12.9 | 1.8 | 9.6 | 1.5 | 322 | 168 | 32 |

So nearly all of the gain is the recheck that Amazon's S3 never needed. The dictionaries save a quarter of the CPU, and perhaps 0.8 s of the round, which is within its range. Zstandard saves 46 MB, or 0.6 s of the link, and no time that we can see.
We had expected fewer bytes to show at once. They do not, since the uplink is not what the round waits for: 16 workers share 32 cores here, and the link is idle for a third of the round.

## Against b816a44

It is still faster. Medians of nine turns, over three commits that differ little: 13.2 s against 11.6 on a flat link, 10.6 against 10.3 with the burst, and 12.9 against 12.1 with 2 GiB.
The aims are 0.72, 0.62 and 0.75 of the old time, and we are at 1.14, 1.03 and 1.07. About 0.65 s of the difference is the inventory and the start, as [the recheck's entry](recheck.md) measured.
b816a44 also regroups its rows, so it writes 320 MB with Snappy. We keep their order, and need Zstandard for that.

## The seconds above the roofline

With Zstandard a worker sends about 450 MB: 322 of output, and 129 of build rows, keys, answers and its saved partition. That is 5.8 s. The stages' times are the report's, and the split of the round is an estimate from them.

| Seconds | What | What would take it away |
|--:|---|---|
| 5.8 | The uplink is busy | |
| about 2 | Listing, footers, the pilot sample and the workers' start, with all links idle | Downloads that begin from the listing |
| about 3.8 | The uplink waits within the round. The build ends at 1.3 s, and nothing is written until the first wave has been fetched, asked for and encoded. The last wave's keys are read only at 6.4 s, and its file is durable 2.8 s later | A small first wave, and a lookup that does not wait for all ranks |
| 1.5 | Publishing, of which the inventory is about 0.45 s | Nothing is known for the rest. Amazon's S3 needs no inventory |

With the burst the planner takes one wave. The build ends at 2.1 s and the answers at 3.2, and encoding then takes 2.9 s with nothing beside it. Three waves gained 0.6 s in a prototype.

With `--recheck always` the slice took 2.5, 3.2 and 4.8 s more, as medians of three at each of the three commits. The aim is 1.5. A copy meets the model's stalls like any other transfer, and the worst run took 21.5 s.

Against tuned DuckDB, `nightly` takes 1.08 of its CPU and the left join 1.09, where the aims are 0.9 and 0.75. [Most of the gap seems to be fresh memory](cpu-profile.md), which the engine's pool should reuse.

## Fault runs on an overloaded machine

Three scenarios failed once, at a load of about 200 on 32 cores, just after Zstandard became their codec. In one, workers that live for 9 s took 15 to start. In one, a healthy rank left its rows as late. In the third, a throttled
rank left its rows and was never evicted. To tell the load from the change, we ran the three six times at 767092a9 and six times on the new code, side by side, at a load of 70 to 110. All 36 passed, and no test was changed.
