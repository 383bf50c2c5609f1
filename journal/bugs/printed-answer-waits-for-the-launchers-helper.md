# A printed answer waited for a launcher's background process

A Python job could be neither resumed nor reported if its launcher left a process in the background.

**Found by** an independent test of the operator's tools. `08eb69c1` does not have it.

**Cause.** The node's printed answer counted only once nothing had the launcher's output open.

**Fix.** It was gone when it was reported: the node now [answers the coordinator](launcher-that-keeps-a-log-cannot-resume.md), which does not look at how the launcher ends.

**Test.** `test_a_node_s_answer_counts_however_its_launcher_ends`.
