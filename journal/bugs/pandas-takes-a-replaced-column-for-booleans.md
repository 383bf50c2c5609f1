# pandas could not read an outer join's output if an input's metadata still called a replaced column `bool`

**How it showed.** An independent review replaced a column of booleans with pyarrow's `set_column`, which keeps pandas' metadata. A left join ended with status 0. `pandas.read_parquet` then raised
"Expected array of boolean type", and with fastparquet it turned the values into `True`.

**Cause.** pandas ignores a wrong `bool`. Where NULLs may come, the output says `boolean` instead, which it obeys.

**Fix.** `bool` is believed only of a column of booleans, or of nothing but NULLs. Integers get the dtype of their own type, since without one pandas would round them where there are NULLs. Other columns get none.

**Test.** `TestPandasIsNotToldThatAColumnOfAnotherTypeIsBoolean` in `test/endtoend`.

**Cost.** None.
