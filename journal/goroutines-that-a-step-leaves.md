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
A step that serves may need an idle goroutine until the round ends, as one that owns the handler's state. Its context stays, and only goroutines at work are waited for. Handlers carry no label.

A goroutine that `WaitGroup.Go` has made and that has not yet run shows none of the program's code, and is the likeliest one to be forgotten. It counts by its stack of one frame.

**Cost.** One profile for each round of a program: 9 ms beside 3,000 goroutines on a busy machine (`BenchmarkAwait`), so 3 µs for each. The ranks in one process share it. A collection follows only if a goroutine is left. Joins and queries are not looked at.
A program whose goroutine keeps the `Round` for good, and never uses it for a result, was right and now fails. The manual had told it to wait for its goroutines.

**Tests.** Those of `internal/leftover`, and `TestAGoroutinesFileFailsTheJobHoweverLateItComes` and `TestAHandlerStillHasItsStepsGoroutine` in `test/api`.
