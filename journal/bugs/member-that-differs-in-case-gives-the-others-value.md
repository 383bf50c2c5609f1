# A member that differed in case gave the other's value

With the INFO keys `AF` and `af`, `info.af`, `info.*` and `unnest(info)` gave the value of `AF` for both.

**Found by** an independent review of the text readers.

**Cause.** A member was the first whose name was equal regardless of case, and a star looked each one up by its name.

**Fix.** An exact match comes first. A name that matches several and none exactly is refused. A star goes by index.

**Cost.** None.

**Test.** `TestMembersThatDifferInCaseKeepTheirValues` in `test/queries`.
