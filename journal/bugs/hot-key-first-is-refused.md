# A join of 37.6 million rows was refused as one of tens of billions

**How it showed.** In an independent review, both tables were sorted, and began with 4,200 rows of one key.

**Cause.** The estimate took that run for a key that is common throughout both tables, and multiplied it by both sampling rates. An estimate could refuse a job.

**Fix.** Only the pairs among rows that were read can refuse a job, and those are certain. While the estimate is over the limit and they are not, the sample is drawn again, 8 and then 64 times as large. Its pairs grow with the square of that, so a wrong key is still refused. Any other job runs, and is stopped if its output does pass the limit.

**Test.** `TestOnlyPairsThatWereSeenRefuseAJob` in join. `TestAWrongKeyIsRefusedBeforeAnythingIsWritten` in test/endtoend is unchanged.

**Cost.** A job whose estimate is over its limit reads up to 19 million keys of each table while it is planned. A runaway that this does not prove fails with status 1 at its limit, after some cost, where it was refused with status 2.

**Review.** A table of 60 million rows was joined with itself in a dry run. With 1,000 values of the key it is still refused, in 1.2 s and 580 MB, where that took 0.1 s and 100 MB.
With 100,000 values it gives 36 billion rows, three times its limit, and is no longer refused. Planning that on keys of 67 bytes took 5.9 s and 860 MB.
The sample's size is fixed and the limit grows with the tables, so by arithmetic a wrong key on 7 billion rows is refused only if it has under about 400 values.

**Rejected.** Better rules for when a key counts as common. Whatever the first rows of a file show, the rest can differ.
