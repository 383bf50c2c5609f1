# A node's old copy of a declared input was read

A Python program whose steps open their declared files committed a sum of two nights, or of half the files, if one node had an old or empty disk.

**Found by.** An independent test of the operator's tools, with a mount namespace for the node.

**Cause.** Only the coordinator listed declared inputs.

**Fix.** Each worker lists the local ones before its first step and after every step. If its files are not the coordinator's very own, but have their names and sizes, it reports a hash of their bytes.
The coordinator then hashes its own, once. Any other difference fails the job, with the rank, the machine and the input.

**Rejected.** Comparing versions alone, as a join does, would fail a right job whose reference file has been copied to every node.

**Cost.** One listing of the local inputs for each worker and round, and one reading of a node's copy for each worker. Neither was timed.
A job on lab hosts or Lambda now fails if it declares a local file that its workers lack, even one that they never open. An `@FILE` of objects is exempt.

**Test.** `test_a_node_s_copy_of_an_input_must_have_the_same_bytes`.
