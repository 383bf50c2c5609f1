"""Finds shuffles whose keys an engine would call equal only after rounding one of them, as DuckDB does '7.4' and 7.

No placement keeps all such keys together (journal/shuffle-places-text-by-its-value.md), so a join of the two would miss rows.
A shuffle cannot know what it will be joined with. It takes keys of one name, in one step, as meant for each other.
pyarrow, pandas and Polars refuse to join text with numbers, so text counts only in a step that has loaded DuckDB.
"""

import sys
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
from pyarrow import types

from lockstep import _arrow
from lockstep._arrow import Path

# A float holds the integers of so many bits, by its width.
MANTISSA = {32: 24, 64: 53}
# A cast that fails is slow, and most do so within this many values.
SAMPLE = 100
TEXT, WORDS = "text", "words"
NUMBER = r"^[+-]?(?P<whole>\d*)\.?(?P<fraction>\d*)(?:[eE](?P<sign>[+-]?)(?P<exponent>\d+))?$"


class Trait(NamedTuple):
    """Says that some of a key's values are changed by a rounding, or that the key's type rounds what it is compared with."""

    path: Path
    #: A kind of float, TEXT for a cast from that to a number, or WORDS for text that no such cast would take.
    rounding: str
    is_changed: bool
    #: For TEXT, the digits after the point that the text has, or that the type keeps.
    places: int = 0
    is_text: bool = False


def traits_of(table: pa.Table, keys: Sequence[str]) -> tuple[Trait, ...]:
    places = (place for key in keys for chunk in table[key].chunks for place in _arrow.places(chunk, (key,)))
    return tuple(sorted({trait for path, a in places if a.null_count < len(a) for trait in _traits(path, a)}))


def _traits(path: Path, a: pa.Array) -> Iterator[Trait]:
    t = a.type
    if _arrow.is_text(t):
        yield from (trait._replace(is_text=True) for trait in _traits_of_text(path, a))
    elif types.is_integer(t) or types.is_decimal(t):
        scale, sizes = getattr(t, "scale", 0), pc.abs(a.cast(pa.float64(), safe=False))
        yield Trait(path, TEXT, False, scale)
        yield from _changes_by_floats(path, sizes, scale)
        if scale > 0 and pc.any(pc.not_equal(pc.floor(sizes), sizes)).as_py():
            yield Trait(path, "float32", True)
    elif types.is_floating(t) and t.bit_width in MANTISSA:
        sizes = pc.abs(a)
        if pc.any(pc.and_(pc.greater_equal(sizes, 2.0 ** MANTISSA[t.bit_width]), pc.less_equal(sizes, 2.0**64))).as_py():
            yield Trait(path, f"large float{t.bit_width}", False)
        if types.is_float32(t):
            yield Trait(path, "short float32", False)
        # Text and decimals are placed as doubles are. So the float32 0.5 lies with them, and 0.1 does not.
        if types.is_float32(t) and any(map(_differs_from_its_spelling, (a[:SAMPLE], a))):
            yield Trait(path, "float32", False)
            yield Trait(path, TEXT, False)


def _changes_by_floats(path: Path, sizes: pa.Array, places: int) -> Iterator[Trait]:
    """Is given the sizes of exact numbers as doubles, and how many digits they have after the point."""
    largest = pc.max(sizes.filter(pc.is_finite(sizes))).as_py() or 0
    yield from (Trait(path, f"large float{width}", True) for width, bits in MANTISSA.items() if largest >= 2**bits)
    if places > 0:  # 7.50000001 becomes the float32 7.5, which itself gives no sign of having been rounded.
        floats = sizes.cast(pa.float32(), safe=False)
        rounded = floats.filter(pc.and_(pc.not_equal(floats, sizes), pc.less(sizes, 2.0 ** MANTISSA[32])))
        if pc.any(pc.equal(_as_spelled(rounded), rounded)).as_py():
            yield Trait(path, "short float32", True)


def _as_spelled(floats: pa.Array) -> pa.Array:
    return floats.cast(pa.large_string()).cast(pa.float64())


def _differs_from_its_spelling(floats: pa.Array) -> bool:
    return bool(pc.any(pc.greater(pc.abs(pc.subtract(_as_spelled(floats), floats)), 0)).as_py())


def _traits_of_text(path: Path, a: pa.Array) -> list[Trait]:
    try:
        for some in a[:SAMPLE], a:
            text = _as_arrow_spells(pc.ascii_trim_whitespace(some))
            sizes = pc.abs(text.cast(pa.float64()))
    except pa.ArrowInvalid:
        return [Trait(path, WORDS, True)]
    places = _most_places(text.filter(pc.and_(pc.greater(sizes, 0), pc.invert(pc.ascii_is_decimal(text)))))
    return [Trait(path, TEXT, True, places), *_changes_by_floats(path, sizes, places)]


def _as_arrow_spells(text: pa.Array) -> pa.Array:
    """Leaves out blanks, which stand for NULL, and integers in other bases. DuckDB casts those, and digits with underscores."""
    if pc.all(pc.ascii_is_decimal(text)).as_py():
        return text
    text = text.filter(pc.invert(pc.match_substring_regex(text, r"(?i)^(0x[0-9a-f_]+|0b[01_]+)?$")))
    return pc.replace_substring_regex(text, r"_(\d)", r"\1")


def _most_places(numbers: pa.Array) -> int:
    """Returns how many digits after the point it takes to write some numbers, none of them zero, with no exponent."""
    whole, fraction, sign, exponent = pc.extract_regex(numbers, NUMBER).flatten()
    digits = pc.ascii_rtrim(pc.binary_join_element_wise(whole, fraction, pa.scalar("", numbers.type)), "0")
    power = pc.binary_join_element_wise(sign, exponent, pa.scalar("0", numbers.type)).cast(pa.float64())
    places = pc.subtract(pc.subtract(pc.binary_length(digits), pc.binary_length(whole)), power)
    return int(max(pc.max(places).as_py() or 0, 0))


class Keys:
    """The keys of a step's shuffles so far."""

    def __init__(self) -> None:
        self._earlier: set[Trait] = set()
        #: The traits of the keys that another shuffle's key would round.
        self._rounded: set[Trait] = set()

    def add(self, by_rank: Iterable[tuple[Trait, ...]]) -> None:
        """Takes in a shuffle's keys, and checks all."""
        traits = {trait for some in by_rank for trait in some}
        words = {trait.path for trait in traits if trait.rounding == WORDS}
        traits = {trait for trait in traits if trait.path not in words}
        for a, b in ((a, b) for a in traits for b in self._earlier if a[:2] == b[:2] and a.is_changed != b.is_changed):
            changed, kept = (a, b) if a.is_changed else (b, a)
            if a.rounding != TEXT or changed.places > kept.places:
                self._rounded.add(changed)
        self._earlier |= traits
        self.check()

    def check(self) -> None:
        """Raises if two shuffles' keys would be joined by rounding. A step may load DuckDB after its last shuffle."""
        for trait in sorted(self._rounded):
            if not trait.is_text or any("duckdb" in name for name in list(sys.modules) if "." not in name):
                raise TypeError(
                    f"this step shuffles by {'.'.join(trait.path)!r} both as {trait.rounding} and as another type of number, "
                    "which an engine would round to compare, so a join of the two could miss rows: "
                    "cast both keys to one type first, or rename one if they are not to be joined"
                )
