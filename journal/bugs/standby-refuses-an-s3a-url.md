# A standby refused the `s3a://` URL that its job had taken

**How it showed.** An independent tester gave a join and its standby the same `--out s3a://…`. The standby ended at once with status 2.

**Cause.** The join's command spells its location in the usual way first, and the standby did not.

**Fix.** It does.

**Test.** `TestAStandbyTakesEverySpellingOfALocationThatAJobDoes`.

**Cost.** None.
