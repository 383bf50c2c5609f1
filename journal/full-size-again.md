# The second version on 64 machines

**Problem.** The lookup plan had halved the job on 16 workers, and we expected under a minute on 1,000. Its first run took 109 s, which is what
the first version had taken. [The figures](past-full-size.md) are those of the end of this story.

We logged every worker's samples of its CPU and link, and read their mean over time beside the report's stages. Each row is one run, none verified.

| Step | Seconds | What it showed |
|---|--:|---|
| As it was, on the full mesh | 109 | Links took 34 s to punch, since [rows were already being read](early-start.md). A third of the output was sent twice |
| On the grid | Failed | 984 ranks were done in about a minute. Then a gateway of the store was killed for its memory, with 10 GB in it |
| [The grid by default](topology.md#at-full-size), and [no hedge for a part that nobody waits for](hedging.md) | 76 | One machine ended 8 s after nearly all the others |
| That, under the model of AWS | 63 | The model's limit made workers [read their share once](share-cache.md). The network was also a fifth faster |

The samples also showed that [the rule for stragglers](stragglers.md#many-slow-workers-are-congestion) would have replaced up to 81 sound workers in a run.

## Wrong guesses

- That 17 machines would show it all. They showed the parts that were sent twice, but not the mesh or the false alarms, which grow with the ranks.
- That the network was the only limit. While the output is written the machines have no idle core: the workers take about three of the eight, the store's
  servers three, and the tunnel and the kernel the rest.
- That `gen` could write a file twice. Publishing had since become create-once, so on S3 a replaced worker failed the job. We found that on the paid
  machines. The straggler rule had replaced three of its workers, which only upload, and we have not looked into why.

## What is left

| Cost | Seconds | What might help |
|---|--:|---|
| Three all-to-alls in a row, each ending with the slowest machine | 28 to 33 | Filling the cache in their idle moments. We did not turn it on always: one run is thin evidence, and 16 such workers leave a machine 6 GB |
| The last worker, after the median one | 5 to 30 | Handing its unread row groups to workers that are done. A lookup's probe work is tied to no rank, but its answers are |
| Parts that are still sent twice, 12 to 19% of the output in the final runs | | We have not logged which rule sends them now |
| The store, on the workers' own cores and links | | A store on machines of its own, as in production |
