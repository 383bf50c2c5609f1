# A table was refused if a column of zoned times was a categorical in one file and plain in another

**How it showed.** Two files from pandas had times in one zone. The join was refused, and said that their time zones differed. b816a44 did the same. Who found it was not recorded.

**Cause.** pandas notes no zone for a categorical. `readPandas` took that for a statement that the column has none.

**Fix.** A categorical says nothing of the zone. The Arrow schema and Parquet's own type are still compared, so other zones, or times without one, are refused as before.

**Test.** `TestACategoricalOfTimesTakesTheZoneThatAnotherFileStates`.

**Cost.** fastparquet records a categorical's zone nowhere. Its times keep their instants, and are shown in the zone of the table's other files.
