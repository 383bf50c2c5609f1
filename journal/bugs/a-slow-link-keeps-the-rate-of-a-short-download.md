# A slow link keeps the rate of a short download

A link that turned slow after a short, quick download was reported at its old rate for as long as it only uploaded. The dealer waited for it as for a good one, and gave it a full portion. That cost time, and no row.

**Found by.** The trace of a night of `bench/run uneven`, in which a link of 2 Mbit/s showed 36.

**Cause.** The gauge takes the best of its last three samples, and of each way's unfinished one if that has a MiB. An unfinished sample never aged.

**Fix.** Three samples of the other way outdate it, as they would a whole one.

**Test.** `TestTheGaugeShowsWhatALinkCarriesWhileItIsWanted`, the case "after a short quick one".
