"""Finds the values that pyarrow misreads since they are in Spark's LEGACY calendar, which an output's footers name."""

from collections.abc import Callable

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset
import pyarrow.parquet as pq

from lockstep._arrow import _layouts
from lockstep._errors import Error

DATES_KEY, INT96_KEY, ZONE_KEY = (b"org.apache.spark." + name for name in (b"legacyDateTime", b"legacyINT96", b"timeZone"))
# In days from 1970. The calendars agree from 15 October 1582, and the offsets of zones from 1900.
FIRST_AGREED_DAY, FIRST_AGREED_OFFSET = -141_427, -25_567
TICKS_PER_DAY = {"s": 86_400, "ms": 86_400 * 10**3, "us": 86_400 * 10**6, "ns": 86_400 * 10**9}


def refuse_shifted(dataset: pyarrow.dataset.Dataset, footer: pq.FileMetaData) -> None:
    """Raises Error if an output has such a value. All its footers name the same calendar."""
    marks = footer.metadata or {}
    if DATES_KEY not in marks and INT96_KEY not in marks:
        return
    first_time = FIRST_AGREED_DAY if marks.get(ZONE_KEY, b"UTC") in (b"UTC", b"Etc/UTC", b"GMT", b"Z") else FIRST_AGREED_OFFSET
    int96 = [f"{leaf.path}." for leaf in footer.schema if leaf.physical_type == "INT96" and INT96_KEY in marks]

    def first_agreed(name: str, t: pa.DataType) -> int | None:
        if pa.types.is_date32(t) and DATES_KEY in marks:
            return FIRST_AGREED_DAY
        if not pa.types.is_timestamp(t):
            return None
        is_legacy = any(path.startswith(f"{name}.") for path in int96) or (DATES_KEY in marks and t.tz and t.unit != "ns")
        return first_time * TICKS_PER_DAY[t.unit] if is_legacy else None

    if name := _first_with_less(dataset, first_agreed):
        raise Error(
            f"column {name!r} has old dates in Spark's LEGACY calendar, which pyarrow would shift: "
            "read result.out with Spark, or with lockstep.sql and no `out`"
        )


def _first_with_less(dataset: pyarrow.dataset.Dataset, bound_of: Callable[[str, pa.DataType], int | None]) -> str | None:
    """Returns the name of a column with a value below the bound of its type."""
    columns: dict[str, pc.Expression] = {
        field.name: pyarrow.dataset.field(field.name)
        for field in dataset.schema
        if any(bound_of(field.name, t) is not None for t in _layouts.leaves(field.type).values())
    }
    for batch in dataset.to_batches(columns=columns) if columns else ():
        for name in columns:
            for _, values in _layouts.places(batch[name], ()):
                if (bound := bound_of(name, values.type)) is not None:
                    least = pc.min(values.view(pa.int32() if pa.types.is_date32(values.type) else pa.int64())).as_py()
                    if least is not None and least < bound:
                        return name
    return None
