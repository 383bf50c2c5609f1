# A Python program whose input lay behind links never ran

A Python program failed every time if its relative input was a link out of a working directory that had been entered through a link.

**Found by.** An independent test of recent fixes. No release had the bug.

**How it showed.** Each run said that a file "was added, changed or removed while the job began", and advised running it again.

**Cause.** [A fix for deployments](new-release-behind-current-makes-another-job.md) spelt the working directory in two ways, depending on the relative path. The input was pinned under the kernel's name, its table was listed under `PWD`, and the two lists are compared by name.

**Fix.** That fix is undone, so every relative path begins at the kernel's name. Mending only the comparison was rejected: a folder and a linked file in it would still begin at different names.

**Cost.** The bug with deployments is open again. A rerun that is refused is better than a job that cannot run.

**Test.** `TestEveryRelativePathBeginsAtOneName` in `store`, and `python/tests/test_links.py`.
