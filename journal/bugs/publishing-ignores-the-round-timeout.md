# A job whose files the store would not publish went on for twenty coordinators, whatever its timeout

**How it showed.** An independent review left every request to complete a file unanswered, with `--round-timeout 5s`.

**Cause.** The timeout ended at the commit. After a minute of silence from the store the coordinator resigned, and the next began with a new minute.

**Fix.** Publishing runs under [the watchdog](planning-never-times-out.md), and ends 5 s after an interrupt. The command also gives up once its coordinators
have gone on resigning for `--round-timeout` with no round saved or given up between them, since each of them knows only its own wait.

**Test.** The fault scenario `the-store-never-publishes`, and `TestCoordinatorsThatResignShareOneTimeout`.

**Cost.** None.

**Review.** In a directory a file counted as progress only once all of it had been hashed, and up to 512 share the disk. So a large output on a slow disk could be
taken for a stall, on every resume. Each piece that is read now counts: `TestAWatchdogIsFedWhileOneLargeFileIsHashed`.
