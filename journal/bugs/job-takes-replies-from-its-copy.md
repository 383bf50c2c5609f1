# A job takes replies from a copy of itself

A job and a copy of its location, resumed at once through one rendezvous, linked to each other's workers and committed each other's replies.

**Who found it.** An independent review of the core, with a Go program in which each rank asks the next for its plan's random seed.

**How it showed.** A job ended with status 0 and rows that had the other job's seed. The known issues had called this [a stall](job-and-its-copy-share-a-rendezvous.md).

**Cause.** Both have one job id and resume at the same log entry, so they issue the same incarnations. Every check of a name passed: the rendezvous's, a relay's, a link's and `Machine.admit`. Their objects had the same keys too, and a scratch block's sum covers only its key, number and data, so the other run's object of equal size read as sound.

**Fix.** A run of a command already had a random name, `Config.Run`, which its standbys get from the log. Tickets, revocations, certificates and frames now have the job's id mixed with that name (`wire.Job.In`), and the keys of checkpoints and scratch objects have it too. The rendezvous, the relays, the mesh and the exchange did not change: to them another run is another job. A takeover keeps the run, and so the workers.

A standby could have carried a run into a copy, since it takes its settings from the log. It now draws a new name if it watches another location than the log names, or if its address is not among those that the workers try. The second rule is for a copy that has the same URL on another server.

**Options not taken.** A field for the run in every frame and certificate would have needed a new check in four places, and longer frames. A new name for every coordinator is simpler still, but no takeover could then keep its workers. A name made from the location's URL does not tell apart copies on two servers.

**Cost.** Protocol version 10, and 17 more bytes in a key. A standby that knows the location by another path, which is no symbolic link, starts new workers in place of adopting them.

**Tests.** `TestAJobAndItsCopyShareNoMessageAndNoObject` makes one rank of each job late, and without the fix both jobs took the other's reply. It replaces `TestGapAJobAndItsCopyShareARoster`, which only gave the rendezvous two certificates of one job. Also `TestOnlyACoordinatorOfItsRunAdoptsAWorker` and `TestOnlyTheStandbyThatAJobNamesKeepsItsRun`.
