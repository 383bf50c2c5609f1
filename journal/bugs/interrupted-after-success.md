# A command that was interrupted just after _SUCCESS had appeared said that its job had failed

**How it showed.** An independent review sent SIGTERM while the store was slow to answer the clean-up. The status was 1.

**Cause.** The submitter waited 3 s for a report that comes only after up to 5 s of tidying, and took the lack of one for failure.

**Fix.** It waits longer for a job that has committed. Before it reports any failure of a job that has begun, it looks whether the location holds that job as succeeded, which also covers a coordinator that died before it could say so. If the store does not answer, the event `published` decides, which now carries the figures that the log has.

**Test.** `TestAJobThatIsInterruptedOnceItIsPublishedHasSucceeded` and `TestTheLocationHasTheLastWordOnAJobWhoseCoordinatorDidNotSayThatItPublished` in internal/platform/submit.

**Cost.** Ctrl-C after the commit may take 12 s instead of 3. A failure reads the log once more, for up to 3 s.

**Review.** Where the store did not answer, the command went by a coordinator's word that it had published, even if a later coordinator had begun a round again since. It could so give status 0 with no `_SUCCESS`. That word now counts only if no later coordinator has opened a round or rolled one back: `TestAJobThatRunsARoundAgainHasNotSucceededByAnEarlierCoordinatorsWord`.
