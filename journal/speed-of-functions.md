# The speed and the rounding of the scalar functions

**Method.** One Parquet file of 10 million rows, with strings such as `ENST12345678.3:c.1234A>G`. Four workers against DuckDB 2.0.1 with four threads, on the same four cores of a busy machine. Figures are CPU-seconds, the better of two runs, and vary by a fifth.
Ours include the start of five processes: `sum(p)` alone takes 0.5 to 0.8 against 0.07, and `sum(strlen(s))` 1.0 against 0.3.

| Query | First version | Now | DuckDB |
|---|--:|--:|--:|
| `regexp_matches(s, '[0-9]{4}(del\|dup)$')` | 7.9 | 1.7 | 1.2 |
| `regexp_matches(s, 'c\.\d+[ACGT]>T')` | 3.2 | 1.7 | 1.3 |
| `regexp_full_match(s, 'ENST\d+\.1:.*')` | 3.4 | 1.6 | 1.7 |
| `regexp_extract` | 3.4 | 4.2 (unchanged code) | 2.4 to 2.7 |
| `regexp_replace` | 5.1 | 5.4 (unchanged code) | 2.3 |
| `TRY_CAST(q AS DOUBLE)`, a third of them dots | 2.1 | 1.8 | 0.9 |
| `strptime` | 2.5 | 2.4 | 0.9 to 1.2 |
| `-log10(p)` | 0.8 | 0.8 | 0.14 |
| `reverse(translate(s, 'ACGT', 'TGCA'))` | 1.8 | | 5.5 |
| `median(p)` | 1.1 | 1.2 | 0.3 to 0.4 |
| Four quantiles in 24 groups | 2.0 | 2.5 | 1.4 |
| `list(x ORDER BY p)` in 2 million groups | 7.5 | 5.3 | 8.6 to 9.6 |
| `arg_max(s, p)` in 2 million groups | 9.8 | 8.6 | 2.8 to 3.3 |

**Regular expressions were the worst gap.** Package `regexp` has no deterministic automaton, and backtracks from each place of the string unless the pattern begins with a literal.
`expr/automaton.go` makes one lazily from that package's own compiled program, so the syntax and the meaning stay the library's. It answers only yes or no, for a constant pattern and ASCII text, with at most 256 states. Everything else goes to the library.
A prefilter by required literals was not built: it would not help the first pattern above, where half of the rows end in one of its literals. `regexp_extract` and `regexp_replace` need the groups' places, and remain the library's.

**Logarithms and powers are our own, for their rounding.** Go's `math.Log10(1e15)` is 14.999999999999998, so `floor(log10(x))` would be wrong there. (The commit that added them names 1000 from memory, and Go gets that one right.) `math.Pow` multiplies repeatedly, and on amd64 `math.Log` is wrong for subnormal numbers.
`expr/logarithm.go` carries about 64 bits in pairs of doubles, with tables of 128 steps. Powers of 2 and 10 come out exact, and all edge values are within one unit in the last place of DuckDB's. The trigonometric functions are Go's, and differed by up to 25 units for arguments near 2^63.

**Narrower than DuckDB, on purpose.** `reverse` fails for combining characters, since keeping graphemes together would take Unicode's segmentation tables. Formats, units, groups and options must be constants, so that they are checked before the job starts.
