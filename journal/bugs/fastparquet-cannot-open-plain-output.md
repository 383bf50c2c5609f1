# fastparquet could not open an output that had columns from pandas and a date from elsewhere.

**How it showed.** An independent review got a KeyError.

**Cause.** Once a footer has pandas' metadata, fastparquet looks every date and timestamp up in it. Ours listed only the columns that came from pandas and were not widened.

**Fix.** It lists every date and timestamp, also within structs.

**Test.** `TestPandasIsToldOfTheNullsThatOtherFilesBringAndOfEveryTime`, and fastparquet itself in `make interop`.

**Cost.** None.
