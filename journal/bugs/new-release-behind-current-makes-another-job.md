# A new release behind `current` made the same command another job

A command that ran in `/app/current` was refused as another job after a deployment, though its files were the same.

**Found by.** An independent test of the operator's tools.

**How it showed.** `current` was a link to a release, in which `data` and `out` were links to shared folders. Once `current` had moved, the command had status 2. Release 08eb69c1 reports the job.

**Cause.** [An earlier fix](same-command-behind-a-linked-directory-is-another-job.md) began every relative path at the kernel's name for the working directory. `releases/2/data` is neither the user's spelling nor the files' own.

**Fix.** A relative path that a link leads out of the working directory begins at `PWD`, as in 08eb69c1. Any other begins at the kernel's name.

**Options that were weighed, and not built.** Following the links changes what a table is: a glob takes columns from `name=value` folders, and a link may lead elsewhere on each node. Going back to `PWD` altogether brings the earlier bug back.

**Cost.** The links of each relative path are read once more.

**Test.** `TestASharedFolderKeepsItsNameInANewRelease` in `store`.

**What is left.** A path that leads out by a link depends on how its directory was entered, as in 08eb69c1: a scheduler that sets no `PWD` has the kernel's spelling, and so has the Python package. And a release's own folder of links to shared files is named by its release, which 08eb69c1 did not do. Either is refused as another job. No name can serve every case, so the rest needs a comparison of two jobs' tables by their files, and a location knows arguments only as bytes. `TestGapARelativePathBehindLinksCanHaveTwoNames` in `store` shows the first.
