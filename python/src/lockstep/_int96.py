"""Finds the units in which pyarrow misreads a file's INT96 timestamps, each of which is a count of nanoseconds and a day.

pyarrow 22 writes a time before 1970 as the next day and a negative count, and reads the count as unsigned. That wraps to the
right value in nanoseconds, and is 584 years late in the other units. So in no unit does 1965 differ from a true 2549.
"""

import re
from collections.abc import Iterator

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from lockstep import _arrow

JULIAN_DAY_OF_1970, NANOSECONDS_PER_DAY, WIDTH = 2_440_588, 86_400 * 10**9, 12
# How a column of a footer's schema begins in Thrift: type, length if any, repetition, and the mark of the name.
AS_INT96 = re.compile(rb"\x15\x06(?:\x25|\x15[\x80-\xff]*[\x00-\x7f]\x15)([\x00\x02\x04]\x18)")
AS_BYTES = b"\x15\x0e\x15\x18\x15\\1"


def misread(source: pa.NativeFile) -> dict[str, str]:
    """Returns, for each of "ns" and "us" that changes a value, a column in which it does."""
    found = {}
    for name, stored in _stored(source):
        nanos, days = _part(stored, 0, pa.int64()), pc.subtract(_part(stored, 8, pa.int32()), JULIAN_DAY_OF_1970)
        if _wraps(days, NANOSECONDS_PER_DAY, nanos):
            found["ns"] = name
        micros = pc.divide(nanos, 1000)
        if not pc.multiply(micros, 1000).equals(pc.abs(nanos)) or _wraps(days, NANOSECONDS_PER_DAY // 1000, micros):
            found["us"] = name
    return found


def _stored(source: pa.NativeFile) -> Iterator[tuple[str, pa.Array]]:
    """Yields the bytes of the timestamps, which pyarrow gives only if the footer that it is handed calls them binaries."""
    metadata, sink = pq.read_metadata(source), pa.BufferOutputStream()
    leaves = [n for n, column in enumerate(metadata.schema) if column.physical_type == "INT96"]
    if not leaves:
        return
    metadata.write_metadata_file(sink)
    footer = AS_INT96.sub(AS_BYTES, sink.getvalue().to_pybytes()[4:-8], count=len(leaves))  # The schema comes first.
    footer = footer.replace(b"ARROW:schema", b"unused:types")
    metadata = pq.read_metadata(pa.BufferReader(b"PAR1" + footer + len(footer).to_bytes(4, "little") + b"PAR1"))
    reader = pq.ParquetFile(source, metadata=metadata).reader
    for group in range(metadata.num_row_groups):
        for leaf in leaves:
            table = reader.read_row_group(group, [leaf], use_threads=False)
            for chunk in table[0].chunks:
                *_, (path, values) = _arrow.places(chunk, (table.column_names[0],))
                yield path[0], values.drop_null().cast(pa.binary(WIDTH))


def _part(stored: pa.Array, start: int, t: pa.DataType) -> pa.Array:
    part = pc.binary_slice(stored.cast(pa.large_binary()), start, start + t.byte_width)
    return part.cast(pa.binary(t.byte_width)).view(t).cast(pa.int64())


def _wraps(days: pa.Array, per_day: int, ticks: pa.Array) -> bool:
    """A sum that has wrapped is at least 2**64 off, and one in doubles far less."""
    counted = pc.add(pc.multiply(days, per_day), ticks).cast(pa.float64(), safe=False)
    roughly = pc.add(pc.multiply(days, float(per_day)), ticks.cast(pa.float64(), safe=False))
    return bool(pc.any(pc.greater(pc.abs(pc.subtract(counted, roughly)), 2.0**63)).as_py())
