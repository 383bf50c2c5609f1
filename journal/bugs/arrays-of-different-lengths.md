# A Python reduction stretched an array of one element over the others

**How it showed.** An independent review summed the counts of labels, and one rank had seen only the first. Its count was added to every label's.

**Cause.** NumPy broadcasts arrays of different shapes. pandas likewise aligns different labels, and gives NaN.

**Fix.** The named ops raise if two arrays' shapes or labels differ. A single number still goes with any array.

**Test.** `test_a_mistake_fails_the_job_at_once`.

**Cost.** None.
