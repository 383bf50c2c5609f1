# A file with carriage returns became one line

A file whose lines end in CR had no rows if a quoted cell had a line feed, or its header was over 16 KiB.

**Found by** an independent review of the text readers.

**Cause.** CR was the line end only if the first 16 KiB had one, and no line feed even within quotes.

**Fix.** The first line ends outside quotes decide, however far they are. A first line with a CR within a value is refused.

**Cost.** None.

**Test.** `TestTheLineEndIsTheFirstOutsideQuotes`.
