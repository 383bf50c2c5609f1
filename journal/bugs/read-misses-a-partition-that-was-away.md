# `r.read` missed a partition that was away while the job began

If a partition was moved out of a table just after a Python job had listed it, and back during round 1, the job succeeded without its rows.

**Found by** an independent review of users' programs. The same command went on reporting that output as current.

**Cause.** A Python job lists each input twice: as files of any kind for its identity, and then as a table for the shares. Nothing compared the two.

**Fix.** The shares are dealt only if each of the table's files is in the identity with the same version, and each file of the identity is in the table or is skipped by it. Otherwise the job fails
before its first round, names the file, and can be run again.

**Not chosen.** To deal again when round 1 is redone for a touched input would miss a change that leaves no trace. One listing cannot serve both: a table's search also looks at what a glob does not match, such as a Delta log.

**Cost.** A map of the input's files, once.

**Test.** `TestSharesAreOnlyDealtOfTheFilesThatTheJobIsKnownBy`, for a directory, a glob and a list, with a partition that goes and one that comes.
