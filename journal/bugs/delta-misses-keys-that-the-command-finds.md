# A Delta table misses keys that the command finds

On another S3 server, Python refuses a Delta table if `AWS_ACCESS_KEY_ID` is empty, or if `AWS_DEFAULT_PROFILE` names a profile whose keys must be fetched.

**Found by.** An independent test of the newest fixes. A plain file is read with the same settings. 08eb69c1 has it too.

**Likely cause.** deltalake and pyarrow each look for keys by themselves, by other rules than the command's.

**Tried.** Giving deltalake the profile's name as its option `AWS_PROFILE`. Both settings were still refused. Editing `os.environ` was not tried, since it would change the caller's other clients too.

**Open.** `test_gap_a_delta_table_is_read_with_any_keys_that_the_command_finds` is expected to fail. It covers the profile only, since empty keys pass on that test's server.
