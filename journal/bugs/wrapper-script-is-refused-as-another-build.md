# A script that starts a Go program was refused as another build

**How it showed.** An independent review gave `lockstep run` a script that sets a variable and execs the program. That had run before builds were compared.

**Cause.** The submitter took the script's hash for the build, and the coordinator showed its own executable's.

**Fix.** By [the rule](function-runs-old-code-that-the-hash-misses.md), the build is that of the executable that runs. A file that does not itself have Lockstep in it is started once with `coordinator --build`, and the program
answers with its build and its path. A lab host asks its `--executable` in the same way.

**Test.** `TestAWrapperStandsForTheProgramThatItStarts` in test/cli, which also edits the program behind the script.

**Cost.** A wrapper is started a few more times for each job.
