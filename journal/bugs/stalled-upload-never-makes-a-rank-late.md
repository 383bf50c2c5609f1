# A rank whose last upload the store never answered did not leave its rows, and held its round up for 93 s.

**How it showed.** In `leftover-a-worker-is-late-semi-join-on-the-mesh` seven ranks had finished after 9 s. The eighth waited until its upload had failed ten times, and was replaced at 102 s.
The same story passed with another join.

**Cause.** A rank that has made progress since the others finished may go by that speed alone. This estimate had no term for a stall: with nearly nothing left, it gave nearly no time, however long ago the
last progress was. And each retry's bytes counted as sent, so the rank was more than done. It took a rank that sends its last bytes just after the others have finished.

**Fix.** Both estimates expect a stall to last as long again, and no more bytes count as sent than there are.

**Test.** `TestARankLeavesIfTheStoreNeverAnswersItsLastBytes`.
