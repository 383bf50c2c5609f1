# The main job in dilated time

**Problem.** Neither [yardstick](yardsticks.md) told us what 1,000 functions would do. The slice has no cold starts and no grid, its 16 workers
are short of cores, and its S3 server takes 1.6 s to publish where the model of S3 takes 0.35. The scale model needed 64 machines, and shrank only
the rows and the links: S3's least part took 1.1 s of a link, and a call between two workers was 16 times too small.

**Choice.** `bench/run model` has 64 workers with a sixteenth of the rows. Each pair then exchanges the bytes that it does among 1,000. Everything
else that is measured in bytes or in bytes a second shrinks too, and the clock is slowed until the machine has CPU to spare.

| Question | Tried | Result |
|---|---|---|
| How is time slowed? | A quarter of the link and of the requests, by flags | 70.8 s, or 17.7 scaled back, for a job of 10.9. Timers and S3's waits do not scale |
| | An overlay of Go's runtime, with the product's socket options scaled by hand | 10.9 s at factors 4 and 8. It needed edits in five files of the product |
| | The same, with those options scaled in `syscall.RawSyscall6` | **Kept.** Every system call passes there, so no file of the product is named |
| How do sizes shrink? | A package with a divisor, which the product imports | A benchmark's constant in the product, in 14 files |
| | An overlay that divides constants by name | **Kept.** It applies to old commits too, and survives moves. Dividing the engine's `MiB` covers sizes that nobody has written yet |
| Which store? | versitygw behind the model's proxy | It copies a file to complete an upload, and checks signatures with a clock of its own |
| | `bench/hollow` | **Kept.** It has the waits itself, so old versions get the same model without a port |

Names can collide. `aheadPart` is a size in the store and a divisor in the worker, and the first overlay shrank both. A bare number under 100 is left alone.

A request's rate and its chance to stall go by who sends it. A worker's are scaled, and the coordinator's listings, footers and log are not, since they do not shrink with the rows.

**Keys.** With a small table of samples, Zipf keys repeat more than at full size, which makes lookups and the output too cheap. `gen --share` draws a key of the full job,
merges neighbouring keys by the factor, and numbers the rare ones by their row. A first version renumbered them in a map for each 6M rows, and so was no function of the row alone.
