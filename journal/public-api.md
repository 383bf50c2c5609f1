# The public API

## The problem

An independent review found three ways to end a job (`Round.Stop`, a nil plan, `Plan.Commit`) and two to give a step
(`Step`, `Start`). A file's `Close(rows)` looked like `io.Closer` and was not. The first example added numbers as `big.Int`
bytes. A job could be started only from the command line, and the test package reached the runtime through a global.

## What was decided

| Question | Chosen | Rejected |
|---|---|---|
| Ending a job | A plan with `Commit`. A program without a `Plan` has one round | `Stop` was a vote, which a rank could forget. A nil plan could carry no notes, and `return nil, err` with a nil error committed a job by accident: it is now an error |
| Keeping things between rounds | `Step` alone, and the function `Cached` | `Start` alone, which makes the smallest program return a closure |
| Typed collectives | Functions beside the methods, since a method cannot have type parameters. Values are deterministic CBOR | gob writes maps in random order, so a replacement would send other bytes. JSON has no infinity, and changes strings that are not UTF-8 |
| The result | A `Result` with the fields that programs use, and the whole report as JSON | An alias of the internal report, whose fields godoc does not show |
| Running in a test | `InProcess` is a platform like the others, and `locksteptest` a user of `Run` | An exported function that returns internal types |
| The command | It fills in a `Job` and calls `Run` or `DryRun` | A shared internal package under both, which would let the public API fall behind the flags |

## What it costs

`Run` starts the caller's own executable as the coordinator, the services and the lab's workers, so `main` has to begin with
`Serve`. Finding an installed `lockstep` command would avoid that, but would mix two versions in one job. Without `Serve`, each
child would call `Run` and start children of its own; it finds a variable in its environment, and refuses.

Every program now links the lab. The model of S3 used to be switched on by changing the process's environment, which a library
must not do. It is now passed to the children only, so the submitter's own few requests are not slowed.

## Errors that named flags

`Run` told a Go caller to "give --overwrite". Naming fields at the source and having the command translate looked right, but a reason is made in a
coordinator and kept in the store, where `status`, `report` and Python read it. A typed error would have had to cross all of that. So reasons go on naming
flags, and the one place where they reach Go code rewrites them: `--link-rate` becomes `Job.LinkRate`. A new flag needs nothing if its field has its name.
