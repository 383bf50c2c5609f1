# A sum of floats that does not depend on the order

Any rank may do a piece of work, some pieces are done twice, and partial sums arrive in any order. With ordinary addition, two copies of a piece could differ in
a last bit. They might then disagree on a `HAVING`, or on where a row sorts, and a row would be lost or doubled.

| Option | Bytes a group | ns a row | |
|---|--:|--:|---|
| Ordinary addition, in a fixed order | 16 | 2.6-3.2, in DuckDB | Every operator, and spilling, would have to keep that order |
| An exact sum of all 2,098 bits | about 280 | not built | Too large for millions of groups |
| Two bins, filled by shifting the mantissa | 48 | 10.9-13.4 | The first version took 12.0-13.5, and we blamed its handling of signs. That was worth only about 1 ns |
| **Two bins, filled by one multiplication** | 48 | 5.5-6.5 | Also the shorter code |

The times are for `sum(x * x)`, three runs by turns, on a very busy machine.

The range of doubles is cut into bins of 63 bits at fixed places. A group sums the highest bin that any of its values reaches, and the one below, each in 128 bits.
Nothing is carried between bins until the end. So what a value adds to a bin depends on that value alone, and which bins are kept depends only on the largest.
A value loses under 2^-63 of the group's largest, where each ordinary addition loses up to 2^-53 of the sum so far.

It is not exact: 1e100, -1e100 and 1 sum to 0 in every order. Ordinary addition gives 0 or 1.

An average of integers or decimals has an exact sum. DuckDB divides that in a `long double`, and so rounds twice. We do the same where the quotient is nearly halfway
between two doubles.

## The state that travels

A partial state was six columns of 8 bytes. With many groups most states have one value, so each value became 48 bytes. It is one string of about 18.
`avg` of 10 million doubles in 2 million groups, on four workers and four cores, in four alternating runs: 2.8 to 3.1 s of user CPU before, and 2.3 to 2.8 after.
