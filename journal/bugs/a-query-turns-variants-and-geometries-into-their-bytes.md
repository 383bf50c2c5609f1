# A query turned variants and geometries into their bytes

After `UNION ALL`, `CASE` or `DISTINCT`, a variant was a plain struct and a geometry a `BLOB`.

**Found.** An independent review of wrong answers found it. A cast of either to text also gave escaped bytes.

**Cause.** The binder's type ignored Parquet's annotation of a variant, and never saw GeoParquet's or Spark's metadata.

**Fix.** The type of a struct says whether it is a variant, and which of its parts are required. [The meaning is now part of the binder's type](../meaning-in-the-type.md).
A cast of either to text is refused. So are a comparison and a member of a variant, since equal variants can have different bytes.

**Cost.** A variant can no longer be a key.

**Test.** `test_whatever_passes_a_value_on_keeps_its_meaning` and `test_what_would_take_a_stored_value_for_its_meaning_is_refused` in `python/tests/test_meaning.py`.
