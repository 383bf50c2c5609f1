"""The deleted rows of a file, as the last field of its line in a list (docs/tables.md)."""

import base64
import zlib
from collections.abc import Iterable

import pyarrow as pa
import pyarrow.compute as pc

from lockstep._errors import Refused


def all_but(kept: pa.BooleanArray) -> str:
    """Returns the field for a mask. Any rows past its end are kept."""
    whole_bytes = pa.concat_arrays([pc.invert(kept), pa.array([False] * (8 - len(kept) % 8))])
    return _field(whole_bytes.buffers()[1][: len(whole_bytes) // 8].to_pybytes())


def at(positions: Iterable[pa.ChunkedArray], rows: int, url: str) -> str:
    """Returns the field for some of so many rows, in any order and perhaps repeated."""
    bitmap = bytearray((rows + 7) // 8)
    for some in positions:
        for row in some.to_pylist():
            if row is None or not 0 <= row < rows:
                raise Refused(f"a delete file names the row {row} of {url}, which has {rows} rows")
            bitmap[row >> 3] |= 1 << (row & 7)
    return _field(bytes(bitmap))


def has_rows(field: str) -> bool:
    return field != _field(b"")


def _field(bitmap: bytes) -> str:
    packer = zlib.compressobj(strategy=zlib.Z_RLE)  # Looking for other repeats takes far longer, and finds few.
    return "#deleted=" + base64.b64encode(packer.compress(bitmap.rstrip(b"\0")) + packer.flush()).decode()
