# Match flags when any rank can answer

**Problem.** Every join counts the build rows without a partner, and a right or full join writes them. That needs a flag for each key, set by every lookup.
One rank used to hear all lookups of its keys, or else the round was redone. Now a bucket's keys are answered partly by its owner and partly by a second server,
and either may die after its askers have finished their files. A lost flag would put a matched row into the output as unmatched.

## Options

Only the last two were built. The others' figures are worked out for the main job: 1,000 ranks, each with 900,000 build keys.

| Who keeps the flags safe | A clean run pays | A server's death costs |
|---|---|---|
| A file counts only if all servers that answered it have saved their flags | One more write a rank, before the round can end | Every file, since every rank asks every server |
| The asker: an answer carries its row's number, and the asker saves those | About 2.5 MB a rank, and one more exchange to merge them | Nothing |
| Every key goes to two servers | The keys twice, and every bucket held twice | Nothing, until both die |
| Flags are made in a round of their own | A round, and the keys twice | That round again |
| The owner, with a record of what it has heard. What it lacks is *told* next round, from the key columns | Nothing | A leftover round of 2.4 to 2.9 s |
| **The same, told from the keys that askers have kept** | 9 bytes for each distinct key of a wave, and a 64th of the memory at most | A leftover round of 1.4 to 1.6 s |

The times are of `bench/run faults:death-half`, three runs each in turn, on a machine that others kept busy. A leftover round with nothing to tell, after a slow link, took 1.55 s, so telling from kept keys
is about free. Reading the keys again is dear because every rank reads all of its key column for the sake of one partition in 16.
With five deaths the round went from 5.2 to 6.3 s to 3.6 to 4.0. The same change let a new worker that has its buckets by then take part in that round. That is one helper in 16 after one death, and five after five. We did not measure the two apart.

## How it works

- **Hearing.** A request says which of a wave's keys it has: from, to and of how many. The owner keeps a high-water mark for each asker and wave, and a gap stops it. So an empty request is sent too. A replaced asker has the same keys in the same order, so its requests
  add to its predecessor's. A replaced owner starts from nothing, and finds the gap by itself. We first meant the asker to say "you have all", but it cannot know which of the owner's workers heard what.
- **A needless second copy costs no round.** An asker that was answered by others still sends the owner those keys, and does not wait for that. An owner that was only a little late, or a successor that came before the first wave, then decides in the same round.
- **Second servers report no flags.** They have heard only a part of the waves, so the rest would have to be told anyway, and each result would name up to 1,000 more ranges.
- **An owner waits only if it must.** In a clean run it has heard everything before its own file is durable. Otherwise it rests, and stops waiting when all have.
- **Saved flags** have a bit for each row in the order of passes and morsels, which all holders share, and a sum of the keys in that order. Flags for other rows fail the job. Sorting the keys by hash would need no such order, but a sort in every round that saves.

## Checked

220 joins ran through the command with drawn kinds, plans, keys, sizes, exchanges and faults: kills, silent deaths, freezes and slow links. A fault hit in 135, and 65 had a leftover round. `verify` accepted every output,
and in each of three series the counts of unmatched rows were equal in all runs on the same tables.
