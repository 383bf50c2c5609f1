"""The files of an output. Readers take the first one's columns for those of all, and round or drop what does not fit."""

import itertools
import json
import pickle
import zlib
from collections.abc import Iterator, Sequence
from fractions import Fraction
from typing import NamedTuple, TypeAlias

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from pyarrow import types

from lockstep import _arrow, _columns, _frames
from lockstep._arrow import Path
from lockstep._keys import DIGITS
from lockstep._worker import Data, Part

MOST_DIGITS, WIDE_DECIMAL = 76, 128
# A cast that fails is slow, and most do so within this many values.
SAMPLE = 1000
NUMBERS = [pa.type_for_alias(name) for name in ("i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8", "f2", "f4", "f8")]
TIMES = [pa.time32("s"), pa.time32("ms"), pa.time64("us"), pa.time64("ns")]
# The bit of `fits` for decimals that are stored as numbers of 32 bits or less.
NARROW = 1 << len(NUMBERS)
# A float holds the integers of so many bits, by its width.
MANTISSA = {16: 11, 32: 24, 64: 53}
# A float with more digits after the point cannot be scaled to a decimal without rounding: see `_scales_exactly`.
MOST_PLACES = 16

# A place in a file, its type there, and its type in the first file if that has it.
Misfit: TypeAlias = "tuple[Path, pa.DataType, pa.DataType | None]"


class _ForPandas(NamedTuple):
    """What decides whether pandas rounds a file's integers, which it does to a column that has a NULL in any file."""

    is_frame: bool
    #: See `_frames.nullable_integers`.
    nullable: list[str]
    #: The places that have a value or a NULL, with () for the rows themselves.
    occupied: list[Path]
    #: The places that have no NULL.
    full: list[Path]
    #: The places that pandas reads exactly from this file alone, and whose numbers doubles do not hold.
    at_risk: list[Path]

    def has_null(self, path: Path) -> bool:
        """A column or a member that the file lacks is NULL, unless it would lie in a list that has no elements."""
        depth = max((n + 1 for n, name in enumerate(path) if n and name == "element"), default=0)
        return path[:depth] in self.occupied and path not in self.full


class _Contents(NamedTuple):
    """What decides whether a file can be read with another's columns. It says little, so that many files have the same."""

    leaves: dict[Path, pa.DataType]
    #: The columns with no value but NULL.
    blank: list[str]
    #: Which of `_alternatives` hold all the values in a place, a bit for each.
    fits: dict[Path, int]
    #: The digits that decimals, and floats that are short decimals, need before and after the point.
    digits: dict[Path, tuple[int, int]]
    #: The entries of ordered dictionaries of text. Parquet keeps no others.
    orders: list[tuple[Path, list[str]]]
    #: The file's Arrow schema, as pyarrow reads it.
    schema: bytes
    #: The one length of the lists or binaries in a place, or None if they have several.
    lengths: dict[Path, int | None]
    #: The members of structs that have a NULL.
    gaps: list[Path]
    for_pandas: _ForPandas


def file_of(table: pa.Table) -> tuple[int, list[Part]]:
    """Returns a table's rows, and the parts of the call that writes it: the file, its types, and its contents."""
    try:
        table, file = _written(table)
    except pa.ArrowNotImplementedError:  # as for Polars's categories, and its strings in a struct
        table, file = _written(_arrow.without_views(table))
    orders = [(path, _arrow.deserialize(entries)) for path, entries in _columns.orders_of(table)]
    words = [(path, entries.to_pylist()) for path, entries in orders if _arrow.is_text(entries.type)]
    schema = pq.read_schema(pa.BufferReader(file)).remove_metadata()
    contents = _Contents({}, [], {}, {}, words, schema.serialize().to_pybytes(), {}, [], _for_pandas(table))
    for name, column in zip(table.column_names, table.columns, strict=True):
        contents.leaves.update({path: _plain(t) for path, t in _arrow.leaves(column.type, (name,)).items()})
        if column.null_count == len(column):
            contents.blank.append(name)
        for chunk in column.chunks:
            for path, values in _arrow.places(chunk, (name,)):
                _note(contents, path, values)
    kinds = sorted((path, str(t)) for path, t in contents.leaves.items() if path != (_frames.UNNAMED_INDEX,))
    layouts = sorted((field.name, str(field.type)) for field in schema if field.name != _frames.UNNAMED_INDEX)
    # Frames of equal types must be compared too, if one has a NULL among large integers that another has not.
    frame = contents.for_pandas
    large = [path for path, t in kinds if frame.is_frame and t in ("int64", "uint64")]
    dtypes = [(path, "nullable" if path[0] in frame.nullable else path in frame.full) for path in large]
    return table.num_rows, [[file], [json.dumps([kinds, layouts, contents.orders, dtypes]).encode()], [pickle.dumps(contents)]]


