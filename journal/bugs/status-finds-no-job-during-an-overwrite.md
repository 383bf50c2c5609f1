# `status` said that there was no job in a location that held a committed output

**How it showed.** A review stopped a command with `--overwrite` between its claim and the first entry of its log. `status` then had status 2, for good, though the earlier output was whole. It did the same if it was paused while a later job replaced the one that it was reading.

**Cause.** A claim without a log was taken for an empty location, and whether a later job had taken the location was asked only after a gap in the log.

**Fix.** A claim without a log stands for the earlier job whose `_SUCCESS` is there. Any answer but "succeeded" is given only if the claim that was read is still the last one.

**Test.** `TestStatusFindsAnOutputWhoseSuccessorHasOnlyAClaim` and `TestStatusIsNotMisledByALaterJobThatRemovesTheLog` in internal/location.

**Cost.** Two or three more requests for the status of a job that has not succeeded.
