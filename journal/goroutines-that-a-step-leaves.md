# A round waits for the goroutines that its step leaves

**The problem.** A Go step that forgets to wait for a goroutine returns, and its job commits. The goroutine's file [was lost](bugs/goroutines-result-is-lost-in-a-round-with-a-replacement.md) if it came after that. Three fixes had each caught a late result a little later, and none can catch one after the commit.
So the round must not end while a goroutine could still make one.

**The rule.** A rank sends its checkpoint only once none of its step's goroutines will go on by itself, or nothing holds its `Round` any more. After 10 s of work the job fails, and names the function. A result that comes meanwhile fails it as before.

| Option | Verdict |
|---|---|
| Count the goroutines before and after | The worker's own come and go, and one process may hold many ranks |
| Follow "created by" in a dump of all stacks | The chain breaks at a parent that has ended |
| The profiler's labels alone | They are inherited, so they tell whose a goroutine is. But a step's first request also starts a pool of connections, and a program may start a logger for good |
| A weak pointer to the `Round` alone | A handler or a cached value may rightly keep it, and every round would pay for a collection |
| **Labels, of goroutines that run the program's own module, and then the weak pointer** | Chosen. A program fails only if it both leaves its own code at work and keeps its `Round`. The engine's goroutines need no list: they run none of the program's code, and hold no `Round` of the public API |
| Wait, and accept what the goroutine makes | Its errors would be lost, and so would the rows that it then does not write |

All but the chosen one were reasoned, and not built.

**Goroutines that wait for the context.** One that reports progress until `ctx.Done()` is ordinary, so the step's context has to end. But to end it at once would make a goroutine that is reading give up without a word, which is the same loss.
So it ends only when all of them sleep, or wait on a channel or a `WaitGroup`, in the program's own code. That is after the step's seals are durable, since their uploads have that context.
A step that serves may need an idle goroutine until the round ends, as one that owns the handler's state. Its context stays, and only goroutines at work are waited for. If calls came meanwhile, those do not fail the job either: the first version failed one whose handler kept a goroutine busy for 10 s. Handlers carry no label.

A goroutine that `WaitGroup.Go` has made and that has not yet run shows none of the program's code, and is the likeliest one to be forgotten. So any goroutine of the step that can run counts as at work.

**Cost.** One profile for each round in which the process has started a goroutine. A dump of all stacks and a collection follow only if one is left. Lockstep's own programs are not looked at.
These are 200 rounds of one barrier, with four workers and their coordinator on two busy cores, in turns, in seconds:

| The step | Output in memory | On disk |
|---|---|---|
| Before | 2.1, 2.2, 2.3 | 2.7, 3.3, 2.8 |
| Starts no goroutine | 2.0, 2.0, 2.0 | 3.0, 3.3, 2.7 |
| Starts one, and waits for it | 3.1, 3.9, 2.8 | 3.8, 4.7, 4.1 |

That is 1.5 to 2 ms of CPU for each worker and round, and 11 ms beside 3,000 goroutines (`BenchmarkAwait`). The first version took a profile in every round, and doubled the first row's time. The runtime's count of goroutines that were ever started now spares it.
The ranks in one process share that count and the profile. With the first version, 200 such rounds in one process took 1.5 to 2.0 s for 0.5 to 0.7 on 4 ranks, and 11 to 13 s for 3 to 4 on 32.
To look only before the commit would cost less. But a worker does not know which round is the last, so that takes another exchange with every rank after the last plan, and was not built.

## The second version

An independent review and a second reading found the first version wrong in both directions.

| The step leaves | First version | Now |
|---|---|---|
| Two goroutines that pass rows over a channel | Taken for idle and cancelled. The job succeeded without their file | The job fails |
| A loop over a stopped ticker, or a pool whose channel stays open, that uses the `Round` | The job failed after 10 s | No wait |
| A loop that sleeps until `ctx.Err()` | The same | Waits for one sleep |
| A pool or an HTTP server that never sees the `Round`, which a handler or a cached value has | The same | No wait |
| A flusher that sleeps for ever, likewise | The same | The round that starts it waits for 10 s |

A profile has stacks but no states, and a goroutine that has been woken has the stack of one that waits. We had thought that two looks would settle that. But the runtime stops a processor when it switches goroutines, which in a pipeline is just that moment.
A dump of all stacks has the states, and with `GODEBUG=tracebacklabels=1` the labels too. That also ended the guesses by a stack's depth and by the names of the engine's packages.

With true states, a goroutine that still waits after its context has ended can be let be. That gives up a little: one that waits for a timer's or a library's channel, or sleeps for over 10 s, failed the job in the first version, and its late file is now lost as a timer's is.
A sleeper that gives up at the end of its context is not noticed either. We chose so because leaked tickers and pools are everywhere in right Go programs, which had run before.

We first took only the dump. It stops the process, so the ranks in one could not share it, and 100 rounds of one barrier on 32 such ranks took 29 s of CPU for 6. With a pause between dumps they took 14. So a profile first says whether anything is left:

| Seconds of CPU for 100 rounds in one process, on a busy machine | First version | Now |
|---|---|---|
| 4 ranks that leave nothing | 0.8 to 1.2 | 1.1 |
| 32 of them | 6.2 to 8.3 | 6.1, 7.0 |
| 4 that each leave a goroutine which waits for the context | 2.0, 2.2 | 2.4 |
| 32 of them | 13, 17 | 28 |

## What cannot be told apart

The collector says that something holds the `Round`, but not what. And no look shows what a goroutine will do. So one that is at work for 10 s fails the job, though it may never have made a result: a reader of a pipe, say, beside a variable that keeps the `Round`.
To let it be would lose the file of every forgotten goroutine that takes longer. The message names it, and says to start it in `main`. `TestGapAGoroutineThatNeverEndsFailsTheJobThoughItMakesNoResult` in `test/api` shows it.

**Tests.** Those of `internal/leftover`, and in `test/api`: `TestAGoroutinesFileFailsTheJobHoweverLateItComes`, `TestHarmlessGoroutinesThatKeepTheRoundDoNotFailTheJob`, `TestAHandlerStillHasItsStepsGoroutine` and `TestAGoroutineThatAHandlerMayKeepAtWorkDoesNotFailTheJob`.
