# A first plan that was made again kept the `Constant` of the one that was thrown away

A Go program on a Lambda function with less memory than the job assumed left 992 of 4,096 items out, with status 0.

**Found by** an independent review of the core. It takes a submitter that may not ask for the function's size. Release 08eb69c1 has the bug too.

**Cause.** The first worker's hello then has the first plan made again. The log gave every plan but that of its first entry the `Constant` of the plan before. So round 1 went by the new plan, and later rounds by the old one's `Constant`.

**Fix.** A plan that is logged with a `Constant` keeps it. Only first plans are, and one that has none is logged with an empty one, so that it replaces the old one too.

**Cost.** None.

**Test.** `TestAFirstPlanThatIsMadeAgainBringsItsOwnConstant` in `internal/joblog`.
