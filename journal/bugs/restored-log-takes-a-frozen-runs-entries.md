# A restored log takes a frozen run's entries

A run that was frozen while its location was restored and resumed could save on top of entries that it had never read, and the join ended with rows missing or doubled.

**Who found it.** An independent tester of the core, on real processes.

**How it showed.** Both runs had lost a worker, in different rounds, and their logs had the same length. The frozen run woke and saved a round. The same command then ended with status 0.

**Cause.** An entry named only its job and number. That is a fence only while a number never gets another entry, and a restore breaks that.

**Fix.** An entry names the coordinator that wrote the one before, by its takeover's nonce. A writer reads that entry before it creates its own, so that it does not spoil a log, and again afterwards, before it confirms anything. A reader refuses an entry that continues another history. From the code, there was a second way in: the frozen run's command could start a coordinator that read the restored log and adopted the old workers. A coordinator whose run is not in the log now begins a new run.

**Options not taken.** A hash of the entry before says no more, since no coordinator writes two entries with one number, and it would have to travel from the writer back into the state machine. To skip a stray entry, or let its writer delete it, would silently drop confirmed rounds if it is the earlier entry that is wrong.

**What is left.** If the store changes between the first read and the write, the entry lands and is never confirmed. The next command is then refused, and says which entries to remove.

**Cost.** Two reads of the last entry for each new one. Entries have one more field, and those without it open as before.

**Tests.** `TestAnEntryCountsOnlyAfterTheOneThatItsWriterKnew`. `TestNoWorkerIsAdoptedIntoALogThatHasLostItsRun` has the second way in.
