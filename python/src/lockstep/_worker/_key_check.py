"""Finds two shuffles whose keys an engine would equate only after changing one: see journal/keys-that-round-alike.md.

No placement keeps all such keys together, so a join of the two tables would miss rows.
A shuffle never learns what it is joined with, so it compares its keys with all that may be meant:

- By type, with the key in the same position of any shuffle that has as many keys.
  A float rounds other numbers, and a time without a zone is moved to the engine's zone.
- Text, by its values. Types cannot tell '7.4' from a word. It is compared with numbers of the same name, and if most
  of it spells numbers or times, with those in the same position.
  pyarrow, pandas and Polars refuse such a join, so this counts only in a step that has loaded DuckDB.
"""

import json
import string
import sys
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
from pyarrow import types

from lockstep._arrow import _layouts

# A float holds the integers of so many bits, by its width.
MANTISSA = {32: 24, 64: 53}
# A double holds the powers of ten up to this. An engine divides by one to cast a decimal.
EXACT_POWER_OF_TEN = 22
TEXT, ZONE, DAY, OFFSET = "text", "zone", "day", "offset"
NUMBER = r"^[+-]?(?P<whole>\d*)\.?(?P<fraction>\d*)(?:[eE](?P<sign>[+-]?)(?P<exponent>\d+))?$"
# What DuckDB casts to a number with a fraction, or to a float.
SPELLS_A_NUMBER = r"^\s*[+-]?(\d(_?\d)*\.?(\d(_?\d)*)?|\.\d(_?\d)*)([eE][+-]?\d+)?\s*$"
SPELLS_A_TIME = r"^\s*(\d{2,4}[-/ ]\d\d?[-/ ]\d\d?([\sT].*)?|\d\d?:\d\d.*)$"
# A shuffle places these spellings by their values. DuckDB casts others too.
IS_PLACED = r"^\s*(\d{4}[-/]\d\d?[-/]\d\d?([ T]CLOCK(Z|[-+]\d\d(:?\d\d)?)?)?|CLOCK)\s*$".replace(
    "CLOCK", r"\d\d?:\d\d(:\d\d(\.\d*)?)?"
)
# What a cast would change, by a pattern of the texts that it does that to. A timestamp's unit names its rounding.
HAS_AN_OFFSET = r":\d\d(\.\d*)? ?([-+][\d:]*[1-9]|[A-Za-z]{2})"
CHANGES_TEXT = {
    DAY: r"\d[ T][\d:.]*[1-9]|" + HAS_AN_OFFSET,
    OFFSET: HAS_AN_OFFSET,
    "s": r":\d\d\.\d*[1-9]",
    "ms": r":\d\d\.\d{3,}[1-9]",
    "us": r"^\s*(0|1[0-8]|19[0-6]).*:\d\d\.\d{6,}[1-9]",  # From 1970 on, a shuffle cuts them as a cast does.
}
# Only such text is placed by its instant.
STATES_ITS_OFFSET = r":\d\d(\.\d*)?(Z|[-+][\d:]+)\s*$"
# So many of a chunk's texts are looked at to tell whether most spell numbers or times.
SAMPLE = 100


class Trait(NamedTuple):
    """Says that a rounding changes a key, or that the key's type does that to what it is compared with."""

    #: Only keys in one place are compared.
    place: str
    rounding: str
    is_changed: bool
    #: The key's name and type, for messages.
    key: str
    #: For TEXT, the digits after the point that the text has, or that the type keeps.
    digits: int = 0
    is_text: bool = False


