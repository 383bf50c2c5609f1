# An absurd `bench --repeats` failed with a step's panic, where it should be refused

**How it showed.** An independent review asked for more repeats than a slice can have. So large a `--size` or `--array` did the same.

**Cause.** The arguments had only lower limits, and a step allocates by them.

**Fix.** The plan refuses more repeats than one reduction can carry the times of, which is 2^25, and a value, array or batch of over 1 TiB.
A smaller one that does not fit in `--memory` still fails the benchmark once it has begun.

**Test.** `TestWhatNoWorkerCouldHoldIsRefused` in `internal/programs/benchmark`.

**Cost.** None.
