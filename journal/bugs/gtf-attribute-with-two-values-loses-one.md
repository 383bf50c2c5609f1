# A GTF attribute with two values lost one

`Dbxref "a" "b";` gave `a` and a key `"b"`, and `product "5" UTR x";` was cut short.

**Found by** an independent review of the text readers.

**Cause.** A space after the closing quote ended the attribute.

**Fix.** Further quoted values are joined by commas. Anything else fails, but a comment or another quoted attribute.

**Cost.** None.

**Test.** `TestAnAttributeOfGTFKeepsAllItsValues`.
