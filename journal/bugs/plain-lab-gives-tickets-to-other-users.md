# Without namespaces, any user of the machine could take a worker's ticket and be sent a rank's data

**How it showed.** In an independent review, another user fetched an invocation from a port on loopback, started a worker with it, and was sent the text of a
private file.

**Cause.** Each worker's runtime API asked for no proof. In a namespace only the worker can reach it, but plain processes share loopback with everybody.

**Fix.** The API's address has a random path, which only the worker's environment holds. Any other request gets nothing and changes nothing.

The other ways to a ticket or the secret were read too. The lab's Invoke call and all services need a certificate, the proxies to the store add no credentials,
the secret is on no command line, and neither it nor a ticket is in the log or the events. One relative was found: docs/production.md had the secret appended to
a file that, if it was new, everybody could read.

**Test.** `TestOnlyTheWorkerGetsItsInvocation` in internal/lab/function.

**Cost.** None.
