# deploy left a Python function with a handler that the zip does not have

**How it showed.** An independent review deployed to a function that was made by hand with Python's runtime. It reported success, and no worker could start.

**Cause.** The handler was set only together with a change of runtime.

**Fix.** It is set whenever a Python function has another.

**Test.** `TestAPythonFunctionGetsOurHandlerUnlessItHasIt` in internal/platform/deploy.

**Cost.** None.
