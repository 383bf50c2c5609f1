# The coordinator's protocol, apart from its I/O

**Problem.** The state machine had no socket, clock or goroutine, but shared a package with the code that has. A reader could not tell the two apart from the names of its files, and the driver read the machine's private fields.

**Choice.** [`coordinator/machine`](../internal/coordinator/machine/machine.go) has the protocol. The coordinator's `Config` is stored in the log, and has much that the protocol never reads. We saw three ways to share it:

| Way | Verdict |
|---|---|
| Move all of it | The machine would import the location, and carry the standby's fields |
| Embed the machine's part in it | Every literal of a `Config` would gain a level |
| **Copy the machine's part, in `Config.ForMachine`** | The protocol's inputs are one short list. A new one must be added in two places |

Five groups of the machine's fields became types: its tickets, the attempt, the round's setbacks, the spares, and the process's pauses. An attempt and its setbacks are replaced whole, where their fields had been reset one by one.
The fields that count arrivals stayed, since nearly every rule reads them together with the ranks.

**Check.** The simulator gave the same events for 150 seeds before and after the types were made. Five tests that need both sides give the machine its inputs through its exported methods.