def _for_pandas(table: pa.Table) -> _ForPandas:
    nullable = _frames.nullable_integers(table.schema)
    found = _ForPandas(bool(table.schema.pandas_metadata), nullable, [()] if table.num_rows else [], [], [])
    places: dict[Path, list[pa.Array]] = {}
    for name, column in zip(table.column_names, table.columns, strict=True):
        for chunk in column.chunks if name != _frames.UNNAMED_INDEX else []:
            for path, values in _arrow.places(chunk, (name,)):
                places.setdefault(path, []).append(values)
    for path, chunks in places.items():
        t, has_null = chunks[0].type, any(values.null_count for values in chunks)
        if any(map(len, chunks)):
            found.occupied.append(path)
        if not has_null:
            found.full.append(path)
        is_exact = not has_null or path[0] in nullable or types.is_decimal(t)
        if _alternatives(t) == NUMBERS and is_exact and not all(map(_are_doubles, chunks)):
            found.at_risk.append(path)
    return found


def _are_doubles(values: pa.Array) -> bool:
    """Reports whether doubles hold some numbers. Arrow's cast refuses all integers beyond 2**53, even those that they hold."""
    t = values.type
    if not types.is_integer(t):
        return _stay(values, pa.float64())
    if _largest(values) <= 2 ** MANTISSA[64]:
        return True
    doubles = values.cast(pa.float64(), safe=False)
    end = 2 ** (t.bit_width - types.is_signed_integer(t))  # What a cast makes of this depends on the processor.
    return pc.max(doubles).as_py() < end and _all(pc.equal(doubles.cast(t, safe=False), values))


def _note(contents: _Contents, path: Path, values: pa.Array) -> None:
    t = values.type
    if types.is_struct(t):
        gaps = [(*path, member.name) for member, a in zip(t, values.flatten(), strict=True) if member.nullable and a.null_count]
        contents.gaps.extend(gap for gap in gaps if gap not in contents.gaps)
    elif not t.num_fields:
        contents.fits[path] = contents.fits.get(path, ~0) & _fits(values)
        if types.is_decimal(t) or types.is_floating(t):
            (a, b), (c, d) = contents.digits.get(path, (0, 0)), _digits(values)
            contents.digits[path] = max(a, c), max(b, d)
        if types.is_binary(t) or types.is_large_binary(t):
            _note_lengths(contents, path, pc.binary_length(values))
    elif not types.is_map(t):
        _note_lengths(contents, path, pc.list_value_length(values))


def _note_lengths(contents: _Contents, path: Path, lengths: pa.Array) -> None:
    least, most = pc.min_max(lengths).as_py().values()
    if least is not None:
        contents.lengths[path] = least if least == most == contents.lengths.get(path, least) else None


def _written(table: pa.Table) -> tuple[pa.Table, pa.Buffer]:
    file = pa.BufferOutputStream()
    for i, field in enumerate(table.schema):
        column, text = table.select([i]), str(field.type)
        if "_view" in text and "extension<" not in text:  # pyarrow cannot read a view together with every other layout.
            column = _arrow.without_views(column)
        if "dictionary<" in text:
            column = _arrow.rewrite_table(column, _readable_dictionary)
        if column.field(0) != field:
            table = table.set_column(i, column.field(0), column[0])
    pq.write_table(table, file)
    return table, file.getvalue()


def _readable_dictionary(a: pa.Array, _: Path) -> pa.Array | None:
    if not types.is_dictionary(a.type):
        return None
    if types.is_duration(a.type.value_type):
        return _arrow.decode(a)  # It would be read back as bare numbers.
    if a.type.index_type.bit_width < pa.int32().bit_width:  # Other files may have more entries than this one can number.
        return pa.DictionaryArray.from_arrays(a.indices.cast(pa.int32()), a.dictionary, ordered=a.type.ordered)
    return None


def _alternatives(t: pa.DataType) -> list[pa.DataType]:
    """Returns the types whose fitness depends on the values, as when pandas makes floats of integers because one is NULL."""
    if types.is_timestamp(t):
        return [pa.timestamp(unit, t.tz) for unit in DIGITS]
    if types.is_time(t):
        return TIMES
    return NUMBERS if types.is_integer(t) or types.is_floating(t) or types.is_decimal(t) else []


