# A doctor that reports what it found

**Problem.** `doctor` looked each pair of kinds of NAT up in a table. Behind one public address and one link-local address, all
are cones, so it said "directly, by simultaneous open" three lines above "100% relayed". The table is gone. Each line is now a count or a measurement.

**The link's rate.** Lambda's link has a burst of about 300 MiB, so the 8 MiB that the doctor exchanged could only have timed the burst.

| Option | Verdict |
|---|---|
| A larger all-to-all of a fixed size | 500 MB a worker takes minutes on a slow link, and on 1,000 functions may cost $10 of data transfer |
| Between two workers | Times the relay if that pair happens to need one |
| Everyone sends to rank 0, again and again for 5 s or 1 GiB, and the last call counts | Taken. It costs the same on any number of workers |

In the lab it reported 620 Mbit/s for a link of 625 with that burst, and 19 for one of 20. It times the way down only.
The shares of the routes leave rank 0 out, whose gigabyte would drown the rest.

**The kernel.** Each worker tries the socket options, since Lambda's 5.10 has backports and a sandbox may filter calls.
This machine has them all, so only a unit test has seen the line for one that is missing.

**Memory.** The template now gives a function 2 GiB, and `--memory` still defaults to 8. The stack's own machine has the right setting, but another
would plan for four times the memory that there is. So a worker also reports what Lambda says that it has, and the doctor compares the two.

The thresholds of the advice are judgement, not measurement: the store once 2% is relayed, since 20 of 1,000 links then cross one machine's.
