# `deploy` told Lambda of another object than the zip that it had written

**How it showed.** An independent review read the code, and a test gave `--zip s3://code//a.zip`. Lambda was told the key `/a.zip`. With `s3a://` it was sent the zip itself, which it refuses above 50 MB.

**Cause.** The URL was put in its usual form for the write alone.

**Fix.** It is for both.

**Test.** `TestLambdaIsToldTheKeyThatTheZipWasWrittenTo` in internal/platform/deploy.

**Cost.** None.
