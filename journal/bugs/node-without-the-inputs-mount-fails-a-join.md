# A node without the tables' own mount fails a join

If the tables have another mount than the output, one worker on a node without it fails the join, saying that an input was removed.

**Found by** an independent test of the second fixes. Release 08eb69c1 has the bug too.

**Cause.** A worker [looks only for the output's folder](node-without-the-mount-calls-an-input-changed.md). Nobody compares its word with what the coordinator sees.

**A try that failed.** A local file that is not found was made an ordinary error of the step, so that its worker is replaced. The script then passed. But a node that got every replacement still failed the join, and a file that was really removed no longer failed it at once, as `TestAnInputThatGoesBadFailsTheJobAtOnce` requires.

**Open.** The failure could name the file, and the coordinator replace that worker if it finds the file itself.

**Test.** [Its script](../../test/known/testdata/slow/node-without-the-inputs-mount-fails-a-join.py) is expected to fail.
