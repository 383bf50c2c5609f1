# After a fault, a shuffled right join with millions of keys can kill small workers

A short outage of one worker got all workers of a shuffled right join killed for their memory, and so did each resume.

**Found by.** An independent review of the promises.

**How it showed.** The join had 48M distinct keys on four workers of 256 MiB. One lost the store for 5 s in the last round. Without the fault each needs about 150 MiB.

**Cause.** The late rank had saved no match flags, so the keys were sent to its buckets again. Their sender remembers each distinct key of a morsel, with no bound (`sorter.remember`). A shuffle's morsel is sized by its stored bytes, and had 12M keys.

**Open.** No fix has been tried yet.

**Test.** [Its script](../../test/known/testdata/slow/telling-a-shuffles-keys-kills-workers.py) is expected to fail. `make known` runs it.
