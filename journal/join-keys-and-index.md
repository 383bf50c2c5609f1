# Keys and the hash table

## Comparing by value

The two tables may hold one key as an INT32 and a UINT64, as decimals of different scales in different physical
types, or as timestamps in different units. The usual way is to cast both to a type wide enough for either. That
is 128 or 256 bits for pairs as plain as signed and unsigned 64-bit integers, or milliseconds and nanoseconds.

A join needs only equality, so we go the other way, to the *coarser* unit and the *narrower* range. A value that
leaves a remainder, or that the other type cannot hold, equals nothing there and is dropped like a NULL. Nothing
overflows, and any two types of up to 8 bytes meet in one 64-bit word. Longer decimals and INT96 go through
`math/big`, reusing its memory. A test tries every pair of 13 number types and of 4 timestamp types on boundary
values against exact fractions.

## The hash is the key

For a word the hash is a permutation, salted for each job. Equal hashes then mean equal keys, and a lookup never
visits the build table's key column. Strings and keys of several columns are hashed with XXH3 and compared. The
high half of a hash picks the rank and the low half the slot: with the same bits for both, a rank's keys would
crowd into a thousandth of its table.

## The table

`go test ./join/internal/index -bench Find`: 900,000 build rows, as one rank has in the main job, and random keys. Three
runs each on a shared machine.

| | ns a key |
|---|---|
| Go's map | 77, 84, 80 |
| Open addressing, 16-byte slots | 33, 34, 47 |
| The same, after a first pass that only loads each key's slot | 29, 28, 28 |

Go has no prefetch instruction, but a loop of loads that no branch depends on does the same. A key's duplicates
are laid out side by side once the table is built, so a key with a million matches is read in order.

## Tags

[Drawn tables](cliffs.md) showed that a key which is absent cost twice one that is present, since each went on to a search with branches that
cannot be predicted, and that strings were compared one cache miss at a time. Now six keys share a bucket of 32 bytes, with a byte of each
hash to compare at once, and bits that say which keys overflowed. `go test ./join/internal/index -bench Set`, two runs each, on a busy machine:

| ns a key | Words: add | present | absent | Strings: add | present | absent |
|---|---|---|---|---|---|---|
| Slots of 12 bytes | 61, 47 | 28, 31 | 57, 73 | 95, 93 | 73, 73 | 71, 62 |
| Buckets, first try | 99, 89 | 65, 72 | 51, 65 | 137, 124 | 87, 93 | 67, 50 |
| **Buckets** | 63, 50 | 31, 25 | 26, 27 | 76, 93 | 49, 63 | 32, 41 |

The first try had no pass that only loads, and indexed by `max(n, 0)`, which Go compiles to a branch when it feeds an address. The table takes 8 bytes a key
and not 20, but a word that is present now takes two misses, so `nightly` gained nothing.
