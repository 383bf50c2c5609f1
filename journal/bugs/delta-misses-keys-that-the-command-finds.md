# A Delta table misses keys that the command finds

On another S3 server, Python refuses a Delta table if `AWS_ACCESS_KEY_ID` is empty, or if `AWS_DEFAULT_PROFILE` names a profile whose keys must be fetched.

**Found by.** An independent test of the newest fixes. A plain file is read with the same settings. 08eb69c1 has it too.

**Cause.** deltalake and pyarrow ignore `AWS_DEFAULT_PROFILE`, so even stored keys were missed when pyarrow looked for the log. deltalake also signs with empty keys where it should fetch some.

**A try that failed.** Giving deltalake the profile's name as its option `AWS_PROFILE`.

**Fix.** While the package makes a client of either, it unsets empty keys and sets `AWS_PROFILE`, in the environment that compiled code sees. It then restores that. `os.environ` is never changed, and with the usual settings nothing is.

**Cost.** A compiled client that another thread makes in that moment sees the command's settings too. A caller's `DeltaTable` that has no keys in its options is loaded again with the command's profile for a commit.

**Test.** `test_a_delta_table_is_reached_with_any_keys_that_the_command_finds`.
