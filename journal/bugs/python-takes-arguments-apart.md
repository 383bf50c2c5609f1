# From Python, a program's arguments were changed if they were bytes or a mapping

**How it showed.** An independent review gave `args=b"abc"`, and the program got `97,98,99`. Of `{"n": 5}` it got `n`. A filter of over 128 KiB raised `OSError`, which is none of the package's exceptions.

**Cause.** Whatever could be iterated over was spelled as a list of names.

**Fix.** Bytes are passed as they are. A mapping for `args` or `nat` raises `TypeError`. What no command line holds raises `Refused`.

**Test.** `test_a_program_s_arguments_are_not_taken_apart` and `test_a_filter_that_no_command_line_holds_is_refused` in python/tests.

**Cost.** None.
