# `names` dropped the rest of the header

With `names=sample` the other columns became `column1` and so on, so files were united by position.

**Found by** an independent review of the text readers.

**Cause.** Any given name made the reader ignore the whole header.

**Fix.** The names are laid over the header's, and the layout stores them all. So a stored plan keeps its meaning.

**Cost.** Each file of such a table has its names in the plan.

**Test.** `TestNamesAreLaidOverTheHeaders`.
