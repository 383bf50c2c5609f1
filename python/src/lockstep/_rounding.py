"""Finds shuffles whose keys an engine would call equal only after rounding one of them, as DuckDB does '7.4' and 7.

No placement keeps all such keys together (journal/shuffle-places-text-by-its-value.md), so a join of the two would miss rows.
A shuffle cannot know what it will be joined with. It takes keys of one name, in one step, as meant for each other.
"""

import contextlib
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


class Trait(NamedTuple):
    """Says that some of a key's values are changed by a rounding, or that the key's type rounds what it is compared with."""

    path: Path
    #: A kind of float, TEXT for a cast from that to a number, or WORDS for text that no such cast would take.
    rounding: str
    is_changed: bool
    #: For TEXT, the digits after the point that the text has, or that the type keeps.
    places: int = 0


def traits_of(table: pa.Table, keys: Sequence[str]) -> tuple[Trait, ...]:
    places = (place for key in keys for chunk in table[key].chunks for place in _arrow.places(chunk, (key,)))
    return tuple(sorted({trait for path, a in places if a.null_count < len(a) for trait in _traits(path, a)}))


def _traits(path: Path, a: pa.Array) -> Iterator[Trait]:
    t = a.type
    if _arrow.is_text(t):
        yield _trait_of_text(path, a)
    elif types.is_integer(t) or types.is_decimal(t):
        scale, sizes = getattr(t, "scale", 0), pc.abs(a.cast(pa.float64(), safe=False))
        yield Trait(path, TEXT, False, scale)
        largest = pc.max(sizes).as_py()
        yield from (Trait(path, f"large float{width}", True) for width, bits in MANTISSA.items() if largest >= 2**bits)
        if scale > 0 and pc.any(pc.not_equal(pc.floor(sizes), sizes)).as_py():
            yield Trait(path, "float32", True)
    elif types.is_floating(t) and t.bit_width in MANTISSA:
        sizes = pc.abs(a)
        if pc.any(pc.and_(pc.greater_equal(sizes, 2.0 ** MANTISSA[t.bit_width]), pc.less_equal(sizes, 2.0**64))).as_py():
            yield Trait(path, f"large float{t.bit_width}", False)
        # Text and decimals are placed as doubles are. So the float32 0.5 lies with them, and 0.1 does not.
        if types.is_float32(t) and any(map(_differs_from_its_spelling, (a[:SAMPLE], a))):
            yield Trait(path, "float32", False)
            yield Trait(path, TEXT, False)


def _differs_from_its_spelling(floats: pa.Array) -> bool:
    spelled = floats.cast(pa.large_string()).cast(pa.float64())
    return bool(pc.any(pc.greater(pc.abs(pc.subtract(spelled, floats)), 0)).as_py())


def _trait_of_text(path: Path, a: pa.Array) -> Trait:
    with contextlib.suppress(pa.ArrowInvalid):
        for some in a[:SAMPLE], a:
            pc.ascii_trim_whitespace(some).cast(pa.float64())
        fractions = pc.extract_regex(a.filter(pc.match_substring(a, ".")), r"\.(?P<digits>\d*[1-9])0*\s*$")
        return Trait(path, TEXT, True, pc.max(pc.binary_length(fractions.flatten()[0])).as_py() or 0)
    return Trait(path, WORDS, True)


class Keys:
    """The keys of a step's shuffles so far."""

    def __init__(self) -> None:
        self._earlier: set[Trait] = set()

    def add(self, by_rank: Iterable[tuple[Trait, ...]]) -> None:
        """Raises if a shuffle's keys would be joined with an earlier one's by rounding."""
        traits = {trait for some in by_rank for trait in some}
        traits = {trait for trait in traits if Trait(trait.path, WORDS, True) not in traits}
        for a, b in ((a, b) for a in traits for b in self._earlier if a[:2] == b[:2] and a.is_changed != b.is_changed):
            changed, kept = (a, b) if a.is_changed else (b, a)
            if a.rounding != TEXT or changed.places > kept.places:
                raise TypeError(
                    f"this step shuffles by {'.'.join(a.path)!r} both as {a.rounding} and as another type of number, which "
                    "an engine would round to compare, so a join of the two could miss rows: cast both keys to one type first, "
                    "or rename one if they have nothing to do with each other"
                )
        self._earlier |= traits
