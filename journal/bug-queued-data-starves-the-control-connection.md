# On links of 350 kbit/s or less, healthy workers are replaced as "stopped answering" or "stopped running".

**How it showed.** Four workers exchange 100 KB with each other while all links are slowed to 200 kbit/s. All four were replaced, and the job finished after 103 s.

**Cause.** The control connection shares a link's queue with the data. The lab's queue holds at least 128 KiB, which is 5 s at that rate, in each direction. One burst fills it, so
heartbeats and acknowledgements stop for longer than the failure detector waits, before any slow round trip could have warned it.

**Open.** It costs time only. A longer wait would delay every true verdict. The cure is to keep the queue short, but the rate is not known when a link slows down by itself, and several
senders fill one receiver's queue. That needs congestion control by delay across all of a worker's connections, which we have not tried.
