# A list that only the submitter had failed a program

A program that read `@FILE` with `r.read` failed if the nodes had the listed files and not the list.

**Found by.** An independent test of users' programs.

**Cause.** The check that nodes have the submitter's files excused a missing list only if all that it named was on S3. 08eb69c1 had no check, and was right here.

**Fix.** A node may lack any list. The files in it [are still checked](node-without-the-list-uses-its-stale-copy.md).

**Later.** An input such as `../../tables` still failed the job if nodes lacked the directory of the command. To excuse that would let a step that globs the path [commit a total of 0](worker-in-another-directory-reads-no-input.md).
So such a node makes a temporary stand-in, in which each directory above has links to all else that the real one has. A first draft linked only the name after the last `..`, and would have shown a step an empty directory for `../../parent/tables`.
The stand-in is read-only, so that it does not swallow what a step writes to a relative path. That does not bind root.

**Cost.** A worker that is killed leaves those links in its temporary directory.

**Tests.** `test_a_node_needs_no_list_to_read_the_files_in_it`, `test_a_node_needs_no_directory_that_an_input_only_leads_out_of`, `test_a_node_that_cannot_reach_a_relative_input_fails_the_job`.
