"""A query orders the ENUM of a DuckDB relation by its text.

A DuckDB relation has an ENUM ('low', 'mid', 'high'). Should: min and max are DuckDB's on that relation, low and high, or the query is refused.
Happens: the call succeeds with high and mid. Control: the same values as a Polars Enum, which is now right.
Likely cause: DuckDB exports an ENUM as an Arrow dictionary that is not ordered, and python/src/lockstep/_pieces.py writes it so.
"""

import duckdb
import polars as pl
from case import TMP, bug, cannot, held, python_package

ls, LEVELS = python_package(), ["low", "mid", "high"]


def extremes(name, table):
    result = ls.sql(
        "SELECT min(o) AS a, max(o) AS b FROM t",
        tables={"t": table},
        out=TMP / name,
        progress=False,
    )
    return tuple(result.dataset().to_table().to_pylist()[0].values())


relation = duckdb.sql(f"SELECT unnest({LEVELS})::ENUM('low', 'mid', 'high') AS o")
[wanted] = relation.aggregate("min(o), max(o)").fetchall()
if (
    extremes("control", pl.DataFrame({"o": pl.Series(LEVELS, dtype=pl.Enum(LEVELS))}))
    != wanted
):
    cannot("the control is wrong")
try:
    if (got := extremes("out", relation)) != wanted:
        bug(f"{got} for {wanted}")
except ls.Refused:
    pass
held()
