# A launcher's node ran another library

Under `--launcher`, a Python job committed rows of two versions of a library, and its command reported the old answer after the nodes were upgraded.

**Found by.** An independent test of the operator's tools.

**Cause.** The submitter's libraries were taken for the workers'.

**Fix.** Ranks [report what they have loaded](../what-steps-really-use.md), and must agree. A later command runs its launcher once, to ask a node for those libraries.

**Rejected.** Refusing every such finished job as unknown would break a workflow that repeats its command. Leaving the check to a resumed job's workers would fail it again and again, since `--overwrite` resumes a job that looks the same.

**Cost.** Repeating or resuming the command waits once in the scheduler's queue.

**Left.** Only one node is asked. A launcher that passes on no output [needed a second fix](launcher-that-keeps-a-log-cannot-resume.md).

**Test.** `test_a_job_fails_if_its_nodes_have_different_libraries` and `test_a_launcher_is_asked_whether_its_libraries_have_changed`.
