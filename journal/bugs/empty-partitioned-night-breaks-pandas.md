# An empty partitioned night breaks pandas

pandas and pyarrow raise on an empty output of `--partition-by`, and pandas then on the folder of all nights.

**Found by** an independent test of nightly queries.

**Cause.** An empty result is one file in `__HIVE_DEFAULT_PARTITION__`, from which they cannot infer the column's type.

**Open.** No fix has been tried. A file at the root would upset readers of Hive's paths. There could be no file, or a folder that spells a value of the type.

**Test.** `test/known/testdata/slow/empty-partitioned-night-breaks-pandas.py`, which is expected to fail.
