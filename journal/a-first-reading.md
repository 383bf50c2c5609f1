# A first reading

Can the repository explain itself? An engineer new to the project started at the README, with nothing else to go on, and
checked four answers against the code.

| Question | How it went | What changed |
|---|---|---|
| Where does a row go? | The walkthrough answered it. But three of its names had been renamed in the code, and it said "split" for what the code calls a segment | Corrected. A test checks those names, so it was failing at that commit |
| Where is each promise kept? | No page said. `promises.md` tells how each is *checked*, and the best map of the code was the list in `test/mutants` | [A table](../docs/walkthrough.md#where-each-promise-is-kept), whose names the same test checks |
| What would a new kind of NAT touch? | `nat.md` named package `punch`. A search found more: the rendezvous rejects a mapping that it does not know, and the lab and `doctor` have lists of their own | [A list](details-nat.md#a-new-kind-of-nat) |
| What would a new kind of join touch? | `join/kind.go` was easy to find. The lists in the planner, the command, the Python package and the verifier took a search | [A list](details-join.md#a-new-kind-of-join) |

## What else got in the way

- **Words that were never defined**: the main job, create-once, a symmetric worker's helpers. *Grid* and *plan* each mean two things. The
  [list of words](../docs/protocol.md#words) and the pages that use them now say so.
- **Stale statements.** `production.md` had the grid begin at 500 workers, where the code may choose it from 100. The architecture's table
  gave short names that suggested the wrong folders. Comments named `settle`, `listCrowded` and `calmAt`, which no longer existed.
- **Sentences too short to understand**, over a hundred in comments and documents. Most had a pronoun with no clear noun, or left out
  a verb: "It doubles with each try of the call that was."
- **Type names with unrelated meanings.** 137 names were declared more than once. Most are one idea in two layers, or a generic word that
  the package qualifies, such as `Config`. Twenty types were renamed: `join.Plan` stood beside `lockstep.Plan` and is now `PlanKind`, and
  `slots` was both a semaphore and the fields of a frame's header.
- **Assignments inside conditions**: 32 were left, nearly all in the join and the verifier.

## What was looked for and not found

`deadcode` finds nothing that is unreachable once tests count. Without them, it finds only the public API and helpers for tests. `store` and `role` have no
state at package level but a pool of buffers. A search for repeated lines found one real duplicate, a loop in the join's tests.

## What was left

*Batch* and *frame* each mean one thing in `columnar` and another in the exchange. Both are the usual words of their fields, so the walkthrough
begins by telling them apart. Two packages are called `route`, one for frames and one for rows. No file imports both.

## Three additions, from the architecture alone

At 9904c374 a model that had not seen the code read only [architecture.md](../docs/architecture.md), wrote down where it would add three things, and then checked against the code. It built none of them.

| To add | Its answer | The code |
|---|---|---|
| A SQL function | One entry in `expr`, and values in `entries_test.go` | **Right.** `function.go` lists what else an entry must say |
| A format of text | One file with a `grammar`, named in two maps | **Right,** but for the list of formats in the command's help |
| A binary format | A package, and a sibling of `text.go` in three others | **Too little.** `engine/plan` has a fourth, and eight other files test `Text` for nil. Formats have no interface |
| A store | A package with `contract.Store`, a case in `Open`, and a search for `s3://` | **The right places, but not all.** Eight files ask `store.IsDirectory` and take anything else for a bucket. `contract.Absolute` knows the schemes, and `bucket.go` has faster reads for S3 alone |

The page now says so. It had also left out a program's `Deal`. A third format or a third kind of store should begin by replacing those tests with an interface.

A second model then read the mended page in the same way. It found the right packages for all four, but the searches that the page gave for a binary format and for a store were too narrow. They are wider now.
