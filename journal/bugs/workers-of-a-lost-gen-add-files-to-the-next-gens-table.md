# A lost `gen`'s workers wrote into the next one's table

Workers that outlived their command published their files into the tables that another `gen` had finished there.

**Found by** an independent test of the operator's tools: 1,202,000 rows for 2,000.

**Cause.** Workers publish by themselves, and never looked whether the place was still theirs.

**Fix.** As for jobs: a file is staged, the mark is read, and only then is it published. A `gen` discards what is staged before its last look for others' files. So a late worker has lost its file, sees another mark or none, or is noticed.

**Cost.** One request for each file.

**Test.** `TestALateWorkerAddsNothingToAnotherGensTables`.
