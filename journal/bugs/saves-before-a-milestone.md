# State that a step saved before a milestone was lost if its worker died

**How it showed.** We found it by reading, beside the file that was lost in the same way. A step with two milestones lost the first one's state whenever a replacement began at the second, so the next round loaded older state or none.

**Cause.** A milestone named only its own state. The step was told to make its other saves again, but nothing checked that, and it cannot make what came from the collectives that it leaves out.

**Fix.** A milestone names all that the step has saved so far, is passed once that is durable, and `Resume` takes it as saved. After saves under more than 64 other names it only saves its state, so that heartbeats stay small.

**Test.** `TestAReplacementAtAMilestoneHasWhatWasSavedBeforeIt`.

**Cost.** One more field in a heartbeat. A milestone waits for the earlier uploads too.
