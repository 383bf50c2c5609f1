# Keys that have no partner

## The problem

When few rows match, a lookup did all of its work for nothing. It numbered each key in a table that no cache holds, sent it, and had it looked up in another such table.
`few-match` of [the drawn tables](cliffs.md) joins 47M rows with 4.7M, and one row in a thousand has a partner. It took 2.2 to 3.4 times DuckDB's CPU.
Numbering, routing, serving and the links were 3.3 s of the 8.2 in its profile, and their fresh memory another 0.6.

## The design

Before its first wave, a rank gets a Bloom filter of the set from the owners. A row that this rules out is treated like one with a NULL key.

- **The planner decides,** from the pilot samples, or from how much of the build table a `WHERE` leaves. At least half of the rows must be expected to lack a partner, and their keys must have twice the filter's bytes.
  Every rank gets the whole filter, so the main job never has one.
- **A block of 64 bits is chosen by the half of the hash that chooses the bucket.** So an owner's part is a range of blocks, and nothing is merged. A heavy key's rows lie in other buckets, so the asker opens its block.
- **No second server is asked.** If an owner is late, all of its keys pass for the rest of the round. That is never wrong, so ranks may have different filters, and no fault needs any code.
- **Match flags need nothing,** since an absent key has no flag. But the keys of a morsel now depend on who asked, so such a morsel has no `Asked` sum, and a reflagging reads its keys again.
- **One in 64 of the keys that it rules out is asked for anyway,** and the job fails if such a key has a partner. [Receipts](receipts.md) cannot see a row that is never numbered, and this sees a filter that loses more than a few hundred keys.

| Option | Verdict |
|---|---|
| Test the distinct keys, after numbering them | Not built. It keeps every check as it is, but saves only about 15% by the profile |
| Decide after the first wave, from its misses | Not built. A share of a local table is often one wave |
| Broadcast the rows | SQL does that for a small set. Here it would be 160 MB for each rank, where the filter has 6 |

## What it gains

Eight workers on four busy cores, in turns. All processes count. The kernel's time depends mostly on [whether memory is cold](cpu-profile.md), which it was for the first column.

| `few-match` | Before | After | DuckDB |
|---|--:|--:|--:|
| User CPU, s | 5.3, 4.9, 4.5 | 3.0, 3.0, 3.6 | 1.9, 2.0, 2.2 |
| System CPU, s | 7.2, 2.8, 1.8 | 1.0, 0.9, 1.1 | 0.6, 0.6, 0.7 |
| Between workers, MB | 286 | 147 | |
| Peak memory of a worker, MB | 330 | 228 | |

The engine's tests also passed once with a filter forced on every lookup.

## What went wrong

- **The keys that pass anyway were first chosen by the bits that choose a place in the wave's table.** All of them had one home, and searching took as long as the filter had saved.
- **A burst of prefetches is mostly dropped.** The first loop asked for 256 blocks and then tested them, and took 21 ns a row. The prefetches returned in 1 ns each, which no memory can.
  A core has about 60 misses under way, and a loop of 35 instructions lets it see only six loads ahead. Asking for 64 blocks one step ahead, and copying them in a loop of their own, takes 8 ns.
  A random access that misses the caches costs at least 6 ns on this virtual machine, however it is arranged.
