# Waiting for the quota

**Problem.** Lambda's default quota is 1,000, which is our number of workers, and a frozen worker keeps its place.
With `--concurrency 8 --workers 8` and one worker frozen for 68 s, the job failed after a minute of 429s. Real Lambda answers
202 and queues. Under that model the coordinator made 14 launches where 9 would do, never named the quota, and would have
given up after six for one rank with "check that workers can reach".

After a 202, a worker that does not come may be queued, lost, or unable to reach us. The first needs patience, the second
another launch, and the third an early end with the right advice.

| Option | Verdict |
|---|---|
| Launch again for ever, ever more slowly | Piles up invocations, can only guess at the reason, and makes a wrong `--advertise` take 20 minutes to fail |
| Infer it: an evicted worker has not been seen to end | Misses other jobs that use the quota, and a takeover forgets it |
| Read the account's limits or metrics | The limits say nothing of use, the metrics are a minute old, and both need more permissions |
| Ask with a synchronous call, which Lambda refuses with 429 | Taken. It needs the same permission, and the handler returns from it at once |

The question comes before every repeated launch, and one answer serves all ranks for a second. While it is 429 nothing is
launched and nothing is counted against the six launches. Once there is room the rank is launched again, since Lambda may have
dropped the queued invocation or be minutes from trying it. That it answers so is from AWS's documentation: we have not run it there.

A launch used to be repeated after 2 s, which one cold start in fifty exceeds. It is now 5 s, so an invocation that is
really lost costs 3 s more.

## A job that cannot start

That patience is right for a replacement, whose job has work to lose. At the start it was wrong: with one place missing,
999 workers waited for 20 minutes, which is about $160. A number over the quota is now refused. Since other functions
may use the quota too, a job also fails if its first roster has not grown for a minute. A fixed minute from the launch would
not do: Lambda needs 90 s to start 10,000 workers. A coordinator that takes over stays patient, as it cannot tell whether the roster was ever full.

A job that is finished needs no workers, so it is reported whatever the quota. And a job was known by its ranks alone, so the same
`--workers` with other `--spares` was another job. Taking any job of fewer ranks for the same one would have made `run --workers 16`
resume a job of 8. So the claim now has the spares too, and a command with the same total keeps the job's division. Both need
one listing before the launch, which runs while Lambda is asked for the quota. It gets 5 s: at first, a store that was down was reported after two minutes and not one.

## A process that is used again

A worker whose step ignored its cancellation returned from the handler with the step still running, and its
replacement began in the same process. That was the known case. The model showed a second: a worker cut off from its peers was
evicted and returned, and the platform gave its process, still cut off, to the replacement. The fault run
`cut-off-from-peers-in-the-cloud` had not ended after 180 s.

So the rule is not a list of bad endings. A process stays only if its coordinator dismissed it without fault (the job ended,
it handed over, or it was a spare) and its step has stopped. Any other exits, at the price of one cold start. The run now takes 21 s.
Lambda may start the new process on the same machine; we cannot choose.
