# A silent launcher that ends with status 1 could not resume

A Python job could be neither resumed nor reported if its launcher kept a log and ended with status 1.

**Found by** an independent test of the operator's tools. `08eb69c1` does not have it.

**Cause.** That status ended the question before the node was asked to post its answer.

**Fix.** It was gone when it was reported: the node now [answers the coordinator](launcher-that-keeps-a-log-cannot-resume.md), which does not look at how the launcher ends.

**Test.** `test_a_node_s_answer_counts_however_its_launcher_ends`.
