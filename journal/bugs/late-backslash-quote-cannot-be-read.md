# A late backslash before a quote could not be read

A file whose first `\"` came after 2,048 rows failed, and no option helped.

**Found by** an independent review of the text readers.

**Cause.** The escape went by those rows alone, and could not be stated.

**Fix.** A sample that fails at `\"` is taken again with that escape. Beyond the sample, the error names the option `escape=backslash`.

**Cost.** None for other files.

**Test.** `TestQuotesAndEscapesAreUndone`.
