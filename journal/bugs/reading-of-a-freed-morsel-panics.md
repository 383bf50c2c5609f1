# A reading of a freed morsel panicked

A worker that was short of CPU crashed on a nil pointer in its scan, and was replaced. The output was right.

**Found by** the fault scenario `a-straggler-short-of-cpu`, in a run of the whole suite.

**Cause.** What was fetched for a morsel is freed when its context ends, as when another worker has done it. A lock keeps that from a reading that is under way, but not from one that begins just afterwards. That one found its input ready, with neither a view nor an error. Half of the time its `select` took the ended context instead. The release of 493d090c has the same code.

**Fix.** A freed input has an error, which counts as a cancellation.

**Test.** `TestAScanOfAFreedInputIsCancelled`.
