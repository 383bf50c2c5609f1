"""Finds the units in which pyarrow can read INT96 timestamps, each of which is a count of nanoseconds and a day.

pyarrow 22 writes a time before 1970 as the next day and a negative count, and reads the count as unsigned. That wraps to the
right value in nanoseconds, and is 584 years late in the other units. So in no unit does 1965 differ from a true 2549.
"""

import re
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset
import pyarrow.parquet as pq

from lockstep._arrow import _layouts
from lockstep._errors import Error
from lockstep._formats._in_memory import Rows

JULIAN_DAY_OF_1970, NANOSECONDS_PER_DAY, WIDTH = 2_440_588, 86_400 * 10**9, 12
# How many whole milliseconds on either side of 1970 a count of nanoseconds holds.
NANOSECONDS_REACH = 2**63 // 1_000_000
# How a column of a footer's schema begins in Thrift: type, length if any, repetition, and the mark of the name.
AS_INT96 = re.compile(rb"\x15\x06(?:\x25|\x15[\x80-\xff]*[\x00-\x7f]\x15)([\x00\x02\x04]\x18)")
AS_BYTES = b"\x15\x0e\x15\x18\x15\\1"


def in_exact_units(with_unit: Callable[[str], pyarrow.dataset.Dataset], urls: Sequence[str]) -> pyarrow.dataset.Dataset:
    """Returns the dataset with its INT96 timestamps in units that hold them. pyarrow wraps or cuts them without a word.

    They have no statistics, so they must be read. In milliseconds a far one never seems near, but a near one may seem far.
    """
    nanos, millis = with_unit("ns"), with_unit("ms")
    names = [a.name for a, b in zip(nanos.schema, millis.schema, strict=True) if a.type != b.type]
    if not names:
        return nanos
    columns = {name: pyarrow.dataset.field(name) for name in names}
    reach = dict.fromkeys(names, 0)  # in milliseconds from 1970
    for batch in millis.to_batches(columns=columns):
        for name in names:
            for ticks in _ticks(batch[name], nanos.schema.field(name).type):
                ends = pc.min_max(ticks).as_py()
                reach[name] = max(reach[name], -(ends["min"] or 0), (ends["max"] or 0) + 1)
    if max(reach.values()) <= NANOSECONDS_REACH:
        return nanos

    def misread_in(path: str) -> set[tuple[str, str]]:
        with nanos.filesystem.open_input_file(path) as file:
            return set(_misread(file))

    with ThreadPoolExecutor(pa.io_thread_count()) as pool:
        misread: set[tuple[str, str]] = set().union(*pool.map(misread_in, nanos.files))
    far, fine = ({name for name, unit in misread if unit == wrong} for wrong in ("ns", "us"))
    if not far or not fine:
        return with_unit("us") if far else nanos
    if far & fine:
        raise Error(
            f"column {min(far & fine)!r} goes beyond the years 1677 to 2262, and also needs nanoseconds or is misread by pyarrow "
            "in microseconds: read result.files() with DuckDB, which keeps microseconds"
        )
    # pyarrow reads all columns of a file in one unit.
    table, coarse = nanos.to_table(), with_unit("us").to_table({name: columns[name] for name in far})
    for name in far:
        at = table.schema.get_field_index(name)
        table = table.set_column(at, table.field(at).with_type(coarse[name].type), coarse[name])
    return Rows(table, urls)


def _ticks(values: pa.Array | pa.ChunkedArray, other: pa.DataType) -> Iterator[pa.Array | pa.ChunkedArray]:
    """Yields the counts of each INT96 in a column. Those are its parts that differ from its type with another unit."""
    if values.type == other:
        return
    if isinstance(other, pa.BaseExtensionType):
        yield from _ticks(values, other.storage_type)
    elif isinstance(values.type, pa.BaseExtensionType):
        yield from _ticks(values.cast(values.type.storage_type), other)
    elif pa.types.is_timestamp(other):
        yield values.cast(pa.int64())
    elif pa.types.is_struct(other):
        for member, field in zip(values.flatten(), other, strict=True):
            yield from _ticks(member, field.type)
    else:
        entries = values.cast(pa.list_(values.type.field(0))) if pa.types.is_map(other) else values
        yield from _ticks(pc.list_flatten(entries), other.field(0).type)


def _misread(source: pa.NativeFile) -> Iterator[tuple[str, str]]:
    """Yields each column with each of "ns" and "us" that changes one of its values."""
    for name, stored in _stored(source):
        nanos, days = _part(stored, 0, pa.int64()), pc.subtract(_part(stored, 8, pa.int32()), JULIAN_DAY_OF_1970)
        if _wraps(days, NANOSECONDS_PER_DAY, nanos):
            yield name, "ns"
        micros = pc.divide(nanos, 1000)
        if not pc.multiply(micros, 1000).equals(pc.abs(nanos)) or _wraps(days, NANOSECONDS_PER_DAY // 1000, micros):
            yield name, "us"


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
                *_, (path, values) = _layouts.places(chunk, (table.column_names[0],))
                yield path[0], values.drop_null().cast(pa.binary(WIDTH))


def _part(stored: pa.Array, start: int, t: pa.DataType) -> pa.Array:
    part = pc.binary_slice(stored.cast(pa.large_binary()), start, start + t.byte_width)
    return part.cast(pa.binary(t.byte_width)).view(t).cast(pa.int64())


def _wraps(days: pa.Array, per_day: int, ticks: pa.Array) -> bool:
    """A sum that has wrapped is at least 2**64 off, and one in doubles far less."""
    counted = pc.add(pc.multiply(days, per_day), ticks).cast(pa.float64(), safe=False)
    roughly = pc.add(pc.multiply(days, float(per_day)), ticks.cast(pa.float64(), safe=False))
    return bool(pc.any(pc.greater(pc.abs(pc.subtract(counted, roughly)), 2.0**63)).as_py())
