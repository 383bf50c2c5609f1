# A standby's takeover counted the time since the log's last entry as 5.5 s, whatever it was

**How it showed.** It was a known limit. The report in the store, and so `lockstep status`, could be short by most of a round. Who found it was not recorded.

**Cause.** Only the submitter knew when the run had begun, and a standby's clock may be hours from its own.

**Fix.** A standby notes by its own clock when each entry appears. With the time in the entry, that gives the start of the run to within its half second between looks.
One that was started too late to see any entry appear takes the start that the leader now logs, unless that is later than can be.

**Test.** `TestAStandbyKnowsWhenTheRunBeganWhateverTheLeadersClockSays`.

**Cost.** In that last case the report's time is wrong by as much as the two clocks differ. No deadline depends on it.
