# Messages passed a file's escapes to the terminal

A column's or a key's name with a control character reached the terminal as it was.

**Found by** an independent review of the text readers.

**Cause.** Each message had to quote its own parts.

**Fix.** The command's error, its summaries and its progress lines are escaped where they are written. What a user's program prints is left alone.

**Cost.** None.

**Test.** `TestMessagesEscapeTheControlCharactersOfAFile`.
