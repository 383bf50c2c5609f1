# An outage during a build was a refusal

`run` and `deploy` exited with 2 if Go's module proxy or pip's index was down.

**Found by** an independent test of the operator's tools. `08eb69c1` has it too.

**Cause.** Every error of those tools was a refusal, since their exit status is always the same.

**Fix.** Their output is searched for a failing server, network or disk (`internal/build/outage.go`). pip prints only that it found no version, so its log is read too.

**Rejected.** Status 1 for every failed build would have a scheduler repeat a syntax error.

**Cost.** An outage in words that the pattern lacks is still a refusal. A misspelt index has status 1.

**Test.** `TestAnOutageOfTheModuleProxyIsNoRefusal` and `TestAnOutageOfPipsIndexIsNoRefusal`.
