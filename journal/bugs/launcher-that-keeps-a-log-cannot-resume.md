# A launcher that keeps a log could not resume its job

Behind a launcher that passes on no output, an unchanged Python job was refused if the submitter lacked the nodes' libraries, and a changed one got the old answer.

**Found by** an independent test of the operator's tools. `08eb69c1` resumed the first, and has the second.

**Cause.** A node [is asked for its libraries](launcher-node-runs-another-library.md), and answered on its standard output. When nothing came, the submitter's machine answered in its place.

**First fix, since removed.** The launcher was run again, with a URL on the submitter's machine to which the node posted its answer. That was plain HTTP on a port of its own,
against the promise that every connection is TLS. Under `--first-port` no such port may be open, so there the submitter still answered, and the old answer stayed.

**Fix.** Every node answers in the one way that a worker must have too: over TLS, to the coordinator's port (`internal/platform/launch/node.go`). The coordinator asks before it
serves workers, so the port is free. The ticket has a key that is good for this one question. The HTTP server, the answer on standard output and the submitter's answer are gone.

**Rejected.** The store would reach every node, but a command that only reports would then write to a finished output. To keep standard output beside the connection would let
either win, and the loser would print an error.

**Cost.** A node must reach the submitter also for a command that only reports. A launcher that polls its queue is given 2 s to end after the answer. A silent launcher is now run once, not twice.

**Tests.** `test_a_silent_launcher_s_nodes_are_compared_under_first_port_too` and `TestOnlyTheNodeThatWasAskedCanAnswerAndOnlyOverTLS`.
`test_services_listen_only_from_the_first_port_on_and_no_row_passes_the_coordinator` is new too, but passed before: the extra port was opened only without `--first-port`.
