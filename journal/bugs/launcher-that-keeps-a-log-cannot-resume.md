# A launcher that keeps a log could not resume its job

Behind a launcher that passes on no output, an unchanged Python job was refused if the submitter lacked the nodes' libraries, and a changed one got the old answer.

**Found by** an independent test of the operator's tools. `08eb69c1` resumed the first, and has the second.

**Cause.** A node [is asked for its libraries](launcher-node-runs-another-library.md), and answered on its standard output. When nothing came, the submitter's machine answered in its place.

**Fix.** The launcher is then run again, with a URL on the submitter's machine to which the node posts its answer. The path is random, and only the ticket has it.

**Rejected.** The store would reach every node, but a command that only reports would then write to a finished output.

**Cost.** Such a command puts two short jobs into the queue, and waits for one. The answer, which has only hashes, is not encrypted.

**Open.** With `--first-port`, no other port may be open. The submitter's libraries are still compared then.
`silent-launcher-gets-the-old-answer.py` in `test/known` shows it.

**Test.** `test_a_launcher_that_passes_on_no_output_tells_of_its_libraries`, also with a launcher that returns at once.
