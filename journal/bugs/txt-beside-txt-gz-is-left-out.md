# A file was left out or counted twice by its suffix

`night*.txt*` skipped `night2.txt` beside `night1.txt.gz`, `a.csv.gz` beside `a.csv.bgz` doubled its rows, and `format=csv` read a README as rows.

**Found by** an independent review of the text readers.

**Cause.** Four places each took a name apart in their own way.

**Fix.** `text.ParseName` gives its stem, suffix and packing. A `.txt` or `.json` is a note only if nothing shows that the table has that suffix, and a document always is.

**A test of the fix** found that a `manifest.json` beside `.json.gz` files became a row, and that `*.txt` left out a table called `changelog.txt`. The suffix alone no longer decides: a file that could be either refuses the table.

**Cost.** None.

**Test.** `TestNoFileIsLeftOutOrCountedTwiceByItsName`.
