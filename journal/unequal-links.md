# Portions that fit the links

**Problem.** [A link was either kept or spared](slow-links.md), and only one under a quarter of the best was spared. Links of three speeds so took 1.9 times as long as even links of the same sum, for a goal of 1.5.

Every wave waits for every owner, so dealing a slow rank's rows is not enough. It must also own fewer buckets.
