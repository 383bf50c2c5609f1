# Valid Parquet that other readers get wrong

## The problem

Our outputs were held to DuckDB, and to other readers only for some tables. Three readers failed on files that the format allows. We cannot
choose our users' readers, so the writer avoids what it cheaply can.

| Reader | Failed on | Now |
|---|---|---|
| pyarrow, pandas, Polars | A categorical whose 8-bit index suited each of the input's row groups, but not ours, which mix them | Every index has 32 bits, but for a Polars enum's. It was widened only for several files |
| Polars 2.2 | A required, delta-coded member of a nullable struct or fixed-size list | Such a leaf is never delta-coded |
| pandas | A required categorical in a struct that is NULL throughout a row group | It is declared as its values |
| fastparquet | A categorical, silently: it reads all row groups by the last one's dictionary | pandas' metadata no longer names categoricals. pyarrow has them from the Arrow schema |
| fastparquet | Delta-coded integers: wrong values, or a crash. Strings with a dictionary for only some rows: NULLs, under pandas 3 | `--plain-encoding` at first. [Now the default avoids both](bugs/fastparquet-misreads-the-default-output.md) |

Plain encoding is not the default because the upload is the main job's longest step. It costs 12% on `nightly`: 294 MB for 263, at 5M rows.

## Wrong guesses

We took Polars' panic to come from a chunk that goes from dictionary pages to delta pages. pyarrow's own files showed that delta pages
alone cause it, if some have NULLs and others none. A rule against mixing encodings would have mended only the case that we had seen.

The flag first kept small dictionaries, as most writers do. A small test passed, and on `nightly` fastparquet made NULLs of 87% of one
column. It does the same to pyarrow's files.

## What is left

Polars reads no INTERVAL, and pandas' default types hold no list of fixed-size bytes, whoever wrote the file. `test/interop/readers.py`
leaves those columns out for those readers.

`verify` now compares the bounds and counts of NULLs in each footer with the pages, since readers skip row groups by them.
That adds about a tenth to its CPU on `nightly` (1.48 s to 1.61). It does not check a page's own count of NULLs, or the index of pages.
