# The main job on a full network

## The questions, written before the machines were borrowed

The changes below were made on stand-ins of 36 to 200 workers, which cap each link. Those have no shared network, no limit on packets, and not the waits of 1,000 ranks. So only many machines can tell:

1. How long does the main job take at full size, in turns with 493d090c on the same machines, and how near is that to their limit? Is it exact, also with deaths?
2. Are calls the cost there? The job makes 22 million. If so, waves of twice and four times the size should make it faster, although they slow [the model](the-model.md).
3. What does one slow machine of 34 cost 1,000 workers, and what does a machine cost that is cut off behind symmetric gateways?

The first two need 64 machines of 8 cores, since fewer cannot hold the tables and the output. The third runs on 47 of them, at a twentieth of the rows.

## The first runs, and why we borrowed machines again

These are single runs of 8de52a60. Our own machine was restarted before they were all done, and their reports were lost with it, so the figures are from notes.

| | Seconds | Verified |
|---|--:|---|
| The main job | 53.9 | Yes |
| With 493d090c | 58.8 | No |
| With waves of at least 48 MiB (51a0e03f) | 57.6 | No |
| A twentieth of its rows | 12.6, 11.4 | The first |
| With one machine of 34 at 40 Mbit/s | 50.9, 42.7 | Yes |
| As a full join behind symmetric gateways | 54.1 | Yes |
| The same with a machine cut off | 57.9 | Yes |

That settled the second question and half of the third. Still open were the run with deaths, verified turns with 493d090c, and whether the slow machine's 31 s of waiting are gone now that [a round is saved without it](choked-machines.md).
