# A file on S3 is refused without the right to list it, even if an `@FILE` names it

A named S3 file was refused if its bucket allowed reads but no listing.

**Found by.** An independent review of the promises.

**How it showed.** pyarrow read the file, and Lockstep said "permission denied".

**Cause.** `stores.stat` finds one object by a listing, and never tries `HeadObject`.

**Fix.** `store.Stat` asks for the object itself when its listing is denied. The listing still comes first, since a server may have an ETag for a read and none for a listing, and a file must have one version however it is named. The first try fixed only a line of an `@FILE`. Its relatives were a file that is named directly, whose search as a folder came first; a list of 256 files or more, whose folder is listed once; and `verify`.

**Cost.** One more request for each such file.

**Test.** `TestANamedFileNeedsNoRightToList` in test/stores.
