# Files of one table were split differently

Two files with one header could get different delimiters or quotes, and parts with no header and only text each lost a row.

**Found by** an independent review of the text readers.

**Cause.** Each file was judged alone.

**Fix.** Quotes, escapes and `\N` that one file shows hold for those that show none. The job asks if one first line is split in two ways, or if guessed headers share no name.

**Cost.** Such a table's samples are read twice.

**Test.** `TestTheFilesOfATableAreReadAlike`.
