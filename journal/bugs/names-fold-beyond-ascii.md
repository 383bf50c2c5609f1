# Columns such as `Δ` and `δ` were merged, or one of them was dropped

**How it showed.** An independent tester compared random names with DuckDB. `Δ` in one file and `δ` in another became one column. A directory `δ=7` above files with `Δ` made no column. And a right `δ` beside a left `Δ` became `δ_1`, whereupon `--partition-by δ` took the left column. All ended with status 0.

**Cause.** Names were compared without regard to the case of any letter, in the join and in `verify`. DuckDB ignores only that of ASCII letters.

**Fix.** Which columns of files, paths and lists are one is now decided as in DuckDB. A name that a user gives for a key, a filter, a chosen column or a partition still finds a column in another case, if none is closer. `--partition-by δ` is refused if the output has `Δ` and `δ_1`.

**Decided.** The suffix stays, and the manual has it as the rule. Spark 4.3.0 refuses a file with both `Δ` and `δ` (`COLUMN_ALREADY_EXISTS`), so DuckDB's names would have made outputs unreadable that it reads today. No value is lost by a suffix. DuckDB's names (P54) and files that Spark reads (P31) exclude each other here, and an unreadable output is the greater harm: `TestAColumnThatSparkWouldTakeForAnotherGetsASuffix`.

**Tests.** `TestNamesThatDifferInACaseOutsideASCIIAreTwoColumns` and `TestAUserMayNameAColumnInAnyCase` in `test/endtoend`.

**Cost.** A table whose files spell one column `É` and `é` now has two, and if it is the left one, Spark reads the output only with `spark.sql.caseSensitive`. Directories that differ so are refused as different partition columns, and a `#columns` line must spell such letters as the files do.

**Later.** An independent tester found that `verify` called the join's own output wrong for a left `İl` and a right `il`, and with `--partition-by` for `σ` and `ς`, or `s` and `ſ`. The join gives a suffix to names that are equal in lower case, and `verify` went by Unicode's case folding, which differs for those letters. It now goes by lower case too, at no cost: `TestVerifyExpectsASuffixWhereTheJoinGivesOne`.
