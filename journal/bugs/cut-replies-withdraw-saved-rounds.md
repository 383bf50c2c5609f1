# A reply that broke off was taken for a checkpoint that was cut short, and a saved round was withdrawn

**How it showed.** An independent review closed the connection after the headers of each reply with a checkpoint, for a minute. The store had every byte, but the job went back a round.

**Cause.** A broken body and an object that is too short were both `io.ErrUnexpectedEOF`. The objects of `--exchange store` were judged in the same way.

**Fix.** `store.ErrShort` says that an object is short, and no transport can produce it: it takes a 416, or a whole size in the reply that is too small. A broken reply is `ErrSilent`, and costs the worker, not the round.

**Test.** `TestAConnectionThatEndsIsNotTheEndOfTheData` in `store`. The conformance tests require `ErrShort` of every kind of store.

**Cost.** None.
