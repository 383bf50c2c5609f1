# `lockstep run` refused a link to a program's directory

**How it showed.** If the link led to a main package below the root of its module, the build failed with "go.mod file not found". Who found it was not recorded.

**Cause.** Go was started with the link as its `PWD`, and looked for the module above that. `go build -C`, which was used before, looks above the target.

**Fix.** The directory's links are resolved first. The current directory is left as the user's own `go` sees it.

**Test.** `TestAProgramIsBuiltThroughALinkToItsDirectory`.

**Cost.** None.
