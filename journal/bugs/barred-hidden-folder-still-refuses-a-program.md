# Another user's hidden folder refused a program

A Python program was refused if its table had a folder such as `_private/` that it might not open.

**Found by.** An independent test of users' programs.

**Cause.** The listing of a declared input passed over a barred folder only if its name began with a dot. 08eb69c1 has it too.

**Fix.** An underscore does too, unless the name is a partition's. The step cannot open such a folder either.

**Cost.** None.

**Test.** `test_only_a_hidden_folder_may_be_barred`.
