# Python's shuffle places a string by the value that it spells

**The problem.** In an independent review, a program shuffled two tables by a key that was a string in one and an integer in the other, and joined them with DuckDB, which compares such keys by value. It gave all 1,000 rows on one worker and a quarter on four, with status 0.

DuckDB 2.0.1 joined the integer 7 with `'007'`, `' 7 '`, `'+7'`, `'7.0'`, `'.7e1'`, `'0x7'` and `'0b111'`, and also with `'7.4'` and `'6.5'`. It joined strings with dates, times, booleans and UUIDs, and the decimal 0.1 with the double 0.1.

| Option | Verdict |
|---|---|
| Raise if a job shuffles by a string and by a number | Fails every program that counts words and then sorts by the count |
| Raise only if the two keys have one name | Misses `calls.eid = samples.id`, and needs a memory across rounds |
| Hash only the usual spelling of an integer | Leaves `'007'` and dates |
| Hash every number by the nearest double | Would also join 2^53 + 1 with its double, but puts a whole range of 30-digit numbers on one rank |
| **Hash a string as the value that it spells** | Chosen. It needs no state, and a string that is wrongly taken for a value only shares a rank with it |

A whole number counts exactly, at any length. A fraction counts as the nearest double, so a decimal with a scale is hashed as its text. Widening still compares exact hashes, since it must notice a decimal that a double would round. Binary values go the way of strings, as they may be compared with them.

**Cost.** Milliseconds to shuffle a million rows of a key and an integer from each of two workers. Each figure is the best of three in one job, the builds alternated, and the machine was overloaded (a load of 100 on 32 cores). The last column is `BenchmarkHashText`, where hashing the bytes alone takes 4 to 7 ns.

| Key | Before | After | ns for a hash |
|---|---|---|---|
| `sample-123` | 175, 246, 183 | 194, 155, 142 | 7 |
| `123` | 126, 134, 110 | 178, 154, 134 | 62 |
| `1:123:A:G` | 156, 158, 132 | 250, 228, 197 | 75 |
| `123.25` | 156, 133, 155 | 363, 291, 245 | 153 |
| A timestamp as text | 231, 413, 167 | 431, 423, 344 | 146 |
| A UUID as text | 413, 278, 255 | 346, 439, 266 | 62 |
| `decimal(22, 2)` | 175, 147, 114 | 374, 355, 259 | |

Most words cost one look at their first byte. Letting `strconv` reject what only looks like a number took 314 ns for `10.0.0.1`, for the error that it allocates; checking the form first takes 62.

**What no placement can do.** DuckDB's casts that round are not transitive: `'7.4'` equals both 7 and 7.4, and the decimal 0.1 both the float and the double 0.1, which differ. To keep all such pairs together would put all numbers between 0 and 1 on two ranks. Nor are an engine's other spellings known, such as `'epoch'`, a named time zone or a UUID without hyphens. A shuffle cannot refuse these, since it never learns which tables will be joined.

**Tests.** `test_tables_that_are_shuffled_by_keys_of_two_types_join_as_the_whole_tables_do` and `test_strings_that_nearly_spell_values_are_spread_over_the_ranks`.