def traits_of(table: pa.Table, keys: Sequence[str], group: str) -> tuple[Trait, ...]:
    traits: set[Trait] = set()
    for position, key in enumerate(keys):
        for path, a in (place for chunk in table[key].chunks for place in _layouts.places(chunk, (key,))):
            if a.null_count == len(a):
                continue
            described = f"{'.'.join(path)!r} ({a.type})"
            by_position, by_name = json.dumps([group, len(keys), position, path[1:]]), json.dumps([group, path])
            traits.update(Trait(by_position, rounding, is_changed, described) for rounding, is_changed in _of_type(a))
            is_text = _layouts.is_text(a.type)
            places = [by_name] + [by_position] * (not is_text or _mostly(a, SPELLS_A_NUMBER))
            for rounding, digits in _of_text(a) if is_text else _against_text(a):
                traits.update(Trait(place, rounding, is_text, described, digits, is_text) for place in places)
            if is_text and _mostly(a, SPELLS_A_TIME):
                traits.update(Trait(by_position, rounding, True, described, is_text=True) for rounding in _of_spelled_times(a))
    return tuple(sorted(traits))


def _of_type(a: pa.Array) -> Iterator[tuple[str, bool]]:
    """Yields the roundings that concern a type, each with whether it is the one that is changed."""
    t = a.type
    if types.is_floating(t):
        yield f"float{max(t.bit_width, 32)}", False
    elif types.is_integer(t) or types.is_decimal(t):
        # Counts and ids are 64 bits wide in most programs, and a float holds them all the same.
        scale = max(getattr(t, "scale", 0), 0)
        bounds = pc.min_max(a.cast(pa.float64(), safe=False) if types.is_decimal(t) else a)
        largest = max(abs(bound.as_py()) for bound in bounds.values()) * 10**scale
        if largest >= 2 ** MANTISSA[32] or scale > 0:
            yield "float32", True
        if largest >= 2 ** MANTISSA[64] or scale > EXACT_POWER_OF_TEN:  # A shorter decimal is placed as its double is.
            yield "float64", True
    elif types.is_date(t) or types.is_timestamp(t):
        yield ZONE, not getattr(t, "tz", None)
        yield DAY if types.is_date(t) else t.unit, False
        if types.is_timestamp(t) and not t.tz:
            yield OFFSET, False
    elif types.is_time(t):
        yield OFFSET, False


