# The lab in detail

This is how things stood at 835bd5d0, in more detail than the manual keeps. [lab.md](../docs/lab.md) says what is true now.

## A worker's environment

| Flag | Default | |
|---|---|---|
| `--nat` | `cone` | The kind of gateway (below), or shares as in `cone=90,symmetric=10` |
| `--workers-per-nat` | 1 | Workers behind one gateway reach each other by private address only |
| `--nat-timeout` | 300s | An idle mapping is dropped with no reset, and does not come back. It is rounded up to whole seconds |
| `--lifetime` | 15m | The worker is killed at this age, frozen or not |
| `--memory` | 8GiB | The worker is killed once its resident size, with that of its child processes, has passed this |
| `--link-rate` | none | Each way, for peers and an S3 store together, behind a queue of 100 ms |
| `--link-burst` | none | A token bucket each way, which starts full, fills at `--link-rate` and empties at up to 16 times that |
| `--link-step` | none | The link gets its bytes all at once at this interval, from 10ms to 1s. When they are spent, almost nothing passes until the next: 32 KiB a second, if the packets are small |
| `--cold-start` | none | The median wait for a new worker, in place of what `--cloud` gives it. 98% wait under 1.42 times that |
| `--cores` | none | The worker is held to this much CPU, in place of what `--cloud` gives it |
| `--concurrency` | none | Invoke is throttled beyond this many workers |
| `--cloud` | none | `aws` adds [a model of Lambda and S3](#the-model-of-aws) |

Each worker is a new process with 1,024 descriptors, in a new network namespace, behind a gateway
that no earlier worker had. (After 16,384 gateways, or fewer if they are shared, the longest idle is
used again.) Its `GOMAXPROCS` is the number of CPUs that Lambda would give it, but less, down to 1,
where all workers together would have more than two for each core. Setting `GOMAXPROCS` yourself overrides that.
Workers that outnumber the cores also run at a lower priority, since in production the services have machines of their own.

| Gateway | Its iptables rule | External port |
|---|---|---|
| `preserving` | `-j SNAT --to-source ADDRESS` | The internal one |
| `cone` | `-j SNAT --to-source ADDRESS:1024-32767` | Random, then the same for every destination |
| `symmetric` | `-j SNAT --to-source ADDRESS --random-fully` | Random again for every destination |

With `+link-local` last in its name, all of a gateway's workers have the same address, as Lambda's do, and cannot reach each other.
`--cloud aws` makes every gateway so if `--workers-per-nat` is more than 1.

A gateway drops an unsolicited SYN, or with `+reset` answers it with a reset. A packet sent with a TTL
of 2 passes the sender's gateway and dies at the router.

The router has no route to the outside. An `http://` store in `AWS_ENDPOINT_URL_S3` or an AWS profile, on the machine's
loopback or elsewhere, gets an address inside the lab, and the variable is changed to match. An
`https://` store, or S3 itself, is reached through a proxy that leads only there and to AWS. Credentials must come
from the environment or a file, since an instance's metadata service is out of reach.

## The model of AWS

Without `--cloud aws` the lab's platform and store are faster than real ones. With it, the workers and the coordinator
get the delays and limits that others have measured on AWS. We measured none of it, so label any result as coming from a model.

| What | Figure | From |
|---|---|---|
| Cold start | 98% evenly from 0.2 to 2 s, the rest from 2 to 4 s | 1,000 functions in lithops-cloud/applications; the even spread is our assumption. Those had run lately. Python functions that had not took what `--cold-start 2.4s` gives |
| CPU | One core for each 1,769 MiB of `--memory`, at most 6 | AWS |
| Over `--concurrency` | Invoke answers 202. The invocation starts when a place is free, or is dropped after a minute | AWS, and our [template](../docs/lambda.md) |
| After a handler returns | The process is frozen. The next invocation gets it at once, with its address and any fault that it has. After 5 minutes it is ended | AWS; the 5 minutes are our assumption |
| GET and HEAD | A lognormal wait with median 27 ms and sigma 0.6 | A million small requests in hpides/skyrise, of which 99% took under 106 ms and 99.9% under 178 |
| Other requests | Median 40 ms and sigma 0.49, after the body has arrived | The same: 123 and 205 ms |
| Stalls | The answer begins 1 to 17 s later, once in 100,000 requests and once more in every 12 GB. About half of them last over 3 s, and a fifth over 8 | The first rate from the same. The rest is fitted to lithops-cloud/applications: of 1,000 functions that wrote 512 MiB, 45, 24 and 9 were over 1, 3 and 8 s late, and the worst 16.5. That reads stall alike is our assumption |
| One connection | 80 MB/s | Commonly reported |
| `UploadPartCopy` | One write. It takes as long, and stalls as often, as its range would on a connection, and moves nothing on the link. A copy that names no range takes only a write's wait | Our assumption |
| One bucket | 3,500 writes and 5,500 reads in each second, then 503. A batch of deletions counts once | AWS, for one prefix |

A write takes effect at a random moment of its wait, also if its client has given up by then. A read takes
effect at once, and its answer waits. The link is not part of the flag: add `--link-rate 625mbit --link-burst 300MiB`,
which is what Skyrise measured in 2024 and 2025. A sandbox that is used again had about half that burst, and after the burst 7.5 MiB passed every 100 ms,
which `--link-step 100ms` adds. AWS has changed its bandwidth since, so measure without the burst too.

The store's part is a proxy in front of the `http://` server in `AWS_ENDPOINT_URL_S3`. **A directory is not slowed**,
nor is an `https://` server or S3 itself: the job then runs with Lambda's part alone. The command's first line says which
it has. The proxy also runs by itself, for any client or any version of Lockstep:

    lockstep store-model --server http://127.0.0.1:7070 --listen 127.0.0.1:7071

That gives a job S3's waits without cold starts. `--limit-share 0.016` leaves a bucket 16 thousandths of its requests, of which
the job is not told, and `inf` lifts the limits. `--refuse 0.02` answers 2% of all requests with 503. When it is stopped, the proxy prints how many requests it served, refused and stalled.
It takes about a CPU-second for each GB. [journal/cloud-model.md](cloud-model.md) has the design.

## Where it differs from Lambda

- A directory is read and written through the file system, so `--link-rate` does not cap that.
- Memory is polled every 50 ms to 1 s, more often near the limit. One process's spike is noticed, but after the fact.
- Without `--cloud aws`, a process serves one invocation, and a call over the quota is refused with 429.
- With it, a queued invocation starts as soon as there is a place. Lambda tries it again at growing intervals.
- CPU is limited by stopping a worker for some milliseconds whenever it has used too much, so `ps` may show it as stopped.
  A SIGSTOP from outside is respected.
- A synchronous Invoke is throttled like Lambda's, but runs nothing. The launcher uses it only to ask about the quota.
- Links have no delay, and all processes share the machine's cores and clock. The lab confines nobody:
  it is a test bench, not a sandbox for hostile code.

## On many machines

Run a host on each machine, as root, with the deployment's `LOCKSTEP_SECRET` and the store's AWS settings:

    lockstep lab-host --env-file lab.env --listen 10.0.0.5:7100 --workers 16 --events workers.jsonl
    lockstep join --env-file lab.env --hosts 10.0.0.5:7100,10.0.0.6:7100 --workers 32 ...

A host runs only the program that it was started with, and only for a caller who proves the secret by
mutual TLS. It takes the flags above, and serves jobs until it is stopped. The launcher assigns ranks
to the hosts, and spreads those of a host that is full or does not answer over the others.

- All of a host's gateways have the machine's address. Each has 64 ports a worker out of `--ports`
  (10000-16000), so a worker can have 64 connections to any one server. Nothing else on the machine may
  use those ports. Gateways cannot be `preserving`.
- Workers of one machine reach each other by private and by external address, and can reach whatever
  the machine can. Their links have the MTU of the machine's.
- The host adds one device and one nftables table, which are removed when it exits, even by SIGKILL. It changes no setting of the
  machine's own devices. The kernel needs nftables' `dup` (`CONFIG_NFT_DUP_IPV4`).
- For the model of AWS, give `--cloud aws` to `join` and to every host. Each host has a proxy of its own, and with
  `--host-count N` takes an Nth of a bucket's request limits. `--concurrency` counts that host's workers.
- A host's `--faults` sees its own workers' events only, and each fault is injected once in the host's life.
  It cannot do `blackhole`, `reuse-address` or `from`.
