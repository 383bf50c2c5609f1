# The main job on a full network

## The questions, written before the machines were borrowed

The changes below were made on stand-ins of 36 to 200 workers, which cap each link. Those have no shared network, no limit on packets, and not the waits of 1,000 ranks. So only many machines can tell:

1. How long does the main job take at full size, in turns with 493d090c on the same machines, and how near is that to their limit? Is it exact, also with deaths?
2. Are calls the cost there? The job makes 22 million. If so, waves of twice and four times the size should make it faster, although they slow [the model](the-model.md).
3. What does one slow machine of 34 cost 1,000 workers, and what does a machine cost that is cut off behind symmetric gateways?

The first two need 64 machines of 8 cores, since fewer cannot hold the tables and the output. The third runs on 47 of them, at a twentieth of the rows.