def _fits(values: pa.Array) -> int:
    t, alternatives, fits = values.type, _alternatives(values.type), 0
    if types.is_floating(t) or types.is_decimal(t):
        floats = [(n, other) for n, other in enumerate(alternatives) if types.is_floating(other)]
        fits = sum(1 << n for n, other in floats if _stay(values[:SAMPLE], other) and _stay(values, other))
        if types.is_decimal(t) and _largest(values) * 10**t.scale < 2**31:
            fits |= NARROW
        whole = pa.int64() if types.is_floating(t) else pa.decimal256(MOST_DIGITS, 0)
        if not _casts(values, whole):
            return fits
        alternatives = list(filter(types.is_integer, alternatives))
    if types.is_integer(t) or types.is_floating(t) or types.is_decimal(t):
        values = _ends(values.cast(pa.int64()) if types.is_floating(t) else values)
    fits |= sum(1 << n for n, other in enumerate(alternatives) if _casts(values, other))
    if types.is_integer(t) and _largest(values) > 2 ** MANTISSA[16]:  # Arrow rounds them to half floats without a word.
        fits &= ~(1 << NUMBERS.index(pa.float16()))
    return fits


def _stay(values: pa.Array, floats: pa.DataType) -> bool:
    """Reports whether floats or decimals are the same as floats of a type. Arrow rounds them without a word."""
    t = values.type
    if types.is_floating(t):
        return bool(
            floats.bit_width >= t.bit_width or _all(pc.or_(pc.is_nan(values), pc.equal(values.cast(floats).cast(t), values)))
        )
    if types.is_float16(floats):
        return False  # Arrow has no such cast.
    changed = values.cast(floats)
    after = _digits(changed)[1]
    # DuckDB converts the whole part by itself, so only the fraction is scaled.
    if after > t.scale or after and not _scales_exactly((0, after), t.scale, floats):
        return False
    try:
        return bool(changed.cast(t) == values)
    except pa.ArrowException:
        return False


def _digits(values: pa.Array) -> tuple[int, int]:
    """Returns the digits that decimals or floats need before and after the point."""
    if types.is_decimal(values.type):
        after = values.type.scale
        values = values.cast(pa.decimal256(MOST_DIGITS, after))
        while after > 0 and _casts(values, pa.decimal256(MOST_DIGITS, after - 1)):
            after -= 1
    else:
        values = values.cast(pa.float64())
        if not _end_within(values, MOST_PLACES) or not _all(pc.is_finite(values)):
            return MOST_DIGITS, MOST_DIGITS
        after = next(places for places in range(MOST_PLACES + 1) if _end_within(values, places))
    return len(str(int(_largest(values))).lstrip("0")), after


def _end_within(floats: pa.Array, places: int) -> bool:
    """A float has as many decimal digits after the point as binary ones."""
    scaled = pc.multiply(floats, 2.0**places)
    return _all(pc.equal(pc.floor(scaled), scaled))


def _scales_exactly(digits: tuple[int, int], scale: int, floats: pa.DataType) -> bool:
    """Reports whether such floats are exact when multiplied by 10**scale, which is how readers convert them."""
    return bool(10 ** digits[0] * 2 ** digits[1] * 5**scale <= 2 ** MANTISSA[floats.bit_width])


def _ends(values: pa.Array) -> pa.Array:
    """Returns the least and the greatest number. pyarrow finds those of wide decimals only."""
    t = values.type
    wide = values.cast(pa.decimal256(MOST_DIGITS, t.scale)) if types.is_decimal(t) and t.bit_width < WIDE_DECIMAL else values
    return pa.array(pc.min_max(wide).as_py().values(), t)


def _largest(values: pa.Array) -> Fraction:
    return max(abs(Fraction(end or 0)) for end in _ends(values).to_pylist())


def _all(truths: pa.Array) -> bool:
    return bool(pc.all(truths, min_count=0).as_py())


def _casts(values: pa.Array, t: pa.DataType) -> bool:
    try:
        values[:SAMPLE].cast(t)
        values.cast(t)
    except pa.ArrowException:
        return False
    return True


def _plain(t: pa.DataType) -> pa.DataType:
    """Returns one type for all that Parquet stores alike."""
    if isinstance(t, pa.BaseExtensionType):  # Its name leaves out its parameters, and its class may not be picklable.
        return pa.opaque(t.storage_type, t.extension_name, f"{zlib.crc32(pa.schema([('', t)]).serialize()):08x}")
    if _arrow.is_text(t):
        return pa.string()
    if types.is_large_binary(t) or types.is_binary_view(t):
        return pa.binary()
    if types.is_timestamp(t) and t.unit == "s":
        return pa.timestamp("ms", t.tz)
    if t == pa.time32("s"):
        return pa.time32("ms")
    return pa.date32() if types.is_date(t) else t


