# An edited zip library got the old answer

A program that put a zip or a wheel on `sys.path` got an old or mixed answer, with status 0, after that archive was rebuilt.

**Found by** an independent test of the fixes. `08eb69c1` has it too.

**Cause.** The step's parent looks for names on its own path, which lacks the archive. And `deps.zip/helper.py` was dropped from the record, since no such file exists.

**Fix.** The archive is recorded when `zipimport` opens it for a member's data.

**Rejected.** Going up from the code's file name would miss an archive of `.pyc` files, whose names are those of their sources. Counting every open by `zipimport` would count archives that are only searched.

**Test.** `test_an_archive_that_a_step_puts_on_its_path_is_a_part_of_its_job`.
