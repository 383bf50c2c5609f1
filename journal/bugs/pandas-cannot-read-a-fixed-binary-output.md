# pandas could not read the output of a frame with fixed binaries

`pandas.read_parquet` raised on the whole output if a frame in memory had a `fixed_size_binary` column.

**Found by** an independent review of the Python client. It was a regression.

**Cause.** Staging now keeps pandas' metadata, and pandas writes a name for that dtype which it cannot parse.

**Fix.** That entry is dropped, as those of nested types are. Of 16 Arrow dtypes that we sent through pandas, only this one and an extension type failed, and that was dropped already.

**Cost.** None.

**Test.** `test_pandas_reads_the_output_of_a_column_of_fixed_binaries`.
