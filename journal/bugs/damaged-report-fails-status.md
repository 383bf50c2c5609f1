# `lockstep status` failed for a finished job whose stored report was damaged

**How it showed.** By reading, and then in a test that cut `_lockstep/JOB/report.json` short. The log, `_SUCCESS` and the files were whole, and the job's own command would have reported it. Who found it was not recorded.

**Cause.** The report is optional. Every other reader did without one that it could not decode, but `status` did only without one that was absent.

**Fix.** The one function that reads a report takes a damaged one for absent. `status` then goes by the log.

**Test.** `TestStatusDoesWithoutAReportThatIsDamaged` in `internal/location`.

**Cost.** None.
