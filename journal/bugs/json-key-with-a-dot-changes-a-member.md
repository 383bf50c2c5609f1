# A JSON key with a dot changed a member

The key `"info.gene"` made the member `gene` of `info` keep its quotes.

**Found by** an independent review of the text readers.

**Cause.** How a column is read was stored by its path, joined with dots.

**Fix.** A path with a dot in a name has a key of its own. The old key is still looked up, for the plans of unfinished jobs.

**Cost.** None.

**Test.** `TestStringsOfJSONKeepTheirText`.
