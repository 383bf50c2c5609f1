# `verify` needed 8 bytes a row for every comparison in a filter.

**How it showed.** An independent review filtered a row group of a million rows by 60 regions. `verify` took about 1.5 GiB a core.

**Cause.** Each comparison had an array of outcomes of its own.

**Fix.** A column's constants are sorted, and a row keeps only its value's place among them, from which every comparison follows. The places of several columns share a word. That check now takes 228 MiB.

**Test.** `TestALongFilterTakesOneWordOfARow`.

**Cost.** None.
