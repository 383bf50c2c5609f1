# JSON that is keyed by ids failed key by key

`{sample: {gene: n}}` became a struct of thousands of members, and the job failed at each pair that the sample lacked.

**Found by** an independent review of the text readers.

**Cause.** Only objects with over 200 keys were maps.

**Fix.** So are those that have under a tenth of their keys on average, which is DuckDB's rule. The error for a late key also names a type for the whole object.

**Cost.** Some sparse structs become maps, unless a member has a stated type.

**Test.** `TestObjectsWhoseKeysAreEachRareAreMaps`.
