# Python's `report=b"x.json"` wrote a file named `b'x.json'`

**How it showed.** An independent review named the report in bytes, as any other path may be.

**Cause.** That one path went through `str`.

**Fix.** It goes through `os.fsdecode`.

**Test.** `test_a_report_may_be_named_in_bytes`.

**Cost.** None.
