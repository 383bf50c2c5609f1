# Answers that the next wave needs again

**Problem.** A common key is in every wave, and was asked for and answered in each. On the slice a worker sent 84 MB to the others in one wave, and 104 in six.
Those 20 MB are a quarter of a second of the uplink, and they made smaller waves dearer.

| Option | Sent, MB | |
|---|--:|---|
| Ask again | 104 | |
| One set of keys and answers for the whole round | 84 | Not built. It grows without a bound, and outlives the reservations by which waves wait for each other. Every row would be numbered in a set four times as large |
| **A wave copies what the one before has** | 92 | With seven waves. On 4 workers it is 63 for 74 |

A key that is in every wave is copied on from each to the next, so it is asked for once. One that skips a wave is asked for again, and those are the 8 MB that are left.
Finding and copying take 3% of a worker's CPU. We did not measure what the servers save.

The last wave is kept only until the next has read its keys, and only if it, a copy of it and those keys fit in the room for waves. So no wave fails that fitted before.
Sizes alone decide that, since a replacement must ask for the same keys. Match flags need nothing new: a server has heard the key with the earlier wave, and if it missed that, the asker counts as unheard.

The planner still takes every wave to ask for all of its keys, which errs on the safe side.
