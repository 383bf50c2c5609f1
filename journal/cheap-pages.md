# Cheaper pages, from the scan to the store

## The problem

With [its own Zstandard frames](zstd-from-known-matches.md) a worker of the main job wrote a fifth less, for as much CPU as before. Half of that CPU went to reading the probe table, gathering its rows and writing pages.

**Method.** 24M variants and 3.6M samples from `gen --share 1800000`, by lookup on 4 workers with local files and `--codec zstd`, on 4 cores of an AMD EPYC whose other cores were busy.
A harness on one thread also reads a million of those variants, gathers the rows that have a partner, and writes them with their partners as dictionary vectors. Its nanoseconds are for each variant.

## What each change gains

