# A job whose first plan never returned waited for ever

**How it showed.** An independent review ran a program whose first `Plan` waits for something that never comes, with `--round-timeout 5s`.

**Cause.** The timeout was the state machine's, which starts after the first plan. Before that the coordinator only kept saying that it was alive. The command's
own look at the inputs, to choose the workers or for a dry run, had no deadline either.

**Fix.** `internal/watchdog` ends each of those phases when the store has not answered one of its requests for `--round-timeout`. So listing many files or
reading a long log may take longer than that. Work that only polls the store is ended after ten timeouts, or an hour if that is more. A call that ignores its
context is left behind after a second, also on Ctrl-C.

**Test.** `TestAProgramThatHangsOutsideItsStepsFailsTheJobInTime`, `TestAProgramThatHangsOutsideItsStepsCanBeInterrupted`, and
`TestEachAnswerKeepsAWatchdogQuiet` for the slow job.

**Cost.** A first `Plan` or a `Forecast` that works for over `--round-timeout` without the store now needs a higher one, as every later `Plan` did.
