# `--report` emptied a program's input

If `--report` or `--events` named a file that a program reads, `lockstep run` destroyed or changed it, and the job committed a wrong count.

**Found by** an independent review of the command, with a declared CSV file.

**Cause.** The check knew the files that flags name, and any Parquet file. A program may read a file of any kind.

**Fix.** `run` writes to a file that holds anything only if it begins as a report does, or as events do. It also refuses any file, old or new, within a Python program's declared inputs, and the one that `--args` names.

**Not chosen.** To go only by the declared inputs. The report is emptied first of all, so that an old one is never taken for this run's, and a Go program must be built before it can name its inputs. It would also
leave undeclared inputs and the program's other source files open to the same slip.

**Cost.** `run` refuses to replace an unrelated file with its report. A Python program's source is read once more for each of these flags.

**Test.** `TestRunWritesNoFileOfItsOwnOverAProgramsInput`.
