# A model of AWS in the lab

**Problem.** The main job's share took 12 s with a store that answers at once, and 18 to 28 s once the store waited
as S3 is reported to. The lab also started workers at once, gave each every core, and never used a process twice. We had
tuned for that. [lab.md](../docs/lab.md#the-model-of-aws) has the figures that `--cloud aws` now takes.

## The store

The proxy parses each message's head, passes it on byte for byte so that signatures hold, and splices the body.
One goroutine serves a connection, a request at a time, so a wait holds up nobody else.

| Question | Choice | Why |
|---|---|---|
| When does a write take effect? | At a random moment of its wait, whether or not the client is still there | Both traps of hedging then occur: a write that is visible before its answer, and one that lands after it was given up |
| Where does it wait? | Small and conditional writes wait whole in the proxy. Large ones stream to the server but for their last byte | A server may hold a lock while it reads a conditional write, and holding 8 MiB parts would cost a copy |
| When does a read? | At once; the answer waits | See below |
| One process or several? | One for each 150 workers, which share their counts of requests in memory | A thousand workers' connections need more than the 20,000 descriptors that one process may have |
| A directory? | Not slowed, and the command says so | Its waits would have to be inside package `store`, in the production path |

**A wrong guess.** Reads at first also reached the server in mid-wait. A clean fault run then reported a broken promise 3:
the recorder, which stands behind the model, saw a read three rounds late. The worker had given that read up after 2 s and
sent it again. A late read changes nothing in a store, so reads now go at once.

**CPU.** A join that moves 2.8 GB, two runs each, on a machine that was heavily loaded:

| | The proxy's CPU-seconds |
|---|---|
| As built | 2.6, 3.0 |
| Waking only for 256 KiB (`SO_RCVLOWAT`) | 2.4, 2.4 |
| That, with two threads | 2.2, 2.3 |
| That, with steps of 1 MiB | 2.2, 2.0 |
| The S3 server behind it | 10 to 13 |

Nearly all of it is the kernel's TCP and wake-ups. The best saves under 2% of a job's CPU and makes the rate coarser, so none was kept.

## CPU in proportion to memory

A cgroup's quota is what Lambda uses. It needs root or a delegated tree, under cgroup v2 it needs the lab's own
process moved out of the group that it was started in, and it stays behind after SIGKILL. It was not built.
The lab reads a worker's CPU clock instead, and stops the worker for as long as it has overdrawn. That works for any user,
and the fault `throttle` is the same limit with another number. A worker with no more threads than cores is never looked at.

The danger is that the lab's SIGCONT wakes a worker that a test has frozen from outside. A second SIGSTOP stays
pending while a process is stopped, so the lab looks for one before it wakes anything. Only a SIGSTOP that falls
within microseconds of the lab's own signals, or before a starved worker has taken the lab's, can be lost.

## Long stalls

Of 1,000 real functions that wrote 512 MiB, nine were over 8 s late. Our stalls ended at 8 s, so a design that simply waits one out looked better than it is.
One even range cannot fit the measured counts, so there are three, which meet at the measured points. These are draws from the models, 400 fleets each:

| Of 1,000 functions | Over 1 s late | 3 s | 8 s | The worst, median |
|---|--:|--:|--:|--:|
| Measured by others | 45 | 24 | 9 | 16.5 |
| Before: one in 10 GB, 1 to 8 s | 53 | 38 | 0.9 | 8.8 |
| Now: one in 12 GB, in three ranges up to 17 s | 44 | 24 | 9.4 | 16.4 |

The measurement is of whole functions. That each delay is one request's, and that a second try escapes it, is our assumption, and the kind one.

**A copy inside the store** took only a write's 40 ms, however large, which would have flattered a recheck by copying. It now takes its range's time at a connection's
80 MB/s, and stalls by its bytes. We have no measurement of that. A copy with no range is still too fast: the proxy has no credentials with which to ask for the size.

## A link in steps

After its burst, Lambda's link passes 7.5 MiB every 100 ms and nothing between.

| Option | |
|---|---|
| `netem` with slots, or `plug` | Made for this, but not in the kernel that we test on. Not tried |
| Drop packets between steps | TCP would see loss, where Lambda's link shows delay. Not tried |
| Set the token bucket anew at each step, to the size that is due and with almost no rate | Built. It needs nothing that the lab did not, but for a packet socket |

Setting a bucket fills it but, as we read the kernel, does not run its queue, so each step also sends one frame that nobody receives.
**A wrong guess:** that the rate could be as slow as the bucket's 32 bits of time allow. At 1.7 kB/s the handshake passed and no data ever did:
the kernel drops a packet that the rate would take over 4.3 s for. The least rate is now 32 KiB/s, and what it lets through is taken from the next step.

**Cold starts** are lognormal with sigma 0.17, which puts 98% within 3.4 s for a median of 2.4. They have a flag of their own, since the figure is Python's, and we have none for Go.
[yardsticks.md](yardsticks.md#the-corrected-model) has what each correction does to the slice.

## What is not modelled

Lambda's growing pauses before it tries a queued invocation again; a prefix that S3 splits under load; connection
set-up and TLS to the store; one limit across lab hosts, which each take an equal share. Writes that still wait
when the proxy ends never land.
