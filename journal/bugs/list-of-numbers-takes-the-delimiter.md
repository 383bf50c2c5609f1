# A list of numbers took the delimiter

A CSV file with no header and rows such as `s1,case,12|7|30|4` was split at the bars.

**Found by** an independent test of the fixes to the text readers.

**Cause.** The widest reading won. The first fix asked unless that also had more cells of numbers, which a list of numbers always has.

**Fix.** Numbers can speak for the comma. A semicolon beats it only if each comma is a decimal one. Otherwise the job asks for `delim`.

**Cost.** A file with no header, bars or semicolons, and equally many commas in each row needs that option.

**Test.** `TestRivalReadingsNameTheOptionThatDecides`.
