# A footer across the end of a part ended a sealed file

`CanSeal` said yes, the seal came out as the file's last, and the next write failed, so joins to S3 on small workers lost healthy ones.

**Found by** an independent test at the limits of memory, on workers of 80 to 112 MiB. With any memory, `CanSeal(17 MiB)` was wrong too.

**Cause.** `CanSeal` added the coming bytes to the buffer, and overlooked the full part that `Write` cuts off on the way. What was left was under S3's 5 MiB. A flush that had been put off could also take the buffer between `CanSeal` and `Cut`.

**Fix.** One function says where a part is cut. `Write` follows it, and `CanSeal` works out from it what will be left. While a flush is put off, that may be nothing.

**Not chosen.** To hold all cuts back between `CanSeal` and `Cut`: the question would then change the upload, and its argument would set the memory. To have the Parquet writer look at how its seal came out: it asks with the exact size of its footer, so the answer is now a promise.

**Cost.** A worker of under 120 MiB has no room to keep 5 MiB behind a part, so on S3 it seals only by ending a file. Before, its only seals were the wrong ones.

**Test.** `TestAFileGoesOnAfterEverySealThatCanSealHasAllowed` in `store/internal/backend` draws writes, flushes, pauses and seals for every size of worker.
