# deploy built a program without the tags that go env -w had set

**How it showed.** An independent review set `GOFLAGS=-tags=grch38` that way. `go build` gave one genome's code, and the function's zip the other's.

**Cause.** `deploy` added its own flags to the variable `GOFLAGS`, which hides Go's stored setting.

**Fix.** It asks `go env` for the flags. The hash of the source follows the tags too, so workers that were built with others are refused.

**Test.** `TestAFunctionIsBuiltWithGosOwnSettings` in test/lambda.

**Cost.** None.