def misfit(parts: Sequence[Data]) -> str:
    """Is given ranks and the contents of their files, in the order of the files' names. Says what would be lost, if anything."""
    (first_rank, first), *others = ((int(rank), pickle.loads(data)) for rank, data in zip(parts[::2], parts[1::2], strict=True))
    for rank, other in others:
        for path, t, wide in itertools.chain(_changed_values(first, other), _unreadable_layouts(first, other)):
            return (
                f"rank {rank} wrote the column {'.'.join(path)} as {t}, but the output's first file, of rank {first_rank}, "
                f"has {f'it as {wide}' if wide else 'no such column'}, and readers take that file's columns for all: "
                "give every r.write the same columns and types, as with pyarrow.table(..., schema=...)"
            )
    files = [(rank, contents.for_pandas) for rank, contents in [(first_rank, first), *others]]
    at_risk = {path for _, file in files for path in file.at_risk} if any(file.is_frame for _, file in files) else set()
    for path in sorted(at_risk):
        nulls = [rank for rank, file in files if file.has_null(path)]
        if nulls and path[0] not in first.for_pandas.nullable and types.is_integer(first.leaves.get(path, pa.null())):
            return (
                f"rank {nulls[0]} wrote a NULL or nothing in the column {'.'.join(path)}, for which pandas would round its large "
                f"integers, since the output's first file, of rank {first_rank}, has no dtype for it that holds a NULL: "
                "give every r.write a frame that has it as a column of dtype Int64, or write Arrow tables and read them as such"
            )
    orders: dict[Path, list[pa.Array]] = {path: [] for path, _ in first.orders}
    for contents in (first, *(other for _, other in others)):
        for path, entries in contents.orders:
            orders.get(path, []).append(pa.array(entries, pa.large_string()))
    for path, found in orders.items():
        if not _columns.merge_in_order(path, found):
            return f"the ordered categories of column {path[0]!r} differ between the output's files: give every r.write the same"
    return ""


def _changed_values(first: _Contents, other: _Contents) -> Iterator[Misfit]:
    for path, t in other.leaves.items():
        blank = path[:1] if path[0] in other.blank else path if t == pa.null() else ()
        if path == (_frames.UNNAMED_INDEX,) or blank and any(at[: len(blank)] == blank for at in first.leaves):
            continue
        wide = first.leaves.get(path)
        if t == pa.binary() and (length := other.lengths.get(path)) is not None and wide == pa.binary(length):
            continue
        if wide is None or not _holds(wide, t, other.fits.get(path, 0), other.digits.get(path, (0, 0))):
            yield path, t, wide


def _unreadable_layouts(first: _Contents, other: _Contents) -> Iterator[Misfit]:
    """Yields the columns on which pyarrow would raise. It is asked about the types, and only two of those depend on values."""
    wides, owns = ({f.name: f.type for f in pa.ipc.read_schema(pa.py_buffer(c.schema))} for c in (first, other))
    for name, t in owns.items():
        wide = wides.get(name, t)
        if wide == t or name == _frames.UNNAMED_INDEX:
            continue
        if not _casts(pa.nulls(int(name in other.blank), t), wide):
            yield (name,), t, wide
        for path, a in _arrow.places(pa.nulls(0, wide), (name,)):
            if types.is_fixed_size_list(a.type) and other.lengths.get(path, a.type.list_size) != a.type.list_size:
                yield (name,), t, wide
            if types.is_struct(a.type) and any(not member.nullable and (*path, member.name) in other.gaps for member in a.type):
                yield (name,), t, wide


def _holds(wide: pa.DataType, t: pa.DataType, fits: int, digits: tuple[int, int]) -> bool:
    """Reports whether a file's values of type t are the same when they are read as another."""
    if types.is_timestamp(wide) and types.is_timestamp(t) and wide.tz and t.tz:
        wide = pa.timestamp(wide.unit, t.tz)
    if wide == t or any(fits >> n & 1 for n, other in enumerate(_alternatives(t)) if other == wide):
        return True
    if not types.is_decimal(wide):
        return bool(types.is_fixed_size_binary(t) and wide == pa.binary())
    if types.is_integer(t):  # pyarrow goes by the type, and wants room for its largest value.
        return _casts(pa.array([0], t), wide)
    if types.is_decimal(t):  # pyarrow narrows values before it rescales them, and reads those that are too long as 0.
        exact = wide.bit_width > pa.int32().bit_width or fits & NARROW
    else:
        exact = types.is_floating(t) and _scales_exactly(digits, wide.scale, pa.float64())
    return bool(exact and wide.precision - wide.scale >= digits[0] and wide.scale >= digits[1])
