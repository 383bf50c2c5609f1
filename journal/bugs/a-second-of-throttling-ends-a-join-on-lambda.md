# A second of throttling ends a join on Lambda

A join with `--workers auto` failed at once if Lambda answered one question about the function with 429 or 500.

**How it showed.** An independent test found it, with a stand-in that throttled for a second.

**Cause.** The SDK's retries were off for the whole client, and only launches had a loop of their own. The question about the function's memory failed in the same way, silently.

**Fix.** Every question goes through one loop, under [the one rule for errors that may pass](../errors-that-may-pass.md).

**Test.** `TestEveryCallOutlastsAnErrorOfLambdaThatPasses`, and `TestWhatLambdaRefusesForGoodIsAskedOnce` for the other side.

**Cost.** Each question waits 30 s in a lasting outage, and about 5 s for an endpoint that never answers.
