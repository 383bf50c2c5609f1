# A command that was run again on its finished job had status 1 if it was interrupted, and 2 with a lower --max-cost

**How it showed.** A review cancelled such a run before a coordinator had looked at the location. It said that the job had failed, though the output was committed.

**Cause.** The submitter asked the location for the last word only about a job that one of its own coordinators had taken over.

**Fix.** A run that ends before any coordinator has looked at the location looks there itself, and reports the job as finished already if the same command, on the same inputs, has published it.

**Test.** `TestAFinishedJobHasSucceededWhateverEndsItsCommand` at the root.

**Cost.** Such a run reads the location once more, for up to 3 s.

**Second fix.** Those 3 s also had to do for the inputs. Now, if the location holds this command's job and a `_SUCCESS`, there is nothing to stop and only the inputs are in question. The command then says
that it is checking them, and waits for up to 25 s, which is what its orderly end leaves. A second Ctrl-C ends it at once. The test is `TestAFinishedJobHasSucceededThoughItIsInterruptedAndItsInputsAreSlowToList`.

**Open.** If the inputs cannot be listed even then, or the interrupt comes while the program is being built, the command exits with 1. `finished-job-interrupted-while-it-lists.py` in `test/known` shows it.
No fix is possible. Until it has the listing and the executable, the command sees just the same whether they have changed or not. Status 0 would pass an old output off as that of new inputs, and to wait
without end would ignore the interrupt. Status 1 says to run the command again, which does no harm.

**Since then.** The status is still 1, but the command [says that it cannot tell](../giving-up.md#a-command-that-cannot-tell) whether the job has succeeded, and the script requires that.
