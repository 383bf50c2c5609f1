# The protocol in detail

This is how things stood at 835bd5d0, in more detail than the manual keeps. [protocol.md](../docs/protocol.md) says what is true now.

## Words

| Word | Meaning |
|---|---|
| job | One run of a program into one output location. Resuming it does not make it another |
| rank | A numbered place in a job, from 0. A worker holds it, and if that worker dies another takes its place |
| incarnation | One worker's hold on a rank. A higher one replaces a lower one |
| holder | The worker that has a rank now |
| absent, closed | A rank is absent if it has no worker, and none is worth waiting for. A round that is saved [without it](#any-number-of-workers) has closed it |
| spare | A worker that waits for a rank |
| submitter | The command, such as `lockstep join`, that starts a job's services and waits for its end |
| epoch | One coordinator's time in charge: the number of the log entry with which it took over. It is the top half of every incarnation that it issues |
| round | One step of the program on every rank, ending in a barrier. Rounds count from 1 |
| attempt | One run of a round by all ranks, named by the round and the job's attempt number. That number rises whenever every rank starts a round again, and never falls |
| operation | One step of a collective. Ranks number them alike, because they call collectives in the same order |
| stream | The batches from one rank to another in one operation |
| call | A request from one rank to another, and its reply |
| link, route | A link is a connection between two workers. A route is their link, or a way through other workers or a relay |
| grid, corner | A [topology](../docs/nat.md#topologies) in which a rank has links only to its own row and column. The corner is the rank that forwards between two that share neither. A [heavy key's grid](details-join.md#heavy-keys) is another thing |
| plan | What the program decides for one round. The join's `--plan` is another thing: [shuffle or lookup](details-join.md#two-plans) |
| create-once | A write that fails if the object exists already |
| staged, published | An output file is staged while it is in the store but no reader sees it. Publishing makes it visible |
| the main job | The join that the system is designed for: 6,000M x 900M rows on 1,000 workers |
| checkpoint | A rank's state, output files, report, and the totals of what it sent and received, at the end of a round |

## The log

`OUT/_lockstep/JOB/log/` holds numbered entries, each written with create-once and protected by a hash.
Each names the version of its format, now 6. This release reads 4 and 5 too, and no other. Each also names a revision, now 2, and only a job whose entries all have this one is resumed.

| Entry | Says |
|---|---|
| takeover | This coordinator is in charge. The first one also names the job's inputs and plans round 1 |
| save | Here is every rank's checkpoint for this attempt, and the next round's plan. If the plan says *commit*, the output is the files that the saves name, less those that a plan has discarded |
| redo | This attempt is given up, and the job goes on from the round named, with the plan that it had or a smaller one. A round whose plan names more memory than the workers have, or was made for another number of ranks, gets one before it is opened. If the round named is an earlier round, the entry is a [rollback](#rollback) |
| floors | No incarnation below these may hold their ranks again. A rank gets a new holder only once its earlier ones are barred like this. A save or a redo may have floors too. Every entry has the deaths and replacements since the last. A replacement gets one of these at once, which repeats its rank's floor |

To write entry *n* a coordinator must have read the *n*-1 before it. A newer coordinator has taken that
number, so an older one can never save again. That is why the log stays after the job. A job whose log has been
deleted is fenced by its claim on the location instead: see [location.md](../docs/location.md).

A new job's workers are launched as soon as the location is known to be free, so that they start while the job is
planned. None gets a rank before the first entry is written. If the job is refused, they find no coordinator and exit.
Those that come before the plan [download one file](downloads-before-the-plan.md) meanwhile, if `Program.Ahead` guesses that they will read it. A join does that for
files of 16 MiB or more in S3, unless it filters, chooses columns, or is a semi or anti join.

## A round

1. The coordinator sends each holder the attempt, its share of the plan and the names of its state.
2. Each rank runs the step. State and output go to the store under names that no other writer has, or
   staged, where no reader sees them.
3. When those are durable, the rank sends its checkpoint. It goes on serving its streams and [calls](#calls).
4. With a checkpoint from every rank, the coordinator checks that the totals of what was sent add up
   to those of what was received. It asks the program for the next plan, and writes one entry.
5. Only then does it open the next round, and ranks empty their replay buffers.

A job's first round opens for each worker as it arrives, and its frames wait in the mesh for their routes. A rank finishes round 1 only once it
has a route to every neighbour, or has waited 12 s for them. With `--require-direct` nobody begins until all have. After a takeover or a resume, the round
opens only when every rank has a holder. A round that may close ranks waits neither for an absent rank nor, once one is missing, for routes.

After the entry that commits, it publishes the staged files and then `_SUCCESS`, if the location is still the
job's, and removes the checkpoints. Every one of these steps can be repeated, by any coordinator, at any time.

## Work that changes rank

A step may report work as not done, so that the next plan gives it to other ranks. [The join's lookup](details-join.md#rows-that-are-left) does.

| The step calls | For |
|---|---|
| `Round.Unfinished` | How many ranks have yet to finish, once they are a third or fewer, or seven eighths in an elastic program |
| `Round.MostDone` | With that, the most rows that a finished rank has advanced by, and has produced |
| `Round.Call` | [Asking](#calls) any rank for what another is late with |
| `Round.ManyToMany` | An all-to-all from some ranks to some, with frames for those pairs only |
| `Round.OutputAt` | A file whose name sorts by a position, whoever writes it |

## Any number of workers

An [elastic program](../docs/programs.md#work-that-any-rank-can-do)'s plan may name the least number of ranks that must finish its round. No other round closes a rank.

1. A rank is **absent** from when it loses its worker, other than by a handover, until another comes. So it is if enough others have one, and its own is overdue:
   2 s after the last came, or 5 s if at most half are there, or 0.5 s if the quota has refused it.
2. Once all other ranks have finished, and those are enough, the absent ones are **closed**: the save has an empty checkpoint for each. The log must bar all who have held them.
   A successor is waited for until a second after the loss.
3. The next plan is told which ranks are absent or silent. A worker is still launched for each, in the end every 20 s, and gets work from the round after it comes.

After a takeover, an absent rank's floor stands in the roster, and fences its earlier workers. Ranks are [never renumbered](any-number-of-workers.md), and their number changes only when a command resumes the job.
Workers hear which ranks are absent or have been silent for 0.8 s. Unless its kernel is silent too, a worker gets 0.1 s for each one that is late with it, and three times the delay that one in twenty have lately come back from. They can ask the coordinator for another rank's share, and for the note that it last posted. Notes are not logged.

Any job that the quota leaves too few workers **yields**, so that jobs do not each hold a part of it. After 2 to 4 s it dismisses its workers, which counts as handovers. It asks again
after 2 to 4 s, doubling to 16 to 32. A job that has had enough workers yields only after 2 to 4 minutes.

## Milestones

A step may call `Round.Milestone` between two collectives, to save the state that it has reached. Once every rank's is durable, a replacement's
`Round.Resume` returns that state, and its step leaves out the collectives before it.
The state that was saved before it counts as saved. A milestone that follows a file or a report is not used, since the replacement would lack those.
If a rank still needs a stream that was left out, or the state is damaged, the round is redone. [The journal](milestones.md) has the alternatives.

## Spares

A [large join](spares.md) launches more workers than it has ranks. A worker that arrives gets the rank in its ticket, or else any
vacant one, or else waits as a spare. So the job does not wait for its slowest cold starts. When a rank falls vacant, the newest spare
gets it as soon as the log bars its last holder, under a new incarnation, and another spare is launched. A spare has no certificate, sends nothing, and ends with its
connection. The job never waits for one, or fails for want of one.

## Rollback

The inputs are pinned, so whatever a job has made can be made again. When a worker or a plan finds a checkpoint gone or
damaged, or the coordinator finds that of a staged file, **the job goes back to the round that made it**.

1. The coordinator logs a redo that names the object and that round. It withdraws the saves from there on, and the commit.
2. Every rank runs those rounds again under a new attempt, and they are planned again as they come. A step that runs again may put its rows in other files, so no file of a withdrawn round is kept. The new ones have other names.
3. Before the job is published, the withdrawn files are [destroyed](details-location.md#after-a-rollback), staged or visible.

If the plan finds that of the round which it was about to save, only that round is run again, up to five attempts in all.
If a round needs something that is lost too, the job goes back further. After three rollbacks to one round in which it got no further than before, it fails,
and can be resumed. [The journal](rollback.md) says why the rule is not finer.

## Streams

[`internal/proto/wire/frame.go`](../internal/proto/wire/frame.go) has the wire format on one page. Every stream starts with credit that both ends
assume: its share of the receive buffer, which is 134 kB at 1,000 ranks and never over 320 KiB. So a pair with one batch needs one frame.

    sender                               receiver
      Data 0, Fin                  →

A longer stream goes on by offer and grant.

      Data 0                       →
      Offer  batches 1-3, sizes    →
                                   ←     Grant  acked 1, limit 4
      Data 1, Data 2, Data 3, Fin  →

- **Order.** A sender serves its receivers round robin, and a receiver its senders. Each begins at its own rank, so that they do not all pick the same peer.
- **Pacing.** A sender has at most one window in flight: what its link carries in 100 ms, up to 4 MiB, or 1 MiB if that is not known. About four frames in a window carry
  a marker, which the receiver answers with an Echo. An Echo acknowledges everything that was sent before its marker, whichever receiver that was for.
  A replacement or a new attempt ends the wait for Echoes, since some will never come.
- **Flow control.** A rank holds at most one [receive buffer](#memory) of batches that came on initial credit, as much
  again for operations that it has not reached, and half as much on grants.
- **On the grid** a sender goes column by column, so that a column's batches share a write. The corner holds what it has for one receiver until
  its whole row has ended, or 128 KiB have come, or 100 to 400 ms have passed.

Each Data frame carries the digest of the stream so far. A digest begins with the collective and its root, so no collective is given another's batches. The report counts the frames by kind.

Links may lose frames. A receiver that hears nothing asks where a stream stands, and asks for it again
only if the answer shows a gap. Every frame carries job, attempt, and the incarnations of both ends, and
`exchange.Machine.admit` is the one place that compares them.

## Calls

A call is a Request and a Reply, one frame each, and passes the same check. It is in no total and no replay buffer, so it may be made twice, or given up.
A request is handled at least once, and its reply is taken at most once. [The journal](calls.md) has the reasons and the figures.

| When | Then |
|---|---|
| The server has yet to call `Serve` in that attempt | Requests wait there, up to a receive buffer of them. It drops the rest, and asks for them as soon as it serves |
| The server is replaced | The caller sends its open requests to the successor, and takes no more replies from the predecessor |
| The caller gives up, or is replaced | What is unsent at either end is dropped, and a Cancel ends the handler's context. If that is overtaken by its request, the handler runs on |
| A link reports a loss, or a call has been open for 0.5 s and 5 ms for each rank | The caller sends a Query, which lists its open calls. The server answers only if it lacks some, and those are sent again. It keeps no reply that it has sent, so a lost one is made anew. The timer causes at most ten queries a second |
| A reply differs from its hash, because the handler changed it later | The round is redone, as for a batch |

- **Pacing.** Calls share the streams' window and their order of receivers, but one receiver gets only a quarter of the window, or one message.
  If slow or dead receivers fill the window all the same, bare markers go to others within 200 ms, unless that has lately proved needless. A message of up to 512 bytes does not wait for the window.
- **Memory.** There are no grants. What is in handlers, and the replies, are bounded by the calls that the program has open.
- **On the grid** a rank that sends or forwards over 250 of these frames a second holds them, so that they share writes: for up to 4 ms for each column, which is 128 ms at 1,000 ranks.
  A corner keeps up to 32 MiB of them for receivers that are stuck without using up their senders' credit.
- **The engine merges small requests** on the grid, if replies should have at most 512 bytes. An asker makes one call for each column, and the corner there one for each server, on behalf of its row.
  Each of those calls is checked by its own receiver. A request or reply in it also carries its author's incarnation, and is dropped at its end if that is known to be replaced. A request whose server or corner is overdue or missing is made again by itself, and only that can lead to a second copy.
  The report counts such bytes as direct, at the corner and at the receiver. [The journal](merged-requests.md) has the figures.

The report counts requests and replies as data, and a call's other frames as grants. A rank's `received_bytes` lack the requests that came after its checkpoint.

## Memory

[`internal/limits`](../internal/limits/budget.go) divides a worker's `--memory`. The figures are MiB.

| Part | Has | Of 512 | Of 10,240 | When it is full |
|---|---|--:|--:|---|
| The program's share, `lockstep.ProgramMemory` | Half | 256 | 5120 | The program sees to that. [The join](details-join.md#memory) divides it further |
| Replay buffer | 30% | 153 | 3072 | Acknowledged batches and finished streams are discarded, and a death then restarts the round |
| Receive buffer | A sixteenth, up to 128 | 32 | 128 | Senders wait |
| Uploads on their way to the store | An eighth, up to 512 | 64 | 512 | Writers wait |
| Go's heap, which has all of these | 85%, less 24 | 411 | 8680 | The collector runs more often |

The first four add up to more than the heap, because they are not full at once.

With `--exchange store`, the objects that are being written, the ranges that are being read and the batches that wait for the program
each take up to a receive buffer. Two of each are let through however large they are.

## Failures

[Two rules](giving-up.md) give a job up. Either way it can be resumed.

1. **Outages and deaths** end it only after `--round-timeout`, 20 minutes, without progress. A saved round is progress, unless it could close ranks, lost a worker and got no rows done.
   In planning and publishing, any request to the store that succeeds is. What has never worked for this command, such as a wrong endpoint, gets only about a minute.
2. **A step's errors** end it the third time in a row for the same work, or once most ranks have had one in a round. So does its third **crash** or kill for memory.
   The counts go on through rounds that are no progress, or that take up work which was left.

| What happens | Noticed by | What follows |
|---|---|---|
| A worker exits or is killed | Its connection closes | A replacement runs the step; its peers offer it their streams again, and accept its streams from where its predecessor stopped. Or it [leaves its work to others](#work-that-changes-rank) |
| It has crashed, or was killed for its memory | A lab host says so when asked. On Lambda, any connection that closes before the deadline is taken for that, unless the worker has said why or the coordinator has just woken | The same, and it is counted |
| It vanishes without a packet | Its kernel acknowledges nothing for 2.5 s | The same. Unless a spare waits, the replacement is launched after 0.8 s, and rejected if it comes while the rank is held |
| It holds the others up, and the plan allows replacing it | [Its lag](#who-is-too-slow), in 12 s or more | The same. It exits at once, to free its place in the quota |
| It is frozen | It sends no heartbeat for 3 s; longer while others are slow too | The same. If it wakes, its frames are dropped and it is dismissed |
| It reaches the coordinator but not its peers | It and a neighbour report that they have no route to each other; about 10 s in all | The end that lacks more routes is replaced. On the grid, frames meanwhile take the other corner |
| Its links come up, and deliver next to nothing | It or its neighbours report them stuck, while the job stands still; 15 s or more | It is replaced. If new workers deliver nothing either, the job fails within minutes |
| It had finished the round | | The rank stays finished. The replacement only replays its sends, and nobody waits for it unless they need them |
| The replacement sends other bytes | The stream's digest, or the totals | The round is redone; the third time, the job fails |
| It does not send a stream that a rank waits for | That rank asks for it; after 5 s | The same |
| Ranks call different collectives, or one returns early | The coordinator, since each heartbeat lists the step's new calls | The job fails, and names two ranks and what each called. If a worker was replaced in the attempt, the round is redone first |
| A replacement needs batches that did not fit in a peer's [replay buffer](#memory) | That peer | The round is redone |
| A worker nears its deadline | Its hello names its age and the life that it has left | If it might not last the next round, it is dismissed before that round and replaced once it has gone. So are all workers that are past half of their life |
| A round is too long for a worker's life | A worker that has spent four fifths of its life on the round is about to end; or any worker is, and `--round-timeout` would pass within its replacement's life | The program plans the round again smaller, and a redo logs that plan. The fourth time in a row, the job fails |
| A rank keeps losing workers | Over ten since the last progress | Each launch waits 0.1 s longer, up to 5 s |
| An invocation is delivered twice | Its ticket has been used | The second is rejected |
| An invocation never arrives, or the platform is down | No hello for 5 s, and then for 10, or up to 20 before the roster has been full and from the tenth launch; 10 s while no worker at all has come | It is made again. A coordinator that has lost all of its workers resigns after six. A worker that dies before its hello looks the same. A denied launch fails the job if the rank is needed |
| The platform is at its quota | It answers 429, to a launch, or to the check that precedes a repeated launch | Nothing more is launched until there is a place. The job [goes on without the rank, or yields](#any-number-of-workers). Only `--round-timeout` ends the wait |
| A rank that is needed never gets its first worker | No other rank has got its first for a minute, and the quota is not the cause | The job fails, and can be resumed. Once the roster has been full, only the two rows above apply, also after a takeover |
| A link or a NAT mapping is lost | The kernel's retransmissions | A new link or route; streams carry on. The coordinator's connection is made again within its 2.5 s |
| The rendezvous is lost | | Links that exist go on. Workers register again when it or another answers |
| The coordinator dies or freezes | `join`, or a [standby](../docs/production.md), within about 3 s | Another takes the log's next entry. Workers find it, keep their incarnations, and send their revocations, checkpoints and calls for a redo again. One that had no rank yet is launched again |
| The coordinator is cut off | It hears none of its workers; or gets no reply from the store for a minute in which they do, or in which it has none | It resigns, and the same follows |
| No coordinator comes | | Workers end after 30 s. The same command resumes from the last saved round |
| A worker dies, or reaches its lifetime, while the store is down | | Its successor waits until the store takes the entry that bars it, and the redo if one is needed |
| The store stalls, refuses or is down | | A slow request is [hedged](../docs/store.md#slow-requests), and one that fails is tried again. Workers and the coordinator wait, and the command says for what |
| One worker cannot reach the store | It gets no reply for a minute in which the coordinator does | It is replaced, unless that goes for most workers. If no worker has ever reached the store, it counts as an error |
| The store denies a request or is full, or a directory gives an error | The step | That is the step's error, and its worker is replaced |
| A staged file is gone or damaged | Publishing: see [store.md](../docs/store.md#damage) | A [rollback](#rollback), once the file is known to be unable to appear |
| A checkpoint is damaged or gone | Its hash, when a worker or a plan needs it | A rollback |
| An object of `--exchange store` is damaged or gone | Its reader | The round is redone. The fifth time in one round, the job fails |
| A log entry is damaged or gone | Its hash | The job fails and names it. Only the loss of the log's newest entry cannot be seen: its round is done again, and workers that had gone on are replaced |
| A rank's part of a plan is over 45 MiB, or its checkpoint message over 64 | The sender | The job fails at once and says so. The plan is not logged |
| An input changes under a running job | Its version, when it is next read | The job fails and names it |
| An input was added, changed or removed before the command is run again | The list in the log's first entry | The command is refused and names it, whether the job had finished or not |
| The output location is emptied, moved or overwritten | The job's claim | The job fails and says so, unless [the overwrite is refused](../docs/location.md#the-rules). No takeover or standby begins it again |
| Planning the job, or publishing its output, gets nowhere | `--round-timeout` passes without a request to the store that succeeds | The job fails and can be resumed, also if the program's code ignores its context |
| Anything else that stops progress | `--round-timeout` | The job fails with what it knows |

## Who has failed

[`internal/coordinator/detector`](../internal/coordinator/detector/detector.go) decides, from heartbeats and from what the kernel says of each
control connection. A *lease* is four times the longest delay that any worker has shown in the last 10 to 20 s,
from 3 s up to 30.

1. A worker is **gone** if its kernel has acknowledged nothing for 2.5 s. On a slow link, answers wait behind the data. So this wait and the next are at least twice
   the longest that its kernel has taken to answer in the last one to two minutes, or any worker's has in the last 10 to 20 s, up to 30 s.
2. It is **frozen** if it has sent nothing for a lease.
3. It is **cut off** if it is the more suspect end of a broken pair.
   - Each heartbeat names the neighbours that the [mesh](../docs/nat.md#healing) has no route to, once it has tried every way.
   - A pair is broken when both ends have reported it for a lease, or one end for four. That wait is added once more for each worker that either
     rank has lost this way since the last saved round.
   - Suspicion is one plus the number of neighbours that a worker has no route to, divided by four for each such worker
     that its rank has lost. On a tie the one whose probes fail goes (see below), or else the older.
   - A worker that has not reached the rendezvous has no routes. A report about it counts as mutual, and it is the one replaced.
   - The wait starts again while either end still gains its first links, and for up to a minute while no worker hears the rendezvous.
4. It is **starved** if its links come up but deliver next to nothing, as when its path drops large packets, or half of all.
   - Each heartbeat names the neighbours to which a link is *stuck*: for a second, none of its bytes have been acknowledged, though the other end has room.
   - A worker's lag grows while it is at either end of such a link. All that the job moves, between workers or with the store, takes its worth
     off every lag: a second for each 64 KiB, or for an eighth of what a link carries in a second if that is less. So congestion does not count. Bytes that must be sent again count once.
   - A bad link looks the same from both ends. So once a lag is over 3 s, all workers [probe some of their links](../docs/nat.md#healing), and each reports the loss on its best, and on its best to a relay.
     While some worker has a sound link, the lag of one that fails three quarters of its probes also grows while its links are down.
   - Of a stuck link's ends, the suspect is the one that fails over three times as many probes, or else the one whose links have been stuck for longer in this round.
     It is replaced when its lag is over four leases.
     That wait doubles with each worker that its rank has lost this way in the round. Once both ends have been replaced and the probes blame neither, a link that still delivers something costs no more workers in that round.
   - If over a third of the workers are suspects, or the others' links are not five times better than the average, or their probes fail about as often, those of the relays too, the whole network is poor. Nobody is then replaced unless links have been stuck and nothing has been delivered for 35 s,
     or for 140 s while the probes show loss everywhere and some get through. A worker that no relay answers says nothing of the network.
   - However many the suspects are, one is replaced if over 40% of the probes fail on all its links while another worker has a sound one.
     So is a rank's first worker whose probes of peers fail that often, if the other end of its stuck link is a replacement already and the relays show no poor network.
   - The second time that nothing is delivered although the suspect is such a replacement, the job fails and says so.

For a worker that alone holds up a round which could close its rank, the 2.5 s and the least lease are 1.5 s. Otherwise the first two waits double while many workers are silent at once, and if all are, the coordinator resigns instead.
A worker that is only slow has not failed. Nor is a large message silence: one to or from the coordinator may take any time,
as long as it never stands still for 10 s. A worker that is receiving one says so as often as it would send a heartbeat.

Correctness depends on none of these timers. A wrong suspicion replaces a healthy worker, which costs time.

## Who is too slow

By default nobody is, since a rank that has more to compute looks the same. A join has [others do a slow worker's work](#work-that-changes-rank). Any other program
waits, until the worker [has failed](#who-has-failed), which includes links that deliver next to nothing, or its lifetime ends.

A Go program can ask for more with `Plan.ReplaceSlow`, as a join does with `--exchange store`. [One rule](../internal/coordinator/machine/slow.go) then applies:

- A rank **waits** if it has finished, or has sent nearly all of its data and lacks that of a third of the ranks or fewer.
- A worker's **lag** grows while it works and half of the ranks wait, and otherwise falls. It also falls while the worker goes on producing rows beyond twice their average.
  A lag lasts into the next round, but a lead does not. A worker that comes late has the round's age as its lead.
- At a lag of 12 s it is **replaced**, so when it has taken twice as long as the others and 12 s more. Those 12 s grow fourfold with each worker that the rank loses this way.

No time counts while all ranks wait, a worker is silent or lacks a route, or the store is out or refuses a worker. [The journal](one-rule-for-slow-workers.md) has the figures.

## Authentication

A deployment has one secret. Services hold it; workers never do. Every connection is TLS 1.3 with a
certificate at both ends.

- A worker is launched with a **ticket** for one incarnation of one rank, though a job with [spares](#spares) may give it another. It makes a key, proves it in the handshake,
  and trades the ticket for a **certificate** that names job, rank, incarnation, the job's size and an expiry. Only the coordinator that issued a
  ticket honours it, and only once.
- When a coordinator evicts a worker, it bars it in [the log](#the-log), and admits its successor only after that. It also sends all the others a
  signed **revocation**, in case that entry is never written, or is lost; in a job of over 128 ranks, 64 to 128 of them. They show these to the next
  coordinator, so an evicted worker that gets there first loses its rank and its checkpoint as soon as one of them
  arrives. Nothing in a worker's hello can cost another its rank without such a signature.
- The log entry of a **resume** bars every earlier worker.

Certificates and hellos carry the protocol's version, so frames need not. Only equal versions work together.
A hello also names the worker's build, and only [the submitter's](../docs/production.md#upgrading) gets a rank. That guards against mistakes, not against a worker that lies.

Workers of one job otherwise trust each other: one that forwards a frame can read it, whereas a relay cannot.
