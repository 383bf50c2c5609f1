# A rendezvous with `--max-workers 4` served only three workers.

**How it showed.** In an independent review the last of four workers was told for ever that the rendezvous was full, so the job could not start.

**Cause.** The server counted connections. A worker that registers needs a second one, to the other address, while it holds its first.

**Fix.** The server counts the ranks of jobs, whatever their connections. So a replacement also gets in while its frozen predecessor is still connected.

**Test.** `TestAServerTakesAsManyWorkersAsItIsAllowedAndTheirReplacements` in `internal/net/rendezvous`.

**Cost.** A full server holds a few more descriptors than before. Each certificate is still good for eight connections at most.
