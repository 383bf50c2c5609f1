# A join from Python raised a bare OSError if an Iceberg manifest or a bucket's region could not be read

**How it showed.** By reading. A caller that retries on `Failed` and gives up on `Refused` got neither. Who found it was not recorded.

**Cause.** Those two reads were outside the code that turns a store's errors into verdicts.

**Fix.** They go through it: an outage raises `Failed`, and an answer that will last raises `Refused`.

**Test.** `test_a_table_whose_manifests_are_gone_is_refused`, `test_a_region_that_cannot_be_asked_for_does_not_refuse_a_job`.

**Cost.** None.
