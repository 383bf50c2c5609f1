# Two of a job's services were now and then given the same port.

**How it showed.** An independent review found that about one job in 550 on Lambda or lab hosts, without `--first-port`, was given one port twice. A service then could not listen, and the job failed with "the relay keeps ending".

**Cause.** `Local.Address` asked the kernel for a free port and closed it again, so the kernel could offer it to the next call.

**Fix.** `Local` remembers the ports that it has given out. If the kernel offers one of them, it holds that one and asks again.

**Test.** `TestNoPortIsGivenOutTwice` in `internal/platform/submit`.

**Cost.** None.
