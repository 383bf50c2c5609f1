# A command that was run again on its finished job had status 1 if it was interrupted, and 2 with a lower --max-cost

**How it showed.** A review cancelled such a run before a coordinator had looked at the location. It said that the job had failed, though the output was committed.

**Cause.** The submitter asked the location for the last word only about a job that one of its own coordinators had taken over.

**Fix.** A run that ends before any coordinator has looked at the location looks there itself, and reports the job as finished already if the same command, on the same inputs, has published it.

**Test.** `TestAFinishedJobHasSucceededWhateverEndsItsCommand` at the root.

**Cost.** Such a run reads the location once more, for up to 3 s. If that is too short, as it may be for inputs that take longer to list, the status is still 1.

**Open.** If the interrupt comes while the program is being built, or the inputs take over 3 s to list, the command cannot tell whose output it is, and exits with 1. `finished-job-interrupted-while-it-lists.py` in `test/known` shows it. No fix was tried.
