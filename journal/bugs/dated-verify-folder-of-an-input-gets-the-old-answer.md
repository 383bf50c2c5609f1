# A dated `_verify-` folder was no input

A Python job was reported as finished after a change in its input's folder `_verify-20270108/`.

**Found by.** An independent test of the newest fixes.

**Cause.** [Leaving out working files](upstream-working-files-cost-a-program-its-rounds.md) went by the folder's name, `_verify-` and eight hex digits, which a date is. 08eb69c1 refuses the command.

**Fix.** Only what a verification writes there is left out: its log and `_SUCCESS`.

**Cost.** None.

**Test.** `test_a_user_s_folder_counts_though_it_is_named_like_a_verification_s`.
