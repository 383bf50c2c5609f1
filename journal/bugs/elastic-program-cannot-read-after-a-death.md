# An elastic program could not read its table after a death

An `Elastic` Go program that calls `input.Read` failed for good once a worker died after round 1, or the job was resumed.

**Found by** an independent review of users' programs. The error was "the ranks of an Elastic program have no state to Load", on every later run too. A resume of round 1 on other ranks failed with "the plan has 5 shares for 3 ranks".

**Cause.** A rank kept its share as saved state, which such ranks do not have.

**Fix.** Every plan of an elastic program carries the shares. If the number of ranks changes, the shares that the job began with are divided among the new ranks, whole.

**Not chosen.** To cut the table anew for the new ranks would be more even. But a program that reads one part in each round would then miss rows and read others twice, since part 2 of five
shares is not part 2 of three. To refuse the pair would have stopped programs that work when nothing dies.

**Cost.** Each of such a job's log entries has the table's listing. A job that is resumed on more ranks than it began with leaves some without rows.

**Test.** `TestAnElasticProgramReadsEachRowOnceThroughDeathsAndOnOtherRanks`, on 5, 3, 7 and 2 ranks.
