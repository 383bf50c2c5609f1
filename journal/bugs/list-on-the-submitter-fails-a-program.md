# A list that only the submitter had failed a program

A program that read `@FILE` with `r.read` failed if the nodes had the listed files and not the list.

**Found by.** An independent test of users' programs.

**Cause.** The check that nodes have the submitter's files excused a missing list only if all that it named was on S3. 08eb69c1 had no check, and was right here.

**Fix.** A node may lack any list. The files in it [are still checked](node-without-the-list-uses-its-stale-copy.md).

**Open.** An input such as `../../tables` still fails the job if nodes lack the directory of the command. To excuse that would let a step that globs the path [commit a total of 0](worker-in-another-directory-reads-no-input.md). A temporary working directory with links to the inputs would serve both, but would swallow what a step writes to a relative path, so it was not built.

**Cost.** None.

**Tests.** `test_a_node_needs_no_list_to_read_the_files_in_it`, `test_gap_a_node_needs_no_directory_that_an_input_only_leads_out_of`.
