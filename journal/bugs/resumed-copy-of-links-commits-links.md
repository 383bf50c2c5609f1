# A copy made of links committed links

A job that was resumed in a copy made by `cp -rs` published symbolic links to the original's staged files, which later went.

**Found by.** An independent test of outputs and their locations.

**How it showed.** The copy's job ended with status 0. Once the original had finished too, the copy's `_SUCCESS` stood over links that led nowhere. Release 08eb69c1 has the bug too.

**Cause.** The check of a staged file followed the link, and publishing it did not.

**Fix.** The check follows none. A link counts as a damaged file, and its round is run again. We weighed a hard link to its target, but that fails across file systems.

**Cost.** Such a copy repeats the rounds that wrote files.

**Test.** `TestAStagedFileThatIsASymbolicLinkIsMadeAgain` in `internal/location`.
