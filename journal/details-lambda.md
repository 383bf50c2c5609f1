# Lambda in detail

This is how things stood at 835bd5d0, in more detail than the manual keeps. [lambda.md](../docs/lambda.md) says what is true now.

## A program of your own

In its directory, wherever that is, one command builds it for Lambda and makes it the function's code:

    lockstep deploy . --lambda FUNCTION

Then submit it with `lockstep run . --env-file /etc/lockstep.env ...`, from the same source and with the same release of Go: that is the job's coordinator.
Deploy again after each change. A job is refused if the function has [other code than its submitter](../docs/production.md#upgrading).
`deploy` needs `lambda:UpdateFunctionCode` and `lambda:GetFunction`, which the submitting machine does not have. With `--zip FILE` or
`--zip s3://CODE/KEY` it writes the zip, for a stack of its own; [install the command](../docs/install.md) on that stack's machine.

For Python, it packs the command and the wheels that `requirements.txt` beside the program names, up to 480 MB, and gives the function Lambda's Python runtime:

    lockstep deploy program.py --lambda FUNCTION --zip s3://CODE/KEY

That also needs `lambda:UpdateFunctionConfiguration`. For a stack of its own, set `Runtime=python3.13`. The source travels with each job, so deploy again only when
the requirements or Lockstep change. The function's code stands for the program's libraries, so after a deployment the same command is another job, and a running one fails if it meets other packages.
A submitter without `lambda:GetFunctionConfiguration` cannot tell, and refuses a finished job. Whoever may submit jobs can then run any code as the function, as they can on a lab host that has Python.

## What data transfer may add

The cost that a job prints is that of Lambda's time and S3's requests. **Data transfer, which it gives apart, may be
the larger part.** S3 charges none within a region. But workers reach each other at public addresses, and we have no bill that
shows how AWS counts that between two functions. These are projections from us-east-1's list prices, for the 244 GB that
[the full-size job](past-full-size.md) exchanged, each byte counted on both hops of the grid:

| If it is billed as | A gigabyte | That night |
|---|---|---|
| Nothing | $0 | $0 |
| Traffic within a region by public address, a cent at each end | $0.02 | $5 |
| Traffic to the internet | $0.09 | $22 |

A job's summary, and a dry run, use the middle row, and count twice what is forwarded or relayed. Look at
the first night's bill for usage types with `DataTransfer` in their names. If there are any, give their dollars for a gigabyte as `--transfer-price 0.02`.
The summary and `--max-cost` then count that. A join or a query compresses what it sends, and chooses its [plan](details-join.md#two-plans) and its waves by
the cost of time and transfer together. The topology and the number of workers still go by time. `--exchange store` sends all rows through S3, for the price of more requests.

The submitting machine adds about $0.20 an hour at its default size, or $150 a month unless you stop it between nights.

## Starting a thousand

Lambda starts at most 1,000 sandboxes of a function in 10 s, so the launcher asks for 1,000 at once and
then for 100 a second. It retries a call that fails for a minute, with growing pauses, or until `--round-timeout` once the job has had its workers.

For more than 1,000 workers, name several functions: `--lambda F,F-2,F-3,F-4`, for a job and for `lockstep deploy` alike. They get equally many workers, so the
smallest quota and memory count for all. The stack makes one function, and its submitter may also invoke those with that name, a dash and one more character.
Make them with the same role and settings, including no retries.

`--workers auto` asks Lambda for the function's quota and stays within it. If the submitter may read the quota, a join gets no more either, and a program that needs more is refused.
`--concurrency` states it and saves the question. Handovers and deaths need no more. A worker
that is frozen keeps its place until its lifetime ends, though, and its replacement waits that long unless there is one to spare, which `auto` leaves.

Over the quota Lambda accepts an invocation and queues it. So when a worker has not come after 5 s, the launcher asks
with a synchronous call, which Lambda does refuse and which otherwise returns at once. While the answer is no, the job
launches nothing more for that rank, says that it waits for the quota, and goes on waiting until `--round-timeout` ends.
A join [goes on without the rank](../docs/protocol.md#any-number-of-workers) if it can. A job that cannot gives its other places back meanwhile.
These calls show in the function's `Throttles`, about one a second.

A worker that was evicted, lost its coordinator or cannot stop its step exits, so that its replacement does not get
the same process. Lambda counts that in `Errors`.

Lambda does not tell the coordinator why a worker has ended. One whose connection closes before its deadline is taken to have crashed or been killed for its memory,
and the third in a row fails the job. The function's logs say which it was.
