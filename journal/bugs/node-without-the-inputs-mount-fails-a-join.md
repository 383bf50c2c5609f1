# A node without the tables' own mount fails a join

If the tables have another mount than the output, one worker on a node without it fails the join, saying that an input was removed.

**Found by** an independent test of the second fixes. Release 08eb69c1 has the bug too.

**Cause.** A worker [looks only for the output's folder](node-without-the-mount-calls-an-input-changed.md). Nobody compares its word with what the coordinator sees.

**A try that failed.** A local file that is not found was made an ordinary error of the step, so that its worker is replaced. The script then passed. But a node that got every replacement still failed the join, and a file that was really removed no longer failed it at once, as `TestAnInputThatGoesBadFailsTheJobAtOnce` requires.

**Fix.** A failure names the local file that was not found, and the coordinator looks for that file itself. If it is gone there too, the job fails at once, as before. Otherwise the failure is an ordinary error of that worker, which is replaced.

**Not chosen.** To replace it without counting, as for the output's mount. Launchers do not know which hosts have the tables, so a job whose nodes all lack them would go on until its round timed out. It fails at the third try, with the machine's address and the file.

**Test.** `TestAFileThatOnlyAWorkerMissesCostsOnlyThatWorker` in `test/api`.
