# A round waits for the goroutines that its step leaves

**The problem.** A Go step that forgets to wait for a goroutine returns, and its job commits. The goroutine's file [was lost](bugs/goroutines-result-is-lost-in-a-round-with-a-replacement.md) if it came after that. Three fixes had each caught a late result a little later, and none can catch one after the commit.
So the round must not end while a goroutine could still make one.

**The rule.** A rank sends its checkpoint only once its step has no goroutine left, or nothing holds its `Round` any more. After 10 s the job fails, and names the function. A result that comes meanwhile fails it as before.

| Option | Verdict |
|---|---|
| Count the goroutines before and after | The worker's own come and go, and one process may hold many ranks |
| Follow "created by" in a dump of all stacks | The chain breaks at a parent that has ended |
| The profiler's labels alone | They are inherited, so they tell whose a goroutine is. But a step's first request also starts a pool of connections, and a program may start a logger for good |
| A weak pointer to the `Round` alone | A handler or a cached value may rightly keep it, and every round would pay for a collection |
| **Labels, of goroutines that run the program's own module, and then the weak pointer** | Chosen. A program fails only if it both leaves its own code running and keeps its `Round` |
| Wait, and accept what the goroutine makes | Its errors would be lost, and so would the rows that it then does not write |

All but the chosen one were reasoned, and not built.

**Goroutines that wait for the context.** One that reports progress until `ctx.Done()` is ordinary, so the step's context has to end. But to end it at once would make a goroutine that is reading give up without a word, which is the same loss.
So it ends only when two looks find all of them idle: on a channel or a `WaitGroup`, in the program's own code. That is after the step's seals are durable, since their uploads have that context.
A step that serves may need an idle goroutine until the round ends, as one that owns the handler's state. Its context stays, and only goroutines at work are waited for. If calls came meanwhile, those do not fail the job either: the first version failed one whose handler kept a goroutine busy for 10 s. Handlers carry no label.

A goroutine that `WaitGroup.Go` has made and that has not yet run shows none of the program's code, and is the likeliest one to be forgotten. It counts by its stack of one frame.

**Cost.** One profile for each round in which the process has started a goroutine. A collection follows only if one is left. Lockstep's own programs are not looked at.
These are 200 rounds of one barrier, with four workers and their coordinator on two busy cores, in turns, in seconds:

| The step | Output in memory | On disk |
|---|---|---|
| Before | 2.1, 2.2, 2.3 | 2.7, 3.3, 2.8 |
| Starts no goroutine | 2.0, 2.0, 2.0 | 3.0, 3.3, 2.7 |
| Starts one, and waits for it | 3.1, 3.9, 2.8 | 3.8, 4.7, 4.1 |

That is 1.5 to 2 ms of CPU for each worker and round, and 11 ms beside 3,000 goroutines (`BenchmarkAwait`). The first version took a profile in every round, and doubled the first row's time. The runtime's count of goroutines that were ever started now spares it.
The ranks in one process share that count and the profile. With the first version, 200 such rounds in one process took 1.5 to 2.0 s for 0.5 to 0.7 on 4 ranks, and 11 to 13 s for 3 to 4 on 32.
To look only before the commit would cost less. But a worker does not know which round is the last, so that takes another exchange with every rank after the last plan, and was not built.

A program whose goroutine keeps the `Round` for good, as a ticker that logs its rank, was right and now fails. It cannot be told from one that will save at a later tick. The manual had told it to wait for its goroutines, and that a `Round` ends with its step.

**Tests.** Those of `internal/leftover`, and `TestAGoroutinesFileFailsTheJobHoweverLateItComes`, `TestAHandlerStillHasItsStepsGoroutine` and `TestAGoroutineThatAHandlerMayKeepAtWorkDoesNotFailTheJob` in `test/api`.