def _mostly(text: pa.Array, pattern: str) -> bool:
    present = text.drop_null()
    sample = present[:: len(present) // SAMPLE + 1]
    return bool(2 * pc.sum(pc.match_substring_regex(sample, pattern)).as_py() > len(sample))


def _of_spelled_times(text: pa.Array) -> Iterator[str]:
    """Yields what a cast to a date or a timestamp would do to some of them."""
    times = text.filter(pc.match_substring_regex(text, SPELLS_A_TIME))
    if not pc.all(pc.match_substring_regex(times, IS_PLACED)).as_py():
        yield from (*CHANGES_TEXT, ZONE)
        return
    yield from (change for change, pattern in CHANGES_TEXT.items() if pc.any(pc.match_substring_regex(times, pattern)).as_py())
    if not pc.all(pc.match_substring_regex(times, STATES_ITS_OFFSET)).as_py():
        yield ZONE


def _against_text(a: pa.Array) -> Iterator[tuple[str, int]]:
    """Yields the roundings by which text could come to equal some of these values, each with the digits that it keeps."""
    t = a.type
    if types.is_integer(t) or types.is_decimal(t):
        yield TEXT, getattr(t, "scale", 0)
    elif types.is_floating(t) and t.bit_width in MANTISSA:
        sizes = pc.abs(a)
        if pc.any(pc.and_(pc.greater_equal(sizes, 2.0 ** MANTISSA[t.bit_width]), pc.less_equal(sizes, 2.0**64))).as_py():
            yield f"large float{t.bit_width}", 0
        if types.is_float32(t):
            yield "short float32", 0
            # Text is placed as doubles are. So the float32 0.5 lies with its spelling, and 0.1 does not.
            if any(pc.any(pc.greater(pc.abs(pc.subtract(_as_spelled(some), some)), 0)).as_py() for some in (a[:100], a)):
                yield TEXT, 0


def _of_text(a: pa.Array) -> Iterator[tuple[str, int]]:
    """Yields the roundings that change some of its numbers. Words beside them do not matter: a query may leave those out."""
    text = _numbers_among(a)
    sizes = pc.abs(text.cast(pa.float64()))
    largest = pc.max(sizes.filter(pc.is_finite(sizes))).as_py() or 0
    yield from ((f"large float{width}", 0) for width, bits in MANTISSA.items() if largest >= 2**bits)
    if digits := _most_digits(text.filter(pc.and_(pc.greater(sizes, 0), pc.invert(pc.ascii_is_decimal(text))))):
        yield TEXT, digits
        # 7.50000001 becomes the float32 7.5, which itself gives no sign of having been rounded.
        floats = sizes.cast(pa.float32(), safe=False)
        rounded = floats.filter(pc.and_(pc.not_equal(floats, sizes), pc.less(sizes, 2.0 ** MANTISSA[32])))
        if pc.any(pc.equal(_as_spelled(rounded), rounded)).as_py():
            yield "short float32", 0


def _as_spelled(floats: pa.Array) -> pa.Array:
    return floats.cast(pa.large_string()).cast(pa.float64())


def _numbers_among(text: pa.Array) -> pa.Array:
    """Returns them in a spelling that Arrow casts."""
    if pc.all(pc.ascii_is_decimal(text)).as_py():
        return text
    others = pc.ascii_ltrim(text, "0123456789.+-eE_" + string.whitespace)  # This is far cheaper than the pattern.
    text = text.filter(pc.equal(pc.binary_length(others), 0))
    text = text.filter(pc.match_substring_regex(text, SPELLS_A_NUMBER))
    return pc.replace_substring(pc.ascii_trim_whitespace(text), "_", "")


def _most_digits(numbers: pa.Array) -> int:
    """Returns how many digits after the point it takes to write some numbers, none of them zero, with no exponent."""
    whole, fraction, sign, exponent = pc.extract_regex(numbers, NUMBER).flatten()
    digits = pc.ascii_rtrim(pc.binary_join_element_wise(whole, fraction, pa.scalar("", numbers.type)), "0")
    power = pc.binary_join_element_wise(sign, exponent, pa.scalar("0", numbers.type)).cast(pa.float64())
    places = pc.subtract(pc.subtract(pc.binary_length(digits), pc.binary_length(whole)), power)
    return int(max(pc.max(places).as_py() or 0, 0))


class Keys:
    """The keys of the shuffled tables that a step may hold: its own, and those of earlier steps that saved a state."""

    def __init__(self, saved: bytes) -> None:
        self._earlier = {Trait(*fields) for fields in json.loads(saved or "[]")}
        #: Keys that a join would change, each with the one that it would be changed to equal.
        self._rounded: set[tuple[Trait, Trait]] = set()

    def to_save(self) -> bytes:
        return json.dumps(sorted(self._earlier)).encode()

    def add(self, by_rank: Iterable[tuple[Trait, ...]]) -> None:
        """Takes in a shuffle's keys, and checks all."""
        traits = {trait for some in by_rank for trait in some}
        for a, b in ((a, b) for a in traits for b in self._earlier if a[:2] == b[:2] and a.is_changed != b.is_changed):
            changed, kept = (a, b) if a.is_changed else (b, a)
            if a.rounding != TEXT or changed.digits > kept.digits:
                self._rounded.add((changed, kept))
        self._earlier |= traits
        self.check()

    def check(self) -> None:
        """Raises if two shuffles' keys would be joined by rounding. A step may load DuckDB after its last shuffle."""
        for changed, kept in sorted(self._rounded):
            if not changed.is_text or any("duckdb" in name for name in list(sys.modules) if "." not in name):
                how = "put the first in its own time zone" if changed.rounding == ZONE else "round the first"
                raise TypeError(
                    f"this program shuffles by {changed.key} and by {kept.key}. An engine would {how} to compare them, "
                    "so a join of the two tables could miss rows: cast both keys to one type first, "
                    'or if the tables are not to be joined, give one shuffle a group of its own, such as group="scores"'
                )
