# A command whose reader had gone died of SIGPIPE, with its job and without a report

**How it showed.** In an independent review, `lockstep join ... | true` committed its output and had status 141. With `2>&1`, the first line of progress ended the job.

**Cause.** A Go program dies when it writes to a broken pipe on its standard output or error, unless it asks for that signal.

**Fix.** The commands that have `--report` ask for it. What they print is then lost, and their status and report are the job's.

**Test.** `TestAJobOutlivesTheReaderOfWhatItPrints` in test/cli.

**Cost.** `| head` no longer stops a job. A Python step that prints to such a pipe gets Python's usual exception, which fails its job.
