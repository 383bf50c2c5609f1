# A duration that was converted by hand was scaled again

`ms / 1000 = s` found no rows, because the quotient kept its unit and the other side was multiplied once more.

An independent test of the fixes to [column meanings](../meaning-in-the-type.md) found it.

A duration's meaning now has the factor that the query gave it. If that makes up for the difference of two units, or the other side is a column of plain numbers, the numbers meet as they are.

Making every product a plain number was not tried, since `wait * 2` would stop being a duration.

At first any other factor was refused, and with it `ms < s * 2000`, which 08eb69c1 answered as DuckDB does. A factor that goes beyond the conversion now counts as one too: this is twice `s * 1000`. pandas would take it for 2,000 times as long.

The cost: a smaller factor, as in `ms < s * 2`, is refused. Its stored numbers are hardly what is meant, and going by its units would change the answer of `ms < s * 500` without a word. `ms // 1000` by itself is still written as a duration in ms.

[A simpler rule](durations-are-still-converted-twice.md) has since made every product a number.

Shown by `test_a_duration_that_was_converted_by_hand_is_not_converted_again` in `python/tests/test_meaning_edges.py`.
