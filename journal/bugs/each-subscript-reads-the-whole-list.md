# Each subscript reads the whole list

A column for each of 500 samples, as `genotypes[i].GT`, took 30 to 41 s for 5,000 sites, where DuckDB takes 0.3.

**Found by** an independent test of queries.

**Cause.** Each subscript has its own reader, which decodes the whole list before one element is picked. Expressions share nothing, so 80 fields of one `string_split` split the text 80 times.

**Open.** No fix has been tried. An evaluator could share equal subexpressions, and pick an element before it decodes.

**Test.** `test/known/testdata/slow/each-subscript-reads-the-whole-list.py`, which is expected to fail.
