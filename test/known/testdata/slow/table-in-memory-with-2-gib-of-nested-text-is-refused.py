"""A pyarrow table has 2.5 GB of text in a struct or a list. A query should be answered, as for a flat column.
It is refused: "the Table cannot be written as Parquet".
"""
import pyarrow as pa
from case import *

package = python_package()
TEXT, WANT = "x" * 10_000, 2_500_000_000


def total(value, text):
    table = pa.table({"s": pa.chunked_array([pa.array([value] * 1000)] * 250)})
    try:
        return package.sql(f"SELECT sum(length({text}))::BIGINT AS n FROM t", tables={"t": table}, workers=1, progress=False).arrow()["n"][0].as_py()
    except package.Error as error:
        return f"{type(error).__name__}: {error}"


if (flat := total(TEXT, "s")) != WANT:
    cannot(f"the control: {flat}")
if wrong := [got for got in (total({"a": TEXT}, "s.a"), total([TEXT], "s[1]")) if got != WANT]:
    bug(wrong[0])
held()
